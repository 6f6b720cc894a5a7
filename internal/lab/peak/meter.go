package peak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"baton/internal/system/progress"
)

const (
	sampleEvery = 250 * time.Millisecond
	// Loads are reported for the busiest stretch of this many samples.
	busiestSamples = 20
	// A link counts as full from this share of its rate.
	fullShare = 0.8
)

// A reading is the machine's counters at one time.
type reading struct {
	at          time.Time
	busy, ticks float64 // of all cores
	// up and down are each host's bytes on the wire, by its name.
	up, down map[string]float64
}

type readings []reading

// meter takes readings until ctx ends.
func meter(ctx context.Context, hosts map[string]*host) (all readings, err error) {
	for err == nil && progress.Sleep(ctx, sampleEvery) == nil {
		r := reading{at: time.Now(), up: map[string]float64{}, down: map[string]float64{}}
		err = errors.Join(r.readLinks(hosts), r.readCPU())
		all = append(all, r)
	}
	return all, err
}

// readLinks reads the counters of the hub's devices. They count one set of headers
// for a batch of frames, so the others are added.
func (r *reading) readLinks(hosts map[string]*host) error {
	devices, err := os.ReadFile("/proc/self/net/dev")
	for line := range strings.Lines(string(devices)) {
		var up, upBatches, down, downBatches, other float64
		name, counts, _ := strings.Cut(strings.TrimSpace(line), ":")
		_, err := fmt.Sscan(counts, &up, &upBatches, &other, &other, &other, &other, &other, &other, &down, &downBatches)
		if h := hosts[name]; h != nil && err == nil {
			onWire := func(bytes, batches float64) float64 {
				return max(bytes, (bytes-batches*(ethernetBytes+tcpIPBytes))/payloadShare(h.mtu))
			}
			r.up[name], r.down[name] = onWire(up, upBatches), onWire(down, downBatches)
		}
	}
	return err
}

func (r *reading) readCPU() error {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return err
	}
	var user, nice, system, idle, wait, irq, soft, steal float64
	_, err = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &wait, &irq, &soft, &steal)
	r.busy = user + nice + system + irq + soft + steal
	r.ticks = r.busy + idle + wait
	return err
}

// busiest returns the highest value of share over any five seconds.
func (all readings) busiest(share func(from, to reading) float64) (most float64) {
	for i := busiestSamples; i < len(all); i++ {
		most = max(most, share(all[i-busiestSamples], all[i]))
	}
	return most
}

func cpuShare(from, to reading) float64 { return (to.busy - from.busy) / (to.ticks - from.ticks) }

// uplinkShare returns a measure of how full the hosts' uplinks are together.
func uplinkShare(hosts []*host) func(from, to reading) float64 {
	return func(from, to reading) float64 {
		var sent, could float64
		for _, h := range hosts {
			sent += to.up[h.Name] - from.up[h.Name]
			could += h.link.wireRate() * to.at.Sub(from.at).Seconds()
		}
		return sent / could
	}
}

// Idle says when a user's link stood unused, in seconds of its whole rate: before
// it was first full, between then and when it was last full, and after that.
type Idle struct {
	Head   float64 `json:"head"`
	Middle float64 `json:"middle"`
	Tail   float64 `json:"tail"`
}

// idle returns what a link left unused between start and end. moved gives its counter.
func (all readings) idle(link Link, start, end time.Time, moved func(reading) float64) Idle {
	var unused []float64
	first, last := -1, -1
	for i := 1; i < len(all); i++ {
		from := slices.MaxFunc([]time.Time{all[i-1].at, start}, time.Time.Compare)
		length := slices.MinFunc([]time.Time{all[i].at, end}, time.Time.Compare).Sub(from).Seconds()
		if length <= 0 {
			continue
		}
		used := (moved(all[i]) - moved(all[i-1])) / link.wireRate()
		if used >= fullShare*length {
			if last = len(unused); first < 0 {
				first = last
			}
		}
		unused = append(unused, length-used)
	}
	sum := func(seconds []float64) (total float64) {
		for _, s := range seconds {
			total += s
		}
		return round(total)
	}
	if first < 0 {
		return Idle{Middle: sum(unused)}
	}
	return Idle{sum(unused[:first]), sum(unused[first : last+1]), sum(unused[last+1:])}
}
