package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/remote/follow"
	"baton/internal/system/progress"
)

// DefaultKeep is how long the data is kept after the last receipt, in which a recipient can fetch again and the
// sender can add a recipient.
const DefaultKeep = 24 * time.Hour

// SetTerms changes the expiry and the keep period. A nil argument leaves that value as it is. After the handoff,
// expires counts from now, so a new expiry is never in the past. It warns of the package's other versions whose terms
// undo the change.
func (e Editor) SetTerms(ctx context.Context, id delivery.ID, expires, keep *time.Duration) error {
	known, err := e.setTerms(ctx, id, expires, keep)
	if err != nil {
		return err
	}
	others, err := e.liveVersions(ctx, known)
	for _, other := range others {
		how, first, second := "sooner", known, other
		if other.Number() < known.Number() {
			how, first, second = "later", other, known
		}
		if other.Certificate != nil && (expires != nil && expiresLater(first, second) || keep != nil && first.Keep > second.Keep) {
			e.Progress.Warn(fmt.Sprintf("version %d of this package has its own terms, and may be deleted %s; `baton expire %s %s` changes those too",
				other.Number(), how, other.ID.Short(), strings.Join(TermsFlags(expires, keep), " ")))
		}
	}
	return err
}

// expiresLater reports whether a expires after b, by more than passes between two commands that set the same term.
func expiresLater(a, b *record.Record) bool {
	if a.Expires == 0 || b.Expires == 0 {
		return b.Expires != 0
	}
	return !b.ExpiresAt.IsZero() && a.ExpiresAt.Sub(b.ExpiresAt) > min(time.Hour, b.Expires/10)
}

// setTerms does the work of SetTerms, and returns the record as it is afterwards.
func (e Editor) setTerms(ctx context.Context, id delivery.ID, expires, keep *time.Duration) (*record.Record, error) {
	if expires != nil && *expires < 0 || keep != nil && *keep < 0 {
		return nil, fault.Usage.Errorf("the times to expire and to keep can't be negative")
	}
	known, err := e.live(ctx, id)
	if err != nil {
		return nil, err
	} else if err := checkBrowsersDay(known.Record, keep); err != nil {
		return nil, err
	}
	if known.Admitted.Format == statement.Format1 {
		return known.Record, e.replaceTerms(ctx, known, expires, keep)
	}
	asked := []string{string(codec.Encode(statement.Amendment{Expires: expires, Keep: keep}))}
	amendment, _ := signOnce(e.Home, id, statement.Amendment{}.Kind(), asked, known.open.NextSeq, func(p *proposal) error {
		p.Statements = append(p.Statements, sign(e, statement.Amendment{Delivery: id, Seq: p.Seq, Expires: expires, Keep: keep}))
		return nil
	})
	if err := e.propose(ctx, id, amendment.Statements, nil); err != nil {
		return nil, err
	}
	now, err := e.own(ctx, id)
	if err == nil && !hasTerms(now, expires, keep) {
		return nil, overtaken(id, "set another term")
	}
	return now, err
}

// TermsFlags returns the flags with which `baton expire` sets those terms that are not nil.
func TermsFlags(expires, keep *time.Duration) (flags []string) {
	if expires != nil {
		flags = append(flags, "--expires", retentionText(*expires))
	}
	if keep != nil {
		flags = append(flags, "--keep", retentionText(*keep))
	}
	return flags
}

// pastExpiry reports whether the delivery's expiry has passed, by the record nodes' clocks.
func (e Editor) pastExpiry(ctx context.Context, known *record.Record) bool {
	if known.ExpiresAt.IsZero() {
		return false
	}
	now, err := progress.Await(ctx, e.Progress, func() (time.Time, error) {
		now, err := follow.AskTime(ctx, e.Home.Network, e.Client)
		if errors.Is(err, transport.ErrOlder) {
			return time.Now(), nil
		}
		return now, fault.Later.Wrap(err)
	})
	return err == nil && now.After(known.ExpiresAt) // after an error ctx has ended, and with it the next step
}

// checkExpiry refuses to name someone new in a delivery that is past its expiry, and so may be deleted at any
// time. Format 1 has only the user's word for the expiry.
func (e Editor) checkExpiry(ctx context.Context, known *record.Record, to Addressees) error {
	if known.Admitted.Format == statement.Format1 || to.missing(known, true).empty() || !e.pastExpiry(ctx, known) {
		return nil
	}
	return fault.WithHint(fmt.Errorf("delivery %s is past its expiry, and its data may be deleted at any time", known.ID.Short()),
		"first give it a new term with `baton expire "+known.ID.Short()+" --expires D`")
}

func hasTerms(known *record.Record, expires, keep *time.Duration) bool {
	return (expires == nil || *expires == known.Expires) && (keep == nil || *keep == known.Keep)
}

// replaceTerms is SetTerms for format 1, where a statement holds both terms. So it repeats until the terms include
// both its own change and any concurrent changes.
func (e Editor) replaceTerms(ctx context.Context, known basis, expires, keep *time.Duration) error {
	if expires != nil && *expires > 0 && known.Certificate != nil { // the record counts from the handoff
		held, err := progress.Await(ctx, e.Progress, func() (time.Duration, error) { return e.Records.Held(ctx, known.ID) })
		if err != nil {
			return err
		}
		passed := max(held, time.Since(time.UnixMilli(known.Certificate.Time))) // the user's clock can only lengthen it
		expires = new(*expires + min(passed, record.Never-*expires))
	}
	for want := (statement.Terms{Delivery: known.ID, Expires: known.Expires, Keep: known.Keep}); ; {
		before := known.Record
		want.Seq, want.Time = known.open.NextSeq(), time.Now().UnixMilli()
		want.Expires, want.Keep = *cmp.Or(expires, &want.Expires), *cmp.Or(keep, &want.Keep)
		err := e.propose(ctx, known.ID, []signed.Message{sign(e, want)}, nil)
		if err == nil {
			known, err = e.editable(ctx, known.ID)
		}
		if err != nil {
			return err
		}
		for _, other := range known.Terms {
			if slices.Contains(before.Terms, other) {
				continue
			}
			if expires == nil && other.Expires != before.Expires {
				want.Expires = other.Expires
			}
			if keep == nil && other.Keep != before.Keep {
				want.Keep = other.Keep
			}
		}
		if hasTerms(known.Record, &want.Expires, &want.Keep) {
			return nil
		}
	}
}

// followTerms lengthens each period that a correction has inherited, if the replaced version has been given a longer
// one since. It leaves a period that the user has given to the correction itself.
//
// A send does so before its handoff and once more afterwards. An `expire` that comes later than that sees the handoff,
// and warns.
func (s *send) followTerms(ctx context.Context, replaced, known *record.Record) error {
	if s.replaced == nil || known.Ended() { // the next write finds out why it has ended
		return nil
	}
	a := s.attempt
	left, amended, set := termsLeftBy(replaced), a.amended(known), s.statedIn(a)
	var expires, keep *time.Duration
	if !set.Expires && !s.stated.Expires && (!amended.Expires || slices.Contains(a.Followed.Expires, known.Expires)) && longerExpiry(left.Expires, known.Expires) != known.Expires {
		expires, a.Followed.Expires = &left.Expires, append(a.Followed.Expires, left.Expires)
	}
	if !set.Keep && !s.stated.Keep && (!amended.Keep || slices.Contains(a.Followed.Keep, known.Keep)) && left.Keep > known.Keep {
		keep, a.Followed.Keep = &left.Keep, append(a.Followed.Keep, left.Keep)
	}
	if expires == nil && keep == nil {
		return nil
	} else if err := s.journal.save(a); err != nil {
		return err
	}
	s.Progress.Warn("delivery " + replaced.ID.Short() + " was given a longer term during the upload, so the new version gets that too")
	_, err := s.editor().setTerms(ctx, known.ID, expires, keep)
	return err
}

// followed are the periods that [send.followTerms] has begun to give a correction. They are no choice of the user's.
type followed struct {
	Expires, Keep []time.Duration `cbor:",omitempty"`
}

// followTermsOnce is [send.followTerms] before the handoff. Once it has followed a change, it leaves further ones to
// the look afterwards, so that they can't hold the handoff up.
func (s *send) followTermsOnce(ctx context.Context) error {
	if followed := s.attempt.Followed; s.replaced == nil || len(followed.Expires)+len(followed.Keep) > 0 {
		return nil
	}
	replaced, err := s.editor().own(ctx, s.Replaces)
	if err != nil {
		return err
	}
	known, err := s.editor().own(ctx, s.attempt.id())
	if err != nil {
		return err
	}
	return s.followTerms(ctx, replaced, known)
}
