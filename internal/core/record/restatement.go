package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A restatement repeats what is in effect, to outrank a removed deputy's unfinished edit. It counts like any statement
// for who has access and which terms hold. But it decides nothing: whoever asks when, how or whether
// somebody was added or revoked, or a term was set, gets the answer from before it.

// markSeq is the Seq of a send's own namings, which no revocation of a person has. Commit 9f0f77b would count a
// mark as one more person in such a revocation.
const markSeq = 1

// MarkRestated returns the statement by which the sender says that m is a restatement. It revokes an id that is nobody's
// key, so the record nodes and the readers of commit 9f0f77b accept it. No slice has it.
func (r *Record) MarkRestated(m signed.Message) statement.Revoke {
	return r.mark(restatementID(m.Hash()))
}

// MarkIdle is like [Record.MarkRestated], and says that the amendment m changes nothing if it follows exactly r's
// amendments. If an overruled one gets onto the record, the mark no longer fits, and m shows as what undid it.
func (r *Record) MarkIdle(m signed.Message) statement.Revoke {
	return r.mark(identity.ID(r.termsWith(m.Hash())))
}

func (r *Record) termsWith(amendment digest.Hash) digest.Hash {
	return digest.Sum("terms so far", r.termsSum[:], amendment[:])
}

func (r *Record) mark(id identity.ID) statement.Revoke {
	return statement.Revoke{Delivery: r.ID, Seq: markSeq, Revoked: []identity.ID{id}}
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
