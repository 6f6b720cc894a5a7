package whohas

import (
	"maps"
	"slices"
)

// This model follows docs/versions.md, and uses none of baton's code. It follows all versions of one package at once, for people alone.

// A version is one delivery of the package.
type version struct {
	id     string
	number int
	files  map[string]string

	replaces, replacedBy *version
	lender               *version // or nil
	changesOnly          bool
	inherits             bool // its recipients are those of replaces

	revoked map[string]bool // has everyone who was ever named
	signed  map[string]bool
	turn    map[string]int  // counts the edits of the series, up to the last one of that person here
	added   map[string]bool // whose last naming is not the send's

	appointed    bool            // the deputy is
	removedSince bool            // she has been removed since then, and can no longer cancel
	deputys      map[string]bool // whose last naming is hers

	uploading, keepsNothing       bool
	cancelled, timedOut, released bool
}

func (v *version) ended() bool { return v.cancelled || v.timedOut }

func (v *version) good() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.revoked)), func(who string) bool { return v.revoked[who] })
}

func (v *version) hasSigned(who string) bool { return v.signed[who] && !v.revoked[who] }

func (v *version) allSigned(people []string) bool {
	return !slices.ContainsFunc(people, func(who string) bool { return !v.hasSigned(who) })
}

func (v *version) state() string {
	switch good := v.good(); {
	case len(good) > 0 && v.allSigned(good):
		return "delivered"
	case v.cancelled:
		return "cancelled"
	case v.timedOut:
		return "expired"
	case v.uploading:
		return "uploading"
	}
	return "in_custody"
}

// A series is all the versions, the oldest first.
type series []*version

// settle lets the time pass in which what is due happens.
func (all series) settle() {
	for _, v := range slices.Backward(all) {
		v.timedOut = v.timedOut || !v.cancelled && v.keepsNothing && v.state() == "delivered"
		v.released = v.ended() && !slices.ContainsFunc(all, func(later *version) bool { return later.lender == v && !later.released })
	}
}

// handedOff leaves out the uploads, also those that were cancelled.
func (all series) handedOff() series {
	return slices.DeleteFunc(slices.Clone(all), func(v *version) bool { return v.uploading })
}

// next returns the version that a send in the place of old makes, or nil if that is refused. With no names it inherits them.
func (all series) next(old *version, to []string, changesOnly bool) *version {
	sent := all.handedOff()
	v := &version{
		number: sent[len(sent)-1].number + 1, replaces: old, changesOnly: changesOnly, inherits: to == nil,
		revoked: map[string]bool{}, signed: map[string]bool{}, deputys: map[string]bool{}, turn: map[string]int{}, added: map[string]bool{},
		uploading: true,
	}
	if v.inherits {
		to = old.good()
	}
	if slices.ContainsFunc(sent[slices.Index(sent, old)+1:], func(later *version) bool { return later.state() != "cancelled" && later.state() != "expired" }) {
		return nil
	} else if !v.inherits && slices.ContainsFunc(to, all.bar) {
		return nil
	}
	to = slices.DeleteFunc(slices.Clone(to), all.bar)
	if len(to) == 0 || changesOnly && !old.allSigned(to) {
		return nil
	}
	for _, who := range to {
		v.revoked[who] = false
	}
	if v.lender = old.lender; v.lender == nil {
		v.lender = old
	}
	if changesOnly || old.changesOnly || v.lender.ended() && old.ended() {
		v.lender = nil
	}
	return v
}

// bar reports whether someone is revoked in a version, and the sender has added them to no other since.
func (all series) bar(who string) bool {
	return slices.ContainsFunc(all, func(v *version) bool {
		return v.revoked[who] && !slices.ContainsFunc(all, func(other *version) bool {
			return !other.revoked[who] && !other.deputys[who] && other.turn[who] > v.turn[who]
		})
	})
}

func (all series) edit(v *version, who string, revoked bool) {
	last := 0
	for _, other := range all {
		last = max(last, other.turn[who])
	}
	v.revoked[who], v.turn[who] = revoked, last+1
}

// revoke takes someone off v, and off the version that is being uploaded.
func (all series) revoke(v *version, who string) {
	for _, other := range all {
		if other == v || other.uploading && !other.ended() && slices.Contains(other.good(), who) {
			all.edit(other, who, true)
		}
	}
}

func (all series) add(v *version, who string, byDeputy bool) {
	all.edit(v, who, false)
	v.added[who], v.deputys[who] = true, byDeputy
}

func (v *version) handOff() { v.uploading, v.replaces.replacedBy = false, v }

// latest returns the number of the latest version that someone has signed for, or 0.
func (all series) latest(who string) (number int) {
	for _, v := range all {
		if v.signed[who] {
			number = v.number
		}
	}
	return number
}
