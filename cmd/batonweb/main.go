//go:build js

// Batonweb is the recipient in a browser, as WebAssembly. It runs in the worker of the receiving page, whose
// internal/browser/page/files/worker.js gives it the object "host", and calls the functions that it exports.
package main

import (
	"context"
	"errors"
	"runtime/debug"
	"syscall/js"
	"time"

	"baton/internal/browser"
	"baton/internal/connect/door"
	"baton/internal/connect/transport"
	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/system/progress"
)

const (
	progressEvery = 250 * time.Millisecond
	// gcPercent is low, since WebAssembly never gives memory back, and the heap is mostly pieces, which need no scan.
	gcPercent = 25
)

var host = js.Global().Get("host")

// A program is the state behind the exported functions. It has one thread, and the page makes one long call at a time.
type program struct {
	crew    *crew
	tracker *progress.Tracker
	visit   *browser.Visit
	stop    context.CancelCauseFunc // ends the save that is running
}

func main() {
	if host.Get("isHelper").Truthy() {
		serveAsHelper()
	}
	debug.SetGCPercent(gcPercent)
	helped := &crew{Network: new(door.Network), hashHere: merkle.HashPiece}
	transport.Sockets, merkle.HashPiece, crypt.NewGCM = helped, helped.hash, newWebGCM
	p := &program{crew: helped, tracker: progress.New(func(message string) { host.Call("warn", message) }), stop: func(error) {}}
	host.Call("ready", map[string]any{
		"open":     export(func(args []js.Value) (browser.Cover, error) { return p.open(args[0].String(), args[1].String()) }),
		"cover":    export(func([]js.Value) (browser.Cover, error) { return p.visit.Cover(), nil }),
		"folder":   export(func(args []js.Value) (browser.Rows, error) { return p.visit.Folder(args[0].Int(), args[1].Int()) }),
		"saveInto": p.saving(func(ctx context.Context, place js.Value) error { return p.visit.SaveInto(ctx, folder{place}) }),
		"download": p.saving(func(ctx context.Context, place js.Value) error { return p.visit.Download(ctx, downloads{place}) }),
		"signFor":  p.saving(func(ctx context.Context, place js.Value) error { return p.visit.SignFor(ctx, file{place}) }),
		"stop": export(func([]js.Value) (bool, error) {
			p.stop(errStopped)
			return true, nil
		}),
	})
	var shown progress.Snapshot
	for range time.Tick(progressEvery) {
		if now := p.tracker.Snapshot(); now != shown {
			shown = now
			host.Call("progress", now.Phase, now.Done, now.Total, now.Unread, now.Waiting)
		}
	}
}

var errStopped = errors.New("you have stopped it")

func (p *program) context() context.Context { return progress.With(context.Background(), p.tracker) }

// open takes the page's whole address for the link.
func (p *program) open(address, passphrase string) (none browser.Cover, _ error) {
	text, err := network.UnlockLink(address, passphrase)
	if err != nil {
		return none, lockedError{err}
	}
	link, err := network.ParseDeliveryLink(text)
	if err != nil {
		return none, err
	}
	ctx := p.context()
	p.tracker.Phase("waiting until no other tab has this link open", 0)
	if _, err := call(ctx, host, "mountHome", browser.HomeName(link)); err != nil {
		return none, fault.Local.Wrap(err)
	}
	p.tracker.Phase("finding the network", 0)
	if p.visit, err = browser.Open(ctx, "/home", link, js.Global().Get("origin").String()); err != nil {
		return none, err
	}
	return p.visit.Cover(), nil
}

// saving exports a way to save, whose argument is the place.
func (p *program) saving(save func(context.Context, js.Value) error) js.Func {
	return export(func(args []js.Value) (bool, error) {
		ctx, stop := context.WithCancelCause(p.context())
		defer stop(nil)
		p.stop = stop
		p.crew.hire()
		return true, save(ctx, args[0])
	})
}
