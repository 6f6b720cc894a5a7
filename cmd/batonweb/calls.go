//go:build js

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"syscall"
	"syscall/js"
	"unsafe"

	"baton/internal/browser"
	"baton/internal/core/fault"
)

// A trouble is an error as the page shows it.
type trouble struct {
	Message string `json:"message"`
	Hint    string `json:"hint,omitempty"`
	Remedy  string `json:"remedy,omitempty"`
}

// A lockedError means that the link's passphrase is missing or wrong.
type lockedError struct{ error }

func troubleOf(err error) *trouble {
	t := &trouble{Message: err.Error(), Hint: fault.Hint(err)}
	switch {
	case errors.As(err, new(lockedError)):
		t.Remedy = "passphrase"
	case errors.Is(err, browser.ErrNeedsProgram):
		t.Remedy = "program"
	case errors.Is(err, errStopped):
		t.Remedy = "stopped"
	}
	return t
}

// export returns a JavaScript function whose first argument is a callback. That gets the outcome of do as JSON.
func export[T any](do func(args []js.Value) (T, error)) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		go func() {
			var outcome struct {
				Result  T        `json:"result"`
				Trouble *trouble `json:"trouble,omitempty"`
			}
			var err error
			if outcome.Result, err = do(args[1:]); err != nil {
				outcome.Trouble = troubleOf(err)
			}
			text, _ := json.Marshal(outcome) // the results are plain data
			args[0].Invoke(string(text))
		}()
		return nil
	})
}

// errorOf converts an exception of JavaScript. Browsers speak of a quota when a disk is full.
func errorOf(name, message string) error {
	switch name {
	case "NotFoundError":
		return fs.ErrNotExist
	case "QuotaExceededError":
		return syscall.ENOSPC
	}
	return errors.New(message)
}

type answer struct {
	value js.Value
	err   error
}

// One callback settles all calls, since making a [js.Func] for each costs more than most calls do.
var (
	unsettled = map[int]chan answer{} // there is one thread
	calls     int
	settle    = js.FuncOf(func(_ js.Value, args []js.Value) any {
		id, got := args[0].Int(), answer{value: args[1]}
		if len(args) > 2 {
			got.err = errorOf(args[2].String(), args[3].String())
		}
		if waiter := unsettled[id]; waiter != nil {
			waiter <- got
		}
		return nil
	})
)

// call calls an asynchronous method, and waits for its result.
func call(ctx context.Context, object js.Value, method string, args ...any) (js.Value, error) {
	calls++
	id, answered := calls, make(chan answer, 1)
	unsettled[id] = answered
	defer delete(unsettled, id)
	host.Call("run", append([]any{settle, id, object, method}, args...)...)
	select {
	case got := <-answered:
		return got.value, got.err
	case <-ctx.Done():
		return js.Undefined(), context.Cause(ctx)
	}
}

// do is [call] for a method that always ends by itself.
func do(object js.Value, method string, args ...any) (js.Value, error) {
	return call(context.Background(), object, method, args...)
}

// lent keeps bytes on the heap, where they don't move, for as long as JavaScript has their address.
var lent = map[*byte]int{}

// lend returns the address of p in the program's memory, until giveBack. JavaScript copies straight from there or to
// there. A [js.Value] for each piece would hold its copy until Go next collects garbage.
func lend(p []byte) (address uintptr, giveBack func()) {
	first := unsafe.SliceData(p) //nolint:gosec // see above
	lent[first]++
	return uintptr(unsafe.Pointer(first)), func() { //nolint:gosec // likewise
		if lent[first]--; lent[first] == 0 {
			delete(lent, first)
		}
	}
}

// withBytes is [call] for a method whose first two arguments are the address and the length of p. If ctx can end, the
// method must have finished with them before it first waits.
func withBytes(ctx context.Context, object js.Value, method string, p []byte, args ...any) error {
	address, giveBack := lend(p)
	defer giveBack()
	_, err := call(ctx, object, method, append([]any{address, len(p)}, args...)...)
	return err
}
