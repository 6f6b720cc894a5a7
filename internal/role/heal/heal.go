// Package heal makes a delivery's missing lots again from its files, and gives them to relays. A lot is missing if no
// relay shows it, or only relays that serve no download. Sealing is repeatable, so the lots are the very ones that the sender signed for, and nothing on
// record changes.
//
// [Run] works in rounds, each of which begins with a census (stock.go). describe.go finds out what the package holds,
// and files.go reads that from the user's disk. maker.go makes a row's pieces, prove.go checks a stripe against the
// signed roots before any of it is sent, and place.go chooses the relays. journal/healing.md gives the reasons.
package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/engine/tuning"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// roundTime is how long a round goes on to further stripes. After that its census is too old: relays have rebuilt
// some lots, and others may be lost.
const roundTime = 5 * time.Minute

// These say why [Run] has given up. Its errors wrap them.
var (
	ErrDiffers    = fault.Integrity.Errorf("these are not the files that were sent")
	ErrOutOfReach = errors.New("the files alone can't heal it")
	ErrEnded      = fault.NotFound.Errorf("there is nothing to heal")
)

// Options say who heals which delivery, and from what.
type Options struct {
	recipient.Options
	// Paths are the package's file or folder under any name, or the entries of its top folder.
	Paths []string
	// From scans the address that is in Paths if there is a Store.
	From func(context.Context, source.Options) (endpoint.Source, error)
	// Listing and Files take the place of Paths, for a caller that has opened the files.
	Listing []byte
	Files   endpoint.Reader
	// UntilArrived ends the work once every recipient has signed, even if the relays are to keep the data longer.
	// It is for a rerun of a send, which does not have the holders read all their lots.
	UntilArrived bool
}

// A Result describes a delivery that misses no lot, or no longer needs any.
type Result struct {
	Lots      int               // that this run has uploaded
	Verdict   placement.Verdict // of the last census; "" if Delivered ended the work
	Delivered bool              // every recipient has signed
}

// A healing is one call of [Run].
type healing struct {
	Options
	makers  []*maker // the delivery's own, and then its lender's if it borrows; nil until the first census
	placing *placing
	read    readings
	shown   int64 // the uploaded bytes when the total was last shown, or -1
}

// Run returns once a census finds a holder of every lot, also of those that the delivery borrows. Stripes that can't be
// read come first. Each stripe is checked against the signed roots before any of it is uploaded. It waits out passing
// trouble until ctx ends.
func Run(ctx context.Context, opts Options) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	h := &healing{Options: opts, placing: newPlacing(opts.Options), read: readings{}, shown: -1}
	defer h.placing.copying.Wait()
	defer cancel()
	pauses := wait.Backoff{First: tuning.SearchPause, Longest: tuning.Stall / 2}
	for {
		before, reread := h.placing.uploaded(), h.read.finished()
		done, err := h.round(ctx, &result)
		result.Lots = h.placing.uploaded()
		switch {
		case ctx.Err() != nil:
			return result, context.Cause(ctx)
		case done || err != nil && !fault.Later.Has(err):
			return result, err
		case err != nil:
			h.Progress.WaitOut(err)
		}
		if result.Lots > before || h.read.finished() > reread {
			pauses.Reset()
		} else if err := wait.Sleep(ctx, pauses.Next()); err != nil {
			return result, err
		}
	}
}

// round takes a census, and uploads what is most urgent.
func (h *healing) round(ctx context.Context, result *Result) (done bool, err error) {
	opts := h.Options.Options
	if h.Record, h.Roster = nil, nil; h.makers != nil {
		opts.Progress = progress.New(h.Progress.Warn) // asking again must not count as progress
	}
	access, err := recipient.OpenAccess(ctx, opts)
	if err != nil {
		return false, err
	}
	defer access.Close()
	known := access.Record
	if result.Delivered = known.Arrived(); result.Delivered && (h.UntilArrived || known.Release != nil) {
		result.Verdict = ""
		return true, nil
	} else if err := cmp.Or(checkLive(known), access.CheckKeyed()); err != nil {
		return false, err
	}
	opts.Progress.Phase("asking the holders", 0)
	copying := h.placing.isCopying()
	stocks, err := takeStock(ctx, access)
	if err == nil && h.makers == nil {
		err = h.describe(ctx, access, stocks)
	}
	if err != nil {
		return false, err
	}
	tasks, bytes := h.plan(stocks)
	if len(tasks) == 0 && !h.UntilArrived && len(h.read.needed(stocks)) > 0 {
		opts.Progress.Phase("the holders check all that they have", 0)
		return false, h.read.await(ctx, stocks, h.Progress)
	}
	if len(tasks) == 0 {
		h.placing.copying.Wait()
		result.Verdict, err = verdictOf(stocks), checkBorrowed(stocks)
		return !copying && err == nil, err
	}
	if sent := h.placing.sent(); sent > h.shown {
		h.shown = sent
		for _, m := range h.makers {
			clear(m.seen)
		}
		h.Progress.PhaseFrom("uploading", sent, sent+bytes-h.placing.begunBytes(tasks))
	}
	return false, h.work(ctx, tasks)
}

// checkLive returns why the relays are not meant to hold a delivery, or nil.
func checkLive(known *record.Record) error {
	switch {
	case known.Ended() && !known.OnlyLent():
		return fmt.Errorf("delivery %s is %s, so %w", known.ID.Short(), known.State, ErrEnded)
	case known.Certificate == nil:
		return fault.WithHint(fmt.Errorf("delivery %s is not handed off yet", known.ID.Short()), "its sender finishes the upload by running the same `baton send` again")
	}
	return nil
}

// A task is the work on one stripe.
type task struct {
	*stock
	maker  *maker
	stripe int
	lots   []int // the missing lots that may be uploaded, in rising order
	need   int   // how many of them are uploaded
	lost   bool  // the stripe can't be read without so many
}

// plan returns the stripes to work on, and the bytes of all missing lots. While some stripes can't be read, it returns
// only those, each with the fewest lots that make it readable.
func (h *healing) plan(stocks []*stock) (tasks []task, bytes int64) {
	for i, s := range stocks[:len(h.makers)] { // only the sender has a maker for the lender
		m := h.makers[i]
		g := m.geometry
		for stripe := range g.Stripes() {
			t := task{stock: s, maker: m, stripe: stripe, lots: s.missing(stripe)}
			bytes += int64(len(t.lots)) * g.LotBytes(g.Lot(stripe, 0))
			if t.need, t.lost = len(t.lots), len(t.lots) > g.Parity; t.lost {
				t.need -= g.Parity
				t.lots = slices.DeleteFunc(t.lots, func(lot int) bool { return g.Column(lot) >= g.Data })
			}
			if t.need > 0 {
				tasks = append(tasks, t)
			}
		}
	}
	if slices.ContainsFunc(tasks, func(t task) bool { return t.lost }) {
		return slices.DeleteFunc(tasks, func(t task) bool { return !t.lost }), bytes
	}
	slices.SortStableFunc(tasks, func(a, b task) int { return b.need - a.need }) // nearest to being lost first
	return tasks, bytes
}

// work proves one stripe while the lots of earlier ones go up. A stripe that is out of reach does not hold up the others.
func (h *healing) work(ctx context.Context, tasks []task) error {
	uploads, began := h.placing.begin(ctx), time.Now()
	var skipped error
	for _, t := range tasks {
		if uploads.started > 0 && time.Since(began) > roundTime {
			break
		}
		var lots []*lot
		err := uploads.checkRoom(t)
		if err == nil {
			lots, err = t.prove(uploads.ctx, h.Progress)
		}
		if errors.Is(err, ErrOutOfReach) || fault.Later.Has(err) {
			skipped = cmp.Or(skipped, err)
		} else if err != nil {
			uploads.cancel(err)
			break
		}
		for _, lot := range lots {
			uploads.start(t, lot)
		}
	}
	if err := uploads.wait(); err != nil || uploads.started > 0 {
		return err
	}
	return skipped
}
