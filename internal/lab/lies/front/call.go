package front

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"strconv"

	"baton/internal/connect/transport"
)

// A Call is an [Exchange] of one message and its reply.
type Call struct {
	*Exchange
	call *call
}

// A call is a request over HTTP.
type call struct {
	front *Front
	w     http.ResponseWriter
	r     *http.Request
}

func (f *Front) call(w http.ResponseWriter, r *http.Request) Call {
	c := &call{front: f, w: w, r: r}
	return Call{&Exchange{From: transport.Caller(r), done: r.Context, request: c}, c}
}

// Request returns the encoded message. Of one that is cut short it returns what came.
func (c Call) Request() []byte {
	body, _ := c.call.body()
	return body
}

// Ask gives the node request in place of the caller's, and returns its answer, or
// as much of it as came.
func (c Call) Ask(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := c.call.send(ctx, request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	answer, _ := io.ReadAll(reply.Body)
	return answer, nil
}

// Answer answers with an encoded message.
func (c Call) Answer(message []byte) {
	c.call.w.Header().Set("Content-Length", strconv.Itoa(len(message)))
	_, _ = c.call.w.Write(message) // a caller that left needs no answer
}

func (c *call) body() ([]byte, error) {
	body, err := io.ReadAll(c.r.Body)
	c.r.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

func (c *call) send(ctx context.Context, body []byte) (*http.Response, error) {
	onward, err := transport.NewRequest(ctx, c.r.Method, c.front.Node, c.r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(onward.Header, c.r.Header)
	return c.front.callers.as(transport.Caller(c.r)).Send(onward)
}

func (c *call) refuse(err error) { transport.Refuse(c.w, err) }

func (c *call) pass(ctx context.Context, filter Filter) {
	c.forward(ctx, filter, func(*http.Response, error) {})
}

func (c *call) passAndRecord(ctx context.Context, record func([]byte)) {
	keep := func(dump []byte, err error) {
		if record(dump); err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	keep(httputil.DumpRequest(c.r, true))
	c.forward(ctx, unfiltered, func(reply *http.Response, err error) {
		if err != nil {
			record([]byte(err.Error()))
		} else {
			keep(httputil.DumpResponse(reply, true))
		}
	})
}

func (c *call) forward(ctx context.Context, filter Filter, see func(*http.Response, error)) {
	var reply *http.Response
	body, err := c.body()
	if err == nil {
		reply, err = c.send(ctx, body)
	}
	if err != nil {
		see(nil, err)
		c.refuse(err)
		return
	}
	defer reply.Body.Close()
	see(reply, nil)
	maps.Copy(c.w.Header(), reply.Header)
	_, _ = io.Copy(filtered{c.w, filter}, reply.Body) // the caller sees that it is cut short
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
