// Package holder is the caller's side of a relay that holds lots: it puts and
// gets pieces, and asks what the relay holds.
package holder

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

// A Piece is the place of one piece.
type Piece struct {
	Delivery delivery.ID
	Lot, Row int
}

// SetHeader puts message in h, as [wire.PieceHeader].
func SetHeader[T wire.PutPiece | wire.GetPiece | wire.PieceVoucher](h http.Header, message T) {
	h.Set(wire.PieceHeader, base64.RawStdEncoding.EncodeToString(codec.Encode(message)))
}

// Header undoes [SetHeader].
func Header[T wire.PutPiece | wire.GetPiece | wire.PieceVoucher](h http.Header) (T, error) {
	raw, err := base64.RawStdEncoding.DecodeString(h.Get(wire.PieceHeader))
	message, decodeErr := codec.Decode[T](raw)
	return message, errors.Join(err, decodeErr)
}

// Put gives peer a sealed piece. Success means that peer has checked it and will
// pass it on, not that it is synced. moved, if not nil, is told of bytes as they
// leave. Once Put returns, sealed is no longer read.
func Put(ctx context.Context, c *transport.Client, peer network.Peer, at Piece, put wire.PutPiece, sealed []byte, moved func(n int)) error {
	req, err := transport.NewRequest(ctx, http.MethodPut, peer, wire.PiecePath(at.Delivery, at.Lot, at.Row), nil)
	if err != nil {
		return err
	}
	lent := &loan{}
	defer lent.end()
	req.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(&counted{lentReader{lent, bytes.NewReader(sealed)}, moved}), nil
	}
	req.Body, _ = req.GetBody()
	req.ContentLength = int64(len(sealed))
	SetHeader(req.Header, put)
	resp, err := c.Send(req)
	if err != nil {
		return transport.Blame(peer, err)
	}
	return resp.Body.Close()
}

// PutParts is [Put] on several connections at once, for a path on which loss holds
// each to a trickle. moved is told of each part that has arrived.
func PutParts(ctx context.Context, c *transport.Client, peer network.Peer, at Piece, put wire.PutPiece, sealed []byte, parts int, moved func(n int)) error {
	group, ctx := errgroup.WithContext(ctx)
	try := rand.Uint64()
	for index := range parts {
		put := put
		put.Part = &wire.Part{Try: try, Index: index, Of: parts}
		from, to := put.Part.Range(len(sealed))
		group.Go(func() error {
			err := Put(ctx, c, peer, at, put, sealed[from:to], nil)
			if err == nil {
				moved(to - from)
			}
			return err
		})
	}
	return group.Wait()
}

// Get fills into from a piece, starting at get.Offset; it sets get.Length. It
// checks neither the bytes nor the voucher. moved, if not nil, is told of bytes
// as they arrive.
func Get(ctx context.Context, c *transport.Client, peer network.Peer, at Piece, get wire.GetPiece, into []byte, moved func(n int)) (voucher wire.PieceVoucher, err error) {
	req, err := transport.NewRequest(ctx, http.MethodGet, peer, wire.PiecePath(at.Delivery, at.Lot, at.Row), nil)
	if err != nil {
		return voucher, err
	}
	get.Length = len(into)
	SetHeader(req.Header, get)
	resp, err := c.Send(req)
	if err != nil {
		return voucher, transport.Blame(peer, err)
	}
	defer resp.Body.Close()
	if get.Voucher {
		voucher, err = Header[wire.PieceVoucher](resp.Header)
	}
	if err == nil {
		_, err = io.ReadFull(&counted{resp.Body, moved}, into)
	}
	return voucher, transport.Blame(peer, fault.Later.Wrap(err))
}

type counted struct {
	io.Reader
	moved func(n int)
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if c.moved != nil {
		c.moved(n)
	}
	return n, err
}

// A loan lends a buffer to net/http, which may read a body after the call ended.
type loan struct {
	mu    sync.Mutex
	ended bool
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

type lentReader struct {
	loan   *loan
	reader *bytes.Reader
}

func (r lentReader) Read(p []byte) (int, error) {
	r.loan.mu.Lock()
	defer r.loan.mu.Unlock()
	if r.loan.ended && r.reader.Len() > 0 {
		return 0, io.ErrClosedPipe
	}
	return r.reader.Read(p)
}
