package whohas

import (
	"slices"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// TestWhoHasWhichVersionWithADeputy is TestWhoHasWhichVersion with a deputy, who is named and removed at any
// point, and tries most of the edits. In half of the stories she may be a recipient too.
func TestWhoHasWhichVersionWithADeputy(t *testing.T) { searchSeries(t, true) }

func (v *version) appoint() {
	if v.appointed = true; v.changesOnly {
		v.replaces.appointed = true
	}
}

// inheritsFromDeputy reports whether v would carry over someone whom the deputy has added, and the sender has not named since her removal.
func (all series) inheritsFromDeputy(v *version) bool {
	return v.inherits && slices.ContainsFunc(v.good(), func(who string) bool { return all.owesToDeputy(v.replaces, who) })
}

func (all series) owesToDeputy(v *version, who string) bool {
	return v.deputys[who] || v.appointed && !v.added[who] && slices.ContainsFunc(all, func(other *version) bool { return other.number < v.number && other.deputys[who] })
}

func (p *seriesPlay) manages(v *version) bool { return p.deputed && v.appointed }

// latestSeen is [series.latest] as a status of v shows it. A deputy learns of a later version only from the one that
// it replaces. Where she is only a recipient, she sees no receipt but her own.
func (all series) latestSeen(viewer string, v *version, who string) int {
	if viewer == sender {
		return all.latest(who)
	}
	reads := func(other *version) bool {
		_, named := other.revoked[viewer]
		return named || other.appointed
	}
	last := slices.Index(all, v)
	for at, later := range all {
		if at > last && !later.uploading && reads(later) && reads(later.replaces) && slices.Index(all, later.replaces) <= last {
			last = at
		}
	}
	return slices.DeleteFunc(slices.Clone(all[:last+1]), func(other *version) bool { return !other.appointed && who != viewer }).latest(who)
}

// turnDeputy now and then names the deputy, or removes her.
func (p *seriesPlay) turnDeputy() {
	switch {
	case p.deputy == "":
		return
	case !p.deputed && p.random.IntN(4) == 0:
		p.must(exitDone, sender, "deputy", "add", p.deputy)
		for _, v := range p.series {
			if !v.released && !v.cancelled {
				v.appoint()
			}
		}
	case p.deputed && p.random.IntN(8) == 0:
		p.must(exitDone, sender, "deputy", "remove", p.deputy)
		for _, v := range p.series {
			v.removedSince = v.appointed
		}
	default:
		return
	}
	p.deputed = !p.deputed
}

// editor returns who makes an edit of v. Where the deputy has no right to it, she may first try in vain.
func (p *seriesPlay) editor(v *version, args ...string) string {
	if p.deputy == "" || p.random.IntN(4) == 0 || p.manages(v) && v.removedSince && args[0] == "cancel" {
		return sender
	} else if p.manages(v) {
		return p.deputy
	}
	p.must(exitNotYours, p.deputy, args...)
	return sender
}

func (p *seriesPlay) compareDeputysList() error {
	if p.deputy == "" {
		return nil
	}
	all, err := p.User(p.deputy).Sent(p.Context())
	if err != nil {
		return err
	}
	var said, want []string
	for _, d := range all {
		said = append(said, d.Delivery)
	}
	for _, v := range p.series {
		if p.manages(v) {
			want = append(want, v.id)
		}
	}
	return ct.Want("the deputy's list", sorted(said), sorted(want))
}
