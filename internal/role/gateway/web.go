package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"baton/internal/connect/door"
	"baton/internal/connect/transport"
)

// hallPart is the part of a gateway's connections that may be WebSockets. A browser needs one or two.
const hallPart = 16

// waitingDoors is how many connections inside WebSockets may wait to be accepted. Each holds up to 32 KiB.
const waitingDoors = 1024

// proxyTimeout bounds a request's headers, and an idle connection of a reverse proxy.
const proxyTimeout = 15 * time.Second

// A web takes browsers' WebSockets. The connections inside them are served like those of any other caller.
type web struct {
	doors          *door.Listener
	halls, waiting *places
}

func newWeb(conns int) *web {
	w := &web{halls: &places{size: max(conns/hallPart, 1)}, waiting: &places{size: waitingDoors}}
	w.doors = door.NewListener(w.seat)
	return w
}

// seat is a [door.Seat]. Addresses share the seats evenly.
func (w *web) seat(from net.Addr, evict func()) (leave func()) {
	addr, _ := netip.ParseAddrPort(from.String()) // as [web.handler] gave it
	if place := w.waiting.take(evict, siteOf(addr)); place != nil {
		return func() { w.waiting.release(place) }
	}
	return nil
}

func siteOf(caller netip.AddrPort) string { return transport.Site(caller.Addr().Unmap()).String() }

// handler answers nothing but a request for a WebSocket. A gateway must never serve the page: see journal/browser-links.md.
func (w *web) handler(callerOf func(*http.Request) netip.AddrPort) http.Handler {
	return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if !door.IsAskedFor(r) {
			reply.Header().Set("Connection", "close")
			http.Error(reply, "This is a baton gateway. It serves no page, and takes only baton's WebSockets.", http.StatusNotFound)
			return
		}
		ctx, cut := context.WithCancel(r.Context())
		defer cut()
		from := callerOf(r)
		place := w.halls.take(cut, siteOf(from))
		if place == nil {
			reply.Header().Set("Connection", "close")
			http.Error(reply, "This gateway has too many connections.", http.StatusServiceUnavailable)
			return
		}
		defer w.halls.release(place)
		w.doors.Serve(ctx, reply, r, net.TCPAddrFromAddrPort(from))
	})
}

func directCaller(r *http.Request) netip.AddrPort {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // of a TCP connection
	return from
}

// forwardedCaller believes only the last address in X-Forwarded-For, which the reverse proxy itself has added.
func forwardedCaller(r *http.Request) netip.AddrPort {
	all := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	if ip, err := netip.ParseAddr(strings.TrimSpace(all[strings.LastIndex(all, ",")+1:])); err == nil {
		return netip.AddrPortFrom(ip, 0)
	}
	return directCaller(r)
}

// serveProxy answers a reverse proxy until ctx ends.
func (w *web) serveProxy(ctx context.Context, listener net.Listener, log *slog.Logger) error {
	server := &http.Server{
		Handler: w.handler(forwardedCaller), ReadHeaderTimeout: proxyTimeout, IdleTimeout: proxyTimeout, MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn), BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, 2*w.halls.size)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
