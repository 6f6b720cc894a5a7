package checker

import (
	"maps"
	"slices"

	"baton/internal/lab/rig/history"
)

// Patches counts the versions that were handed off, and borrow from an earlier one.
const Patches = "versions that borrow"

// A version is one of a series. The rules for single deliveries don't apply, since it may rest on others, or outlast its own end.
type version struct {
	*history.Edition
	delivery // with only its id and its commands
	needs    map[string][]int
}

// checkVersions is all five promises for series of versions. No command of theirs may fail, which checkCommands sees to.
func (c *checker) checkVersions() {
	versions, holdings := map[int64]*version{}, map[string]map[string][]holding{}
	for _, e := range c.events {
		switch {
		case e.Edition != nil:
			versions[e.Edition.Bytes] = &version{Edition: e.Edition}
		case e.Needs != nil && versions[e.Needs.Version] != nil:
			versions[e.Needs.Version].needs = e.Needs.Lots
		case e.Holding != nil:
			if holdings[e.Holding.Delivery] == nil {
				holdings[e.Holding.Delivery] = map[string][]holding{}
			}
			held := holdings[e.Holding.Delivery]
			held[e.Holding.Node] = append(held[e.Holding.Node], holding{span{e.Start, e.End}, e.Holding.Lots})
		}
	}
	for _, cmd := range c.commands {
		if v := versions[cmd.Version]; v != nil {
			if v.commands = append(v.commands, cmd); cmd.Verb == history.Send && cmd.Code == 0 && len(cmd.Results) > 0 {
				v.id = cmd.Results[0].Delivery
			}
		}
	}
	for _, bytes := range slices.Sorted(maps.Keys(versions)) {
		v := versions[bytes]
		if v.id == "" {
			c.broke(Hang, "version %d of %.10s was never handed off", bytes, v.From)
			continue
		}
		if c.Counts["versions handed off"]++; len(v.needs) > 1 {
			c.Counts[Patches]++
		}
		c.checkVersionReceived(v)
		c.checkVersionHeld(v, versions, holdings)
		c.checkReplaced(v, versions[v.Earlier])
	}
}

func (c *checker) checkVersionReceived(v *version) {
	for _, who := range v.To {
		runs := v.runs(history.Receive, who)
		if len(runs) > 0 && succeeded(runs).Equal(never) {
			c.broke(Lost, "version %.12s was handed off, and %.10s did not get it in %d runs", v.id, who, len(runs))
		}
		for _, run := range runs {
			switch {
			case run.Updates && !run.Spared:
				c.broke(Versions, "%s deleted a file of the user's own", run)
			case run.Tree != v.Tree && (run.Tree != "" || run.Code == 0):
				c.broke(WrongByte, "%s exited with %d and left %q, where the version is %q", run, run.Code, run.Tree, v.Tree)
			case run.Updates && run.Code == 0:
				c.Counts["earlier versions updated in place"]++
			}
		}
	}
}

// checkVersionHeld wants every lot that v needs on the disks, from its handoff until it may have ended.
func (c *checker) checkVersionHeld(v *version, all map[int64]*version, holdings map[string]map[string][]holding) {
	signed := v.handedOff()
	for _, who := range v.To {
		signed = later(signed, began(v.runs(history.Receive, who)))
	}
	until := earlier(signed, earlier(began(v.runs(history.Cancel, "")), began(v.runs(history.Expire, ""))))
	sends := v.runs(history.Send, "")
	send := sends[len(sends)-1]
	first := v
	for all[first.Earlier] != nil {
		first = all[first.Earlier]
	}
	for _, id := range slices.Sorted(maps.Keys(v.needs)) {
		holders := c.holdersDuring(holdings[id], slices.Max(v.needs[id])+1, span{later(send.start, send.end.Add(-receiptsAge)), send.end})
		for _, lot := range v.needs[id] {
			if safe := send.Results[0].Safe; c.looked && (len(holders[lot]) < v.Copies || safe != nil && !*safe) {
				c.broke(Handoff, "%s ended while lot %d of %.12s, which it needs, had %d copies at most", send, lot, id, len(holders[lot]))
				return
			}
		}
		for _, now := range c.censuses {
			if now.start.Before(v.handedOff()) || !now.end.Before(until) {
				continue
			}
			c.Counts["versions counted on disks"]++
			losers := c.losers(began(first.commands), now.end)
			if at := slices.IndexFunc(v.needs[id], func(lot int) bool {
				return now.copies(&delivery{id: id}, lot, losers, "") < v.Copies-len(losers)
			}); at >= 0 {
				c.broke(Copies, "at %s the disks held too few copies of lot %d of %.12s, which version %.12s needs", clock(now.start), v.needs[id][at], id, v.id)
				return
			}
		}
	}
}

// checkReplaced wants each version to name the other, in every read that began after the later one's handoff.
func (c *checker) checkReplaced(v, before *version) {
	if before == nil {
		return
	}
	for _, cmd := range slices.Concat(v.commands, before.commands) {
		if cmd.Code != 0 || cmd.Verb != history.Status && cmd.Verb != history.Send || cmd.end.Before(v.handedOff()) || len(cmd.Results) == 0 {
			continue
		}
		c.Counts["reads of versions"]++
		switch said := cmd.Results[0]; {
		case said.Delivery == v.id && (said.Replaces != before.id || said.Bytes != v.Bytes),
			said.Delivery == before.id && cmd.start.After(v.handedOff()) && said.ReplacedBy != v.id:
			c.broke(Versions, "%s shows %+v, where %.12s replaces %.12s", cmd, said, v.id, before.id)
		}
	}
}
