package front

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/system/wait"
)

// An Exchange is one request to a node, and the answer to come.
type Exchange struct {
	From identity.ID
	// Continues says that it asks for nothing new: it opens a stream, or the caller has wanted
	// or put other ranges of the piece, at any node. A lot's hashes are a part of its first piece.
	Continues bool

	done    func() context.Context
	request request
}

// A request is a call, or something that was asked on a stream.
type request interface {
	pass(context.Context, Filter)
	passAndRecord(ctx context.Context, record func([]byte))
	refuse(error)
}

// Context ends when the caller has gone, or has taken the request back.
func (x *Exchange) Context() context.Context { return x.done() }

// PieceAsked returns the piece that the request asks for, if any.
func (x *Exchange) PieceAsked() (lot, row int, ok bool) {
	if r, ok := x.request.(*fetch); ok {
		return r.of.Lot.Index, r.of.Row, true
	}
	return 0, 0, false
}

// BytesAsked returns how much of a piece the caller waits for.
func (x *Exchange) BytesAsked() (bytes int) {
	if r, ok := x.request.(*fetch); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, want := range r.wants {
			bytes += want.Range.Length
		}
	}
	return bytes
}

// Refuse answers with a refusal.
func (x *Exchange) Refuse(err error) { x.request.refuse(err) }

// HangUp breaks the connection. It does not return.
func (x *Exchange) HangUp() { panic(http.ErrAbortHandler) }

// Pass has the node answer.
func (x *Exchange) Pass() { x.PassThrough(unfiltered) }

// A Filter gets the bytes of a piece, a receipt or a call's reply as they come from the
// node. Whatever it gives to send leaves for the caller at once. An error cuts the answer short.
type Filter func(data []byte, send func([]byte) error) error

func unfiltered(data []byte, send func([]byte) error) error { return send(data) }

// PassThrough has the node answer, through filter.
func (x *Exchange) PassThrough(filter Filter) { x.request.pass(x.Context(), filter) }

// Drip has the node answer, and lets that many bytes through in each interval.
func (x *Exchange) Drip(bytes int, interval time.Duration) {
	x.PassThrough(func(data []byte, send func([]byte) error) error {
		for drop := range slices.Chunk(data, bytes) {
			if err := errors.Join(send(drop), wait.Sleep(x.Context(), interval)); err != nil {
				return err
			}
		}
		return nil
	})
}

// PassAndRecord has the node answer, and gives record every byte that it hears
// and says, as they are inside TLS. At a stream's opening that is all of the stream.
func (x *Exchange) PassAndRecord(record func([]byte)) { x.request.passAndRecord(x.Context(), record) }
