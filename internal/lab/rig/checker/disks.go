package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"baton/internal/lab/rig/history"
)

// checkCustody is promises 1 and 5 as the disks show them: from the handoff to
// the release every lot has its copies, less one for each relay that lost data,
// and no other relay gives one up, unless it is nearly full and k others have it.
func (c *checker) checkCustody(d *delivery) {
	if d.ruined {
		return
	}
	var previous *census
	for _, now := range c.censuses {
		if !d.handedOff().Before(now.start) || !now.end.Before(d.releasable()) {
			continue
		}
		c.Counts["deliveries counted on disks"]++
		c.checkCopies(d, now)
		if previous != nil {
			c.checkKept(d, *previous, now)
		}
		previous = &now
	}
}

// losers returns the relays that lost data between two times.
func (c *checker) losers(from, to time.Time) []string {
	return slices.DeleteFunc(c.lostData(span{from, to}), func(node string) bool { return !isRelay(node) })
}

// lostData returns the nodes that lost data or lied during s.
func (c *checker) lostData(s span) (nodes []string) {
	for _, f := range c.faults {
		if f.Loses && f.end.After(s.start) && f.start.Before(s.end) {
			nodes = append(nodes, f.Nodes...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// drained reports whether a relay was wiped during s, after it had handed its lots on.
func (c *checker) drained(relay string, s span) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		return f.Drained && slices.Contains(f.Nodes, relay) && f.end.After(s.start) && f.start.Before(s.end)
	})
}

func isRelay(node string) bool { return strings.HasPrefix(node, "relay") }

func volunteer(disk history.Disk) string { return cmp.Or(disk.Volunteer, disk.Node) }

// copies counts those that agree, of different volunteers, without some relays and one volunteer.
// A file with no header or only zeros has no checksum.
func (c census) copies(d *delivery, lot int, losers []string, except string) (best int) {
	agreeing := map[uint32][]string{}
	for _, disk := range c.Disks {
		sum := disk.Lots[d.id][lot]
		if sum != 0 && volunteer(disk) != except && !slices.Contains(losers, disk.Node) && !slices.Contains(agreeing[sum], volunteer(disk)) {
			agreeing[sum] = append(agreeing[sum], volunteer(disk))
			best = max(best, len(agreeing[sum]))
		}
	}
	return best
}

// mayBeFull reports whether one copy of all that was sent would fill 85% of a relay. A census
// can't tell how full it was in between.
func (c *checker) mayBeFull(disk history.Disk) bool {
	const leastBytes = 1 << 20
	var bytes int64
	for _, run := range c.commands {
		if run.Verb == history.Send {
			bytes += leastBytes + 2*run.Job
		}
	}
	return bytes > disk.Capacity/100*85
}

func (c *checker) checkCopies(d *delivery, now census) {
	losers := c.losers(began(d.sends), now.end)
	for lot := range d.shape().lots {
		if best := now.copies(d, lot, losers, ""); best < d.Copies-len(losers) {
			c.broke(Copies, "at %s the disks held %d copies of lot %d of %.12s, handed off at %s, apart from relays that had lost data: %v",
				clock(now.start), best, lot, d.id, clock(d.handedOff()), losers)
			return
		}
	}
}

func (c *checker) checkKept(d *delivery, before, now census) {
	losers := c.losers(began(d.sends), now.end)
	for _, was := range before.Disks {
		i := slices.IndexFunc(now.Disks, func(disk history.Disk) bool { return disk.Node == was.Node })
		if i < 0 || slices.Contains(losers, was.Node) || c.drained(was.Node, span{before.start, now.end}) {
			continue
		}
		for lot, sum := range was.Lots[d.id] {
			has, kept := now.Disks[i].Lots[d.id][lot]
			if !kept && c.mayBeFull(was) && now.copies(d, lot, losers, volunteer(was)) >= d.Copies-len(losers) {
				c.Counts["surplus copies dropped"]++
			} else if has != sum {
				c.broke(Dropped, "%s had lot %d of %.12s at %s and not at %s, with no release, and it was no surplus", was.Node, lot, d.id,
					clock(before.start), clock(now.start))
				break
			}
		}
	}
}

// checkNodes is promise 4, and what relays' operators are promised.
func (c *checker) checkNodes() {
	for _, e := range c.events {
		switch {
		case e.Fault != nil:
			c.Counts["fault: "+e.Fault.Kind]++
			if e.Fault.Live {
				c.Counts[LiveFaults]++
			}
		case e.Search != nil:
			c.Counts["kilobytes searched for secrets"] += int(e.Search.Bytes / 1000)
			if len(e.Search.Found) > 0 {
				c.broke(Leak, "%s wrote %.300s", e.Search.Node, strings.Join(e.Search.Found, ", "))
			}
		case e.Exit != nil:
			// A node may refuse to go on with a full disk, but not by a panic (2) or a signal.
			if c.Counts["nodes that ended by themselves"]++; !e.Exit.DiskFull || e.Exit.Code == 2 || e.Exit.Code <= 0 {
				c.broke(Crash, "%s exited with %d at %s:\n%s", e.Exit.Node, e.Exit.Code, clock(e.End), e.Exit.Log)
			}
		case e.Census != nil:
			for _, disk := range e.Census.Disks {
				if disk.Bytes > disk.Capacity {
					c.broke(Capacity, "%s offered %d bytes and stored %d", disk.Node, disk.Capacity, disk.Bytes)
				}
			}
		}
	}
}
