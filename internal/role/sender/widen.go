package sender

// Relays place borrowed lots by their lender's terms. So the versions that share data are widened together.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/remote/quorum"
)

// Widen allows more regions or volunteers to hold some deliveries and all that they borrow, for good. It refuses,
// and changes nothing, if that would move data which another live version restricts.
func (e Editor) Widen(ctx context.Context, ids []delivery.ID, more roster.Filter) error {
	for { // it looks again after each change, since a send may have begun to borrow meanwhile
		narrow, err := e.toWiden(ctx, ids, more)
		if err != nil || len(narrow) == 0 {
			return err
		}
		next := narrow[0]
		err = e.propose(ctx, next.ID, []signed.Message{sign(e, statement.Amendment{Delivery: next.ID, Seq: next.NextSeq, Holders: more})}, nil)
		borrowed := !slices.Contains(ids, next.ID)
		switch {
		case errors.Is(err, quorum.ErrRefused) && borrowed:
			return fault.WithHint(fmt.Errorf("the data that is borrowed from an earlier version stays on %s: %w", next.Holders, err),
				"run the same command again; if this lasts, ask the network's operator to upgrade the record nodes")
		case err != nil:
			return err
		case borrowed:
			e.Progress.Warn(fmt.Sprintf("the ended delivery %s holds the borrowed data, so it is widened too, and what you cut from it may move with the rest", next.ID.Short()))
		}
	}
}

// toWiden returns those of the deliveries and their lenders that do not allow more yet. Borrowers come first, so
// that a lender is never wider than they are.
func (e Editor) toWiden(ctx context.Context, ids []delivery.ID, more roster.Filter) ([]*record.Record, error) {
	var borrowers, lenders []*record.Record
	for _, id := range ids {
		known, err := e.live(ctx, id)
		if err != nil && len(ids) > 1 && known.Record != nil && checkLive(known.Record) != nil {
			return nil, fault.WithHint(err, "run the command without "+id.Short())
		} else if err != nil {
			return nil, err
		} else if err := cmp.Or(e.checkSender(known.Record, "widen"), checkRestricted(known.Record, more)); err != nil {
			return nil, err
		}
		lender := known.Record
		if known.Borrows() {
			borrowers = append(borrowers, known.Record)
			if lender, err = e.own(ctx, known.Patch().Base); err != nil {
				return nil, err
			}
		}
		if err := e.checkSharers(ctx, lender, ids, more); err != nil {
			return nil, err
		}
		lenders = append(lenders, lender)
	}
	return slices.DeleteFunc(append(borrowers, lenders...), func(r *record.Record) bool { return r.Release != nil || r.Holders.Includes(more) }), nil
}

func checkRestricted(known *record.Record, more roster.Filter) error {
	if len(more.Regions) > 0 && len(known.Holders.Regions) == 0 || len(more.Volunteers) > 0 && len(known.Holders.Volunteers) == 0 {
		return fault.Usage.Errorf("delivery %s is not restricted in that way: it may be held on any %s", known.ID.Short(), known.Holders)
	}
	return known.Holders.Widened(more).Check()
}

// checkSharers refuses to widen lender's data if a live version that has it, and is not among named, allows less.
func (e Editor) checkSharers(ctx context.Context, lender *record.Record, named []delivery.ID, more roster.Filter) error {
	var all []string
	for _, id := range named {
		all = append(all, id.Short())
	}
	var narrow *record.Record
	for _, id := range append([]delivery.ID{lender.ID}, lender.LentTo...) {
		if slices.Contains(named, id) {
			continue
		}
		if other, err := e.own(ctx, id); err != nil {
			return err
		} else if other.Restricts(more) {
			narrow, all = other, append(all, id.Short())
		}
	}
	if narrow == nil {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("version %d of this package, delivery %s, shares this data, and may be held only on %s", narrow.Number(), narrow.ID.Short(), narrow.Holders),
		"widen them together with `baton widen "+strings.Join(all, " ")+"` and the same flags, or cancel that version first")
}
