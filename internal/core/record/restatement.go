package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

// This file only reads what the `deputy remove` of commit f6dab36 wrote. A restatement repeats what was in effect, to
// outrank a removed deputy's unfinished edit. It counts like any statement for who has access and which terms hold.
// But it decides nothing: whoever asks when, how or whether somebody was added or revoked, or a term was set, gets
// the answer from before it.
//
// A mark is the sender's revocation of an id that is nobody's key. One of [restatementID] says that a statement is a
// restatement. One of [Record.termsWith] says that an amendment changed nothing, if it follows exactly those before it.

// markSeq is the Seq of a send's own namings, which no revocation of a person has.
const markSeq = 1

func (r *Record) termsWith(amendment digest.Hash) digest.Hash {
	return digest.Sum("terms so far", r.termsSum[:], amendment[:])
}

func (r *Record) isMark(it *item) bool {
	return it.kind() == kindRevoke && it.seq == markSeq && it.author == r.Sender
}

// keepsPeriod reports whether it is a mark or a restatement from which no reader counts a new Keep period. A restated
// naming has its first date. Slices and commit 9f0f77b see no marks, so a revocation must have no date.
func (s *Set) keepsPeriod(it *item) bool {
	if it.kind() != kindRecipients && (it.kind() != kindRevoke || it.time != 0) {
		return false
	}
	r := &s.frame().blank
	return r.isMark(it) || r.marks[restatementID(it.hash)]
}

func restatementID(restatement digest.Hash) identity.ID {
	return identity.ID(digest.Sum("restatement", restatement[:]))
}

// restatements tells an outline's restatements from its decisions.
type restatements struct {
	marks      map[identity.ID]bool
	about      map[identity.ID][]*item // each key's namings and revocations
	amendments []*item
}

// restatementsIn takes items in the order of compareItems.
func (r *Record) restatementsIn(items []*item) restatements {
	s := restatements{marks: map[identity.ID]bool{}, about: map[identity.ID][]*item{}}
	for _, it := range items {
		if r.isMark(it) {
			s.marks[it.parties()[0]] = true
		}
	}
	if len(s.marks) == 0 {
		return s
	}
	for _, it := range items {
		for _, key := range it.parties() {
			s.about[key] = append(s.about[key], it)
		}
		if it.kind() == kindAmendment {
			s.amendments = append(s.amendments, it)
		}
	}
	return s
}

func (s restatements) has(it *item) bool { return len(s.marks) > 0 && s.marks[restatementID(it.hash)] }

// chosenAt returns the Seq of a naming of key or, if it is a restatement, of the sender's naming that it repeats.
func (s restatements) chosenAt(naming *item, key identity.ID) int {
	if s.has(naming) {
		for _, it := range slices.Backward(s.about[key]) {
			if it.kind() == kindRecipients && it.seq < naming.seq && it.author == naming.author && !s.has(it) {
				return it.seq
			}
		}
	}
	return naming.seq
}

// overrule reports whether it is a restatement that undoes a naming of key. The revocations before it then still hold.
func (s restatements) overrule(naming *item, key identity.ID) bool {
	at := slices.IndexFunc(s.about[key], func(it *item) bool { return it.kind() == kindRevoke && it.seq >= naming.seq })
	return at >= 0 && s.has(s.about[key][at])
}

// amended returns which periods somebody has set, once amendment follows those that gave before. A restated period
// counts only if another amendment has set it, since an overruled one may be on record too.
func (s restatements) amended(before Amended, amendment *item) Amended {
	isSet := func(was bool, period func(*item) *time.Duration) bool {
		if period(amendment) == nil {
			return was
		}
		return !s.has(amendment) || slices.ContainsFunc(s.amendments, func(it *item) bool {
			return it.seq < amendment.seq && !s.has(it) && period(it) != nil && *period(it) == *period(amendment)
		})
	}
	return Amended{
		Expires: isSet(before.Expires, func(it *item) *time.Duration { return it.expires }),
		Keep:    isSet(before.Keep, func(it *item) *time.Duration { return it.keep }),
	}
}
