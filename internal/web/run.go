package web

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"baton"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/system/wait"
)

// This file runs a transfer once, and keeps its row up to date meanwhile.

const (
	// noteEvery is how often progress is saved, which bounds how stale a row is after a crash.
	noteEvery = 5 * time.Second
	// signing is the phase that a receive enters once all its files are verified, synced and named.
	signing = "signing the receipt"
)

// start marks t as running, and returns the function that runs it.
func (ts *transfers) start(ctx context.Context, t *transfer) func() {
	ctx, t.cancel = context.WithCancel(ctx)
	t.State, t.Problem, t.Warnings, t.Leftover = running, nil, nil, false
	t.InTheWay, t.runs = nil, t.runs+1
	ts.takeOver(t)
	ts.announce()
	j, hidden := t.Job, t.Hidden
	j.begun = t.Delivery
	return func() {
		result, err := ts.observe(ctx, t, j)
		if now, answered := ts.locate(j); answered {
			hidden = now
		}
		leftover := err != nil && ts.hasData(j, hidden, true)
		var overwritten [][]byte
		var after *baton.Status
		if err == nil {
			overwritten = ts.replacedBy(j, result.Changes)
			ts.nameLeftOut(j, &result)
		} else if j.Receive != nil && errors.Is(err, baton.ErrNotFound) { // the record shows whether it was cancelled, revoked or failed
			if s, err := query(ctx, func(ctx context.Context) (baton.Status, error) { return ts.read(ctx, j.Receive.Delivery.String()) }); err == nil {
				after = &s
			}
		}
		_ = ts.update(func() (*transfer, error) {
			t.finish(result, err, context.Cause(ctx))
			if t.Hidden = hidden; t.State == failed && j.Receive != nil && !leftover && !t.Arrived { // nothing is kept
				t.Done = 0
			}
			t.Leftover = leftover && ts.mayOwnData(t)
			if after != nil {
				ts.follow(t, after)
			}
			ts.noteOverwritten(t, overwritten)
			ts.absorb(t)
			return t, nil
		})
		debug.FreeOSMemory() // the page may now idle for days
	}
}

// observe runs j, and shows its progress and warnings in t's row.
func (ts *transfers) observe(ctx context.Context, t *transfer, j job) (outcome, error) {
	j.warn = func(message string) { ts.warn(t, message) }
	ctx, stop := baton.Observe(ctx, baton.Observer{Progress: func(now baton.Progress) { ts.advance(t, now) }, Warning: j.warn})
	var looks sync.WaitGroup
	defer looks.Wait()
	defer stop()
	if j.Receive != nil {
		looks.Go(func() { ts.watchFolder(ctx, t, string(j.Path)) })
	}
	return ts.work(ctx, j)
}

// advance updates t's progress. It saves the list at once for the facts that must survive a crash: a send's delivery
// id, and the arrival of a receive's files.
func (ts *transfers) advance(t *transfer, now baton.Progress) {
	ts.mu.Lock()
	due := now.Done != t.Done && now.Done > 0 && time.Since(t.noted) > noteEvery
	t.Phase, t.Done, t.Total, t.Unread, t.Waiting, t.LacksRelays = now.Phase, now.Done, now.Total, now.Unread, now.Waiting, now.LacksRelays
	t.InLine, t.WaitSeconds = now.Turn.Place, now.Turn.Wait.Seconds()
	if now.Delivery != "" && now.Delivery != t.Delivery {
		t.Delivery, due = now.Delivery, true
	}
	if arrived := now.Phase == signing || t.Arrived && now.Total == 0; arrived != t.Arrived { // a later run may find files to fetch again
		t.Arrived, due = arrived, true
	}
	if due {
		t.noted = time.Now()
	}
	ts.mu.Unlock()
	if due {
		_ = ts.update(func() (*transfer, error) { return t, nil })
	}
}

// watchFolder shows whether a receive's folder answers, until ctx ends. The receive can't report that itself, since
// it hangs when the folder does.
func (ts *transfers) watchFolder(ctx context.Context, t *transfer, folder string) {
	for over := false; !over; {
		answered := true
		if over = wait.Sleep(ctx, lookTimeout) != nil; !over {
			_, answered = lookInto(folder, func() error {
				_, err := os.Lstat(filepath.Join(folder, ".baton-"+rand.Text())) // no cache can answer for a new name
				return err
			})
		}
		ts.mu.Lock()
		t.Silent = !answered
		ts.mu.Unlock()
	}
}

// nameLeftOut lists in result what a partial receive left out: each file or folder of which nothing was chosen, by
// it or by an earlier download into that folder.
func (ts *transfers) nameLeftOut(j job, result *outcome) {
	if !result.Partial {
		return
	}
	list := ts.keptListing(j.Receive)
	if list == nil {
		return
	}
	entries := slices.Clone(j.Receive.Entries)
	for _, earlier := range ts.savings(j.Receive.Delivery) {
		taken, err := list.Select(nil, earlier.entries...)
		if err != nil || earlier.out != string(j.Path) {
			continue
		}
		for i, e := range list.Entries {
			if taken.Has(i) && e.Kind != listing.Folder && earlier.holds(list.Path(i), e.Kind == listing.File, e.Size) {
				entries = append(entries, i)
			}
		}
	}
	chosen, err := list.Select(nil, entries...)
	if err != nil {
		return
	}
	for i, e := range list.Entries {
		if !chosen.Has(i) && e.Kind == listing.File {
			result.LacksFiles++
		}
		if !chosen.Has(i) && chosen.Has(int(e.Parent)) {
			if result.Lacks++; result.Lacks <= shownNames {
				result.LeftOut = append(result.LeftOut, printable.Text(list.Path(i)))
			}
		}
	}
}
