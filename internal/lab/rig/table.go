package rig

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/rig/spent"
	"baton/internal/lab/rig/timed"
)

// This file measures what [Plan.Table] asks for.

// spentFile is where a run keeps what its table is made from.
const spentFile = "spent.json.gz"

func (r *run) measureFloor() {
	var largest int64
	for _, d := range r.Deliveries {
		largest = max(largest, d.Bytes)
	}
	floor, err := spent.MeasureFloor(r.Self, r.Dir, largest)
	if r.check(err); err == nil {
		r.note(func(p *Played) { p.Spent.Floors = []spent.Floor{floor} })
	}
}

func (r *run) watchOn(at *lines.Port, pid func() int) spent.Watch {
	return spent.Watch{Began: r.began, PID: pid, Sent: func() int64 {
		sent, _ := at.Moved()
		return sent
	}}
}

// noteProcess adds what all roles have.
func (r *run) noteProcess(at *lines.Port, process spent.Process) {
	process.Host, process.Machine, process.Region = at.Name, r.Self, at.Region
	process.Up, process.Down = at.Rates()
	process.Times = timed.Read(r.network.TimesFile(at.Host))
	r.note(func(p *Played) { p.Spent.Processes = append(p.Spent.Processes, process) })
}

// watchUser has c sampled. The function that it returns takes the trip once c has ended.
func (r *run) watchUser(t *traveller, c *client.Call) func(Trip) {
	samples := make(chan []spent.Sample, 1)
	c.Watch = func(process *cluster.Process) {
		watch := r.watchOn(t.port, process.PID)
		watch.Look, watch.Looks, watch.ProgressLog = 100*time.Millisecond, 10, process.Stderr
		samples <- watch.Until(process.Done())
	}
	return func(trip Trip) {
		process := spent.Process{Role: roleOf(trip.Sends()), Samples: <-samples, Trip: &spent.Trip{
			Delivery: trip.Delivery, Bytes: trip.Bytes, Needs: float64(trip.Bytes) / t.PayloadRate(), Failed: trip.Error != "",
			Due: t.At.Seconds(), Began: trip.Started.Seconds(), End: (trip.Started + trip.Wait).Seconds(),
		}}
		r.noteProcess(t.port, process)
	}
}

func roleOf(sends bool) spent.Role {
	if sends {
		return spent.Sender
	}
	return spent.Recipient
}

// watchNode samples n until ctx ends.
func (r *run) watchNode(ctx context.Context, at *lines.Port, n *hosted.Node) {
	before, watch := scrape(n), r.watchOn(at, n.PID)
	watch.Look, watch.Looks = time.Second, 4
	process := spent.Process{Role: spent.Reachable, Samples: watch.Until(ctx.Done()), Counters: map[string]float64{}}
	if at.Sound {
		process.Role = spent.Record
	} else if at.OutboundOnly {
		process.Role = spent.OutboundOnly
	}
	for name, count := range scrape(n) {
		if count >= before[name] { // or else it has restarted
			count -= before[name]
		}
		if count > 0 {
			process.Counters[name] = count
		}
	}
	for _, lot := range n.Files("*-*.lot") {
		if info, err := os.Stat(lot); err == nil {
			process.Stored = append(process.Stored, round(info.ModTime().Sub(r.began).Seconds()))
		}
	}
	r.noteProcess(at, process)
}

// scrape returns baton's own counters. A node that is dead or frozen has none.
func scrape(n *hosted.Node) map[string]float64 {
	dial := func(ctx context.Context, network, addr string) (conn net.Conn, _ error) {
		err := n.Host.Inside(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, addr)
			return err
		})
		return conn, err
	}
	scraper := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	response, err := scraper.Get(fmt.Sprintf("http://%s/metrics", hosted.MetricsAddr)) //nolint:noctx // it has a timeout, and also runs after the end
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // what has come will do
	counters := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if end := strings.LastIndex(line, " "); end > 0 && strings.HasPrefix(line, "baton_") && strings.Contains(line, "_total") {
			counters[line[:end]], _ = strconv.ParseFloat(strings.TrimSpace(line[end:]), 64) // or else 0
		}
	}
	return counters
}

// completeSpent adds what the first machine knows.
func (p *Played) completeSpent(r *run) {
	p.Spent.Name, p.Spent.Plain = r.Name, map[spent.Role][]float64{}
	for _, o := range p.Plain {
		p.Spent.Plain[roleOf(o.Sends())] = append(p.Spent.Plain[roleOf(o.Sends())], float64(o.Moved)/o.Wait.Seconds()/o.Line.PayloadRate())
	}
	for _, fault := range r.Faults {
		p.Spent.Faults = append(p.Spent.Faults, fault.At.Seconds())
	}
	slices.SortFunc(p.Spent.Processes, func(a, b spent.Process) int { return strings.Compare(a.Host, b.Host) })
}
