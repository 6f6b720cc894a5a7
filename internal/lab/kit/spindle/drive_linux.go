package spindle

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Times are in seconds.
const (
	settle    = 1.0 / 15 // the shortest seek, as a share of the longest
	lookAhead = 2 << 20  // read on while idle
	segment   = 8 << 20  // of the last run of reads stays in the cache
	maxWrites = 128      // in the cache
	batch     = 16       // requests between two that are taken for their age, as in Linux's mq-deadline
)

type kind int

const (
	read kind = iota
	write
	flush
)

var kindNames = [...]string{read: "read", write: "write", flush: "flush"}

var deadline = [...]float64{read: 0.5, write: 5, flush: math.Inf(1)}

type request struct {
	kind      kind
	off, size int64
	since     float64
	done      chan struct{}
}

// A drive serves requests one at a time, each after the time that a real one would need.
type drive struct {
	size, cache               int64
	rate, turn, stroke, flush float64
	depth                     int
	log                       io.Writer // or nil

	mu                sync.Mutex
	changed           sync.Cond
	queue             []*request // oldest first
	dirty, writes     int64      // bytes and requests in the cache
	tickets, admitted int        // writes enter it in their order
	clock             float64    // when the last request ended; lateness in waking does not add up
	run, head         int64      // what was last read in one go
	picks             int        // since one for its age
	busy              float64
	bytes             [flush]int64
	seeks, flushes    int
}

var began = time.Now()

func now() float64 { return time.Since(began).Seconds() }

func (d *drive) start() {
	d.changed.L = &d.mu
	go func() {
		for {
			d.serve()
		}
	}()
}

// submit waits until a write has room in the cache. The channel closes when the platter has done the request.
func (d *drive) submit(k kind, off int64, size int) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k == write {
		ticket := d.tickets
		for d.tickets++; ticket != d.admitted || d.dirty > d.cache || d.writes >= maxWrites; {
			d.changed.Wait()
		}
		d.admitted++
		d.dirty, d.writes = d.dirty+int64(size), d.writes+1
	}
	r := &request{k, off, int64(size), now(), make(chan struct{})}
	d.queue = append(d.queue, r)
	d.changed.Broadcast()
	return r.done
}

// reach returns how long the head needs to get to r, and whether that takes a seek.
func (d *drive) reach(r *request) (seconds float64, seeks bool) {
	gap := float64(r.off - d.head)
	if r.kind == read && gap < 0 && r.off >= max(d.run, d.head-segment) || gap >= 0 && gap < d.rate*d.turn {
		return max(gap, 0) / d.rate, false
	}
	seek := d.stroke * (settle + (1-settle)*math.Sqrt(math.Abs(gap)/float64(d.size)))
	idle := max(r.since-d.clock, 0)
	wait := math.Mod(gap/d.rate-idle-seek, d.turn)
	return seek + math.Mod(wait+d.turn, d.turn), true
}

func (d *drive) pick() (best *request) {
	least, reads := math.Inf(1), 0
	d.picks++
	for _, r := range d.queue {
		if r.kind == flush {
			if best == nil {
				return r
			}
			break // nothing passes a flush
		}
		if d.picks > batch && now()-r.since > deadline[r.kind] {
			d.picks = 0
			return r
		}
		if r.kind == read {
			if reads++; reads > d.depth {
				continue
			}
		}
		if cost, _ := d.reach(r); cost < least {
			best, least = r, cost
		}
	}
	return best
}

func (d *drive) serve() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.queue) == 0 {
		d.changed.Wait()
	}
	r := d.pick()
	start, cost := max(d.clock, r.since), d.flush
	if r.kind == flush {
		d.flushes++
	} else {
		reach, seeks := d.reach(r)
		if seeks {
			d.seeks++
			d.run, d.head = r.off, r.off
		} else if r.kind == read {
			start = max(d.clock, r.since-lookAhead/d.rate)
		}
		end := max(d.head, r.off+r.size)
		cost = reach + float64(end-max(d.head, r.off))/d.rate
		if d.head = end; r.kind == write {
			d.run = end
		}
		d.bytes[r.kind] += r.size
	}
	d.clock, d.busy = start+cost, d.busy+cost
	if d.log != nil {
		_, _ = fmt.Fprintf(d.log, "%.4f %.4f %s %d %d\n", start, cost, kindNames[r.kind], r.off, r.size)
	}
	for left := d.clock - now(); left > 0; left = d.clock - now() {
		d.mu.Unlock()
		pause := syscall.NsecToTimespec(int64(left * 1e9)) // finer than time.Sleep
		_ = syscall.Nanosleep(&pause, nil)
		d.mu.Lock()
	}
	d.queue = slices.DeleteFunc(d.queue, func(other *request) bool { return other == r })
	if r.kind == write {
		d.dirty, d.writes = d.dirty-r.size, d.writes-1
	}
	close(r.done)
	d.changed.Broadcast()
}
