package checker

import (
	"maps"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

const (
	// rounding is by how much a time on record may differ from its timestamp.
	rounding = time.Second
	// anyOffset is how wrong a liar's date may be.
	anyOffset = 100 * 365 * 24 * time.Hour
	// shared is how many record nodes any two quorums have in common.
	shared = 3
)

// checkTimestamps wants the record nodes' times to lie between the true moments, to be in
// every proof, and never to be later than in an earlier proof.
func (c *checker) checkTimestamps(d *delivery) {
	c.checkTimestamp(d, "the handoff", span{began(d.sends), d.handedOff()}, func(r read) (string, bool) {
		return r.HandedOff, r.State == "in_custody" || r.State == "delivered"
	})
	for _, who := range d.promised() {
		signing := d.finishing(who)
		c.checkTimestamp(d, "the receipt of "+who, span{began(signing), succeeded(signing)}, func(r read) (string, bool) {
			if line := r.line(who); line.State == "complete" {
				return line.Time, true
			}
			return "", false
		})
	}
}

// line returns who's part of the record, or zeros.
func (r read) line(who string) history.Recipient {
	if i := slices.IndexFunc(r.Recipients, func(line history.Recipient) bool { return line.ID == who }); i >= 0 {
		return r.Recipients[i]
	}
	return history.Recipient{}
}

// checkTimestamp judges the time of one statement, which was written during written.
// shown gives that time in a read, and whether the read shows the statement.
func (c *checker) checkTimestamp(d *delivery, what string, written span, shown func(read) (string, bool)) {
	type proved struct{ at, by time.Time }
	var proofs []proved
	for _, r := range d.reads {
		text, due := shown(r)
		at, err := time.Parse(time.RFC3339, text)
		if err != nil {
			if due && r.Verb == history.Proof {
				c.broke(Timestamp, "%s has no time for %.25s", r.command, what)
			}
			continue
		}
		c.Counts["times checked"]++
		if bounds := c.timestampBounds(written, r.end); !bounds.holds(at) {
			c.broke(Timestamp, "%s dates %.25s at %s, outside %s to %s", r.command, what, text, bounds.start.UTC(), bounds.end.UTC())
			return
		}
		if r.Verb != history.Proof {
			continue
		}
		for _, before := range proofs {
			if !before.by.Before(r.start) {
				continue
			}
			if c.Counts["times compared between proofs"]++; at.After(before.at) {
				c.broke(Timestamp, "%s dates %.25s at %s, and an earlier proof at %s", r.command, what, text, before.at.UTC())
			} else if at.Before(before.at) {
				c.Counts["times compared between proofs, that moved earlier"]++
			}
		}
		proofs = append(proofs, proved{at, r.end})
	}
}

func (s span) holds(at time.Time) bool { return !at.Before(s.start) && !at.After(s.end) }

// timestampBounds returns the times that a read which ended at seen may show for a statement.
// It shows the (f+1)th earliest of at least 2f+1 timestamps, so f clocks on each side don't count.
func (c *checker) timestampBounds(written span, seen time.Time) span {
	f, stamping := c.spare, span{written.start, seen}
	least, most := c.offsets(stamping)
	bounds := span{written.start.Add(least[f]), seen.Add(most[f])}

	// A quorum had timestamped it when the write ended. If the read met f+1 of those that
	// neither lied nor forgot, later timestamps don't count.
	if len(slices.DeleteFunc(c.lostData(stamping), isRelay))+f+1 <= shared && written.end.Before(seen) && !c.redated(written) {
		_, most = c.offsets(written)
		bounds.end = earlier(bounds.end, written.end.Add(most[0]))
	}
	return span{bounds.start.Add(-rounding - c.skew/2), bounds.end.Add(rounding + c.skew/2)}
}

// offsets returns, for at least f+1 record nodes, how far behind and ahead each one's date
// can have been during s, the farthest first.
func (c *checker) offsets(s span) (least, most []time.Duration) {
	had := map[string][]time.Duration{}
	for _, f := range c.faults {
		if len(f.Nodes) != 1 || isRelay(f.Nodes[0]) || f.start.After(s.end) {
			continue
		}
		switch node := f.Nodes[0]; {
		case f.Liar != "":
			had[node] = []time.Duration{-anyOffset, anyOffset}
		case f.Clock != nil && f.end.Before(s.start):
			had[node] = []time.Duration{*f.Clock}
		case f.Clock != nil && had[node] == nil:
			had[node] = []time.Duration{0, *f.Clock}
		case f.Clock != nil:
			had[node] = append(had[node], *f.Clock)
		}
	}
	// The nodes that no fault names are right. To assume f+1 of them only widens the bounds.
	for range c.spare + 1 {
		least, most = append(least, 0), append(most, 0)
	}
	for offsets := range maps.Values(had) {
		least, most = append(least, slices.Min(offsets)), append(most, slices.Max(offsets))
	}
	slices.Sort(least)
	slices.Sort(most)
	slices.Reverse(most)
	return least, most
}
