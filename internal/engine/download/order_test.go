package download_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/frame"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// A haul is a download from relays in three regions.
type haul struct {
	name    string
	bytes   int64
	line    world.Line
	trips   [3]time.Duration
	relays  int
	uplinks []float64 // Mbit/s, by turns
	change  func(*rig)
}

func lineOf(mbits float64) world.Line { return world.Line{Up: mbits * mbit, Down: mbits * mbit} }

func lossy(cubic bool) world.Line {
	return world.Line{Up: 200 * mbit, Down: 200 * mbit, Loss: 0.02, Cubic: cubic}
}

func allAt(ms int) [3]time.Duration {
	trip := time.Duration(ms) * time.Millisecond
	return [3]time.Duration{trip, trip, trip}
}

var (
	continents = [3]time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond}
	volunteers = []float64{20, 20, 50, 50, 100, 300, 1000}
)

var hauls = []haul{
	{"few-fast", 1 << 30, lineOf(1000), continents, 12, []float64{10000}, nil},
	{"few-fast-long", 20e9, lineOf(1000), continents, 12, []float64{10000}, nil},
	{"volunteers-1000", 20e9, lineOf(1000), continents, 200, volunteers, nil},
	{"volunteers-100", 4e9, lineOf(100), continents, 200, volunteers, nil},
	{"volunteers-20", 200e6, lineOf(20), continents, 200, volunteers, nil},
	{"slow-holders", 8e9, lineOf(1000), continents, 200, []float64{3, 5, 10, 10, 20}, nil},
	{"slow-disk", 8e9, lineOf(1000), continents, 200, volunteers, func(r *rig) { r.writeTime = 250 * time.Millisecond }},
	{"lossy-cubic", 2e9, lossy(true), allAt(200), 60, []float64{300}, nil},
	{"lossy-bbr", 2e9, lossy(false), allAt(200), 60, []float64{300}, nil},
	{"10G-80ms", 30e9, lineOf(10000), allAt(80), 64, []float64{10000}, nil},
	{"10G-250ms", 30e9, lineOf(10000), allAt(250), 64, []float64{10000}, nil},
}

func (h haul) run(tb testing.TB, seed uint64) (*rig, ending) {
	g := planned(tb, h.bytes)
	if h.bytes >= 20e9 { // it stands for a part of a huge package
		g.StripeRows = delivery.MaxRows
	}
	r := newRigIn(tb, world.New(seed, world.Regions(h.trips[:]...)), g, h.relays)
	r.user.SetLine(h.line)
	for i, m := range r.relays {
		line := lineOf(h.uplinks[i%len(h.uplinks)])
		line.Region, line.Cubic = 1+i%3, h.line.Cubic
		m.SetLine(line)
	}
	if h.change != nil {
		h.change(r)
	}
	end := r.fetch(10 * time.Hour)
	if end.err != nil {
		tb.Fatal(end.err)
	}
	return r, end
}

// waitingMiB returns how much a disk that takes only whole runs of 16 pieces has to wait for, on average and at most.
func (r *rig) waitingMiB() (mean, most float64) {
	const run = 16
	runs, waiting := map[int]int{}, 0
	for _, index := range r.written {
		waiting++
		if runs[index/run]++; runs[index/run] == min(run, r.g.Pieces()-index/run*run) {
			waiting -= runs[index/run]
		}
		size := float64(waiting*r.g.PieceBytes) / (1 << 20)
		mean, most = mean+size/float64(len(r.written)), max(most, size)
	}
	return mean, most
}

// reads returns how many times over the relays read the package, if each reads so many rows of a lot at once.
func (r *rig) reads(rows int) (times float64) {
	for _, m := range r.relays {
		read := map[frame.Piece]bool{}
		for piece := range m.served {
			read[frame.Piece{Lot: piece.Lot, Row: piece.Row / rows}] = true
		}
		times += float64(len(read)*rows) / float64(r.g.Pieces())
	}
	return times
}

// BenchmarkHaul gives, in modelled time, what the order of a download costs the line, the user's
// disk and the relays' disks. Each iteration is another seed.
func BenchmarkHaul(b *testing.B) {
	for _, h := range hauls {
		b.Run(h.name, func(b *testing.B) {
			sums := map[string]float64{}
			for seed := uint64(1); b.Loop(); seed++ {
				r, end := h.run(b, seed)
				mean, most := r.waitingMiB()
				for unit, value := range map[string]float64{
					"stretch":     end.took.Seconds() / world.TimeFor(h.bytes, world.PayloadRate(h.line.Down)).Seconds(),
					"MiB-waiting": mean, "most-waiting": most, "MiB-memory": float64(r.user.PeakMemory) / (1 << 20),
					"tail-s":      (end.took - r.writtenAt[len(r.writtenAt)-200]).Seconds() - world.TimeFor(200*int64(r.g.PieceBytes), world.PayloadRate(h.line.Down)).Seconds(),
					"piece-reads": r.reads(1), "band-reads": r.reads(4), "dials": float64(r.user.Dials),
				} {
					sums[unit] += value
				}
			}
			b.ReportMetric(0, "ns/op")
			for unit, sum := range sums {
				b.ReportMetric(sum/float64(b.N), unit)
			}
		})
	}
}

func TestADownloadMayBeginAtAnyStripe(t *testing.T) {
	long.Only(t)
	for first := range 5 {
		r := newRig(t, shape(1<<20, 8, 2, 200, 40), 30, near)
		r.first = first
		r.setLine(1000*mbit, 0)
		r.holders[3] = nil // one of the leading pieces must be rebuilt
		r.fetch(time.Minute).butForRaces().mustSucceed(t, world.TimeFor(r.g.ContentBytes, world.PayloadRate(1000*mbit)/1.1), 0.02)
		var places [5]int // the sum of each stripe's places in the order of writes
		for place, index := range r.written {
			lot, _ := r.g.Locate(index)
			places[r.g.Stripe(lot)] += place
		}
		if !slices.IsSorted(slices.Concat(places[first:], places[:first])) {
			t.Errorf("beginning at stripe %d, the stripes' places were %v", first, places)
		}
	}
}

func TestBandsComeInOrderAndEachFromOneHolder(t *testing.T) {
	r, end := haul{"", 1e9, lineOf(40), continents, 100, volunteers, nil}.run(t, 3)
	end.butForRaces().mustSucceed(t, world.TimeFor(r.g.ContentBytes, world.PayloadRate(40*mbit)/1.02), 0)
	_, most := r.waitingMiB()
	if t.Logf("%.0f MiB waited; reads: %.2f by pieces, %.2f by bands", most, r.reads(1), r.reads(4)); most > 250 || r.reads(1) > 1.2 || r.reads(4) > 2.1 {
		t.Error("that is over 250 MiB, 1.2 or 2.1")
	}
}
