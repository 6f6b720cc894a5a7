package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/core/identity"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

// An Exchange is one request to a node, and the answer to come.
type Exchange struct {
	From identity.ID

	front *Front
	w     http.ResponseWriter
	r     *http.Request
}

func (f *Front) exchange(w http.ResponseWriter, r *http.Request) *Exchange {
	return &Exchange{From: transport.Caller(r), front: f, w: w, r: r}
}

// Context ends when the caller has gone.
func (x *Exchange) Context() context.Context { return x.r.Context() }

// PieceAsked returns the piece that the request asks for or brings, if any.
func (x *Exchange) PieceAsked() (lot, row int, ok bool) {
	parts := strings.Split(x.r.URL.Path, "/")
	if len(parts) != 6 || parts[2] != "piece" {
		return 0, 0, false
	}
	_, err := fmt.Sscan(parts[4]+" "+parts[5], &lot, &row)
	return lot, row, err == nil
}

// Request returns the request's encoded message, or its piece. Of one that is
// cut short it returns what came.
func (x *Exchange) Request() []byte {
	body, _ := x.body()
	return body
}

func (x *Exchange) body() ([]byte, error) {
	body, err := io.ReadAll(x.r.Body)
	x.r.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// Ask gives the node request in place of the caller's, and returns its answer, or
// as much of it as came.
func (x *Exchange) Ask(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := x.send(ctx, request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	answer, _ := io.ReadAll(reply.Body)
	return answer, nil
}

func (x *Exchange) send(ctx context.Context, body []byte) (*http.Response, error) {
	onward, err := transport.NewRequest(ctx, x.r.Method, x.front.Node, x.r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(onward.Header, x.r.Header)
	return x.front.callers.as(x.From).Send(onward)
}

// Answer answers with an encoded message.
func (x *Exchange) Answer(message []byte) {
	x.w.Header().Set("Content-Length", strconv.Itoa(len(message)))
	_, _ = x.w.Write(message) // a caller that left needs no answer
}

// Refuse answers with a refusal.
func (x *Exchange) Refuse(err error) { transport.Refuse(x.w, err) }

// HangUp breaks the connection. It does not return.
func (x *Exchange) HangUp() { panic(http.ErrAbortHandler) }

// Pass has the node answer.
func (x *Exchange) Pass() { x.pass(x.w, func(*http.Response, error) {}) }

// A Filter gets the bytes of an answer as they come from the node. Whatever it
// gives to send leaves for the caller at once. An error cuts the answer short.
type Filter func(data []byte, send func([]byte) error) error

// PassThrough has the node answer, through filter.
func (x *Exchange) PassThrough(filter Filter) {
	x.pass(filtered{x.w, filter}, func(*http.Response, error) {})
}

// Drip has the node answer, and lets that many bytes through in each interval.
func (x *Exchange) Drip(bytes int, interval time.Duration) {
	x.PassThrough(func(data []byte, send func([]byte) error) error {
		for drop := range slices.Chunk(data, bytes) {
			if err := errors.Join(send(drop), progress.Sleep(x.Context(), interval)); err != nil {
				return err
			}
		}
		return nil
	})
}

// PassAndRecord has the node answer, and gives record every byte that it hears
// and says, as they are inside TLS.
func (x *Exchange) PassAndRecord(record func([]byte)) {
	keep := func(dump []byte, err error) {
		if record(dump); err != nil {
			x.HangUp()
		}
	}
	keep(httputil.DumpRequest(x.r, true))
	x.pass(x.w, func(reply *http.Response, err error) {
		if err != nil {
			record([]byte(err.Error()))
		} else {
			keep(httputil.DumpResponse(reply, true))
		}
	})
}

func (x *Exchange) pass(to io.Writer, see func(*http.Response, error)) {
	var reply *http.Response
	body, err := x.body()
	if err == nil {
		reply, err = x.send(x.Context(), body)
	}
	if err != nil {
		see(nil, err)
		x.Refuse(err)
		return
	}
	defer reply.Body.Close()
	see(reply, nil)
	maps.Copy(x.w.Header(), reply.Header)
	_, _ = io.Copy(to, reply.Body) // the caller sees that it is cut short
}

type filtered struct {
	w      http.ResponseWriter
	filter Filter
}

func (f filtered) Write(data []byte) (int, error) {
	return len(data), f.filter(data, func(out []byte) error {
		if _, err := f.w.Write(out); err != nil {
			return err
		}
		return http.NewResponseController(f.w).Flush()
	})
}
