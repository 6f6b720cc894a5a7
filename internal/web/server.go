// Package web serves baton's page to one user's browser, on loopback. The page
// is in page/, and calls the JSON API that server.routes lists. journal/web-page.md
// says how other sites and other local users are kept out.
package web

import (
	"context"
	"embed"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"path"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/system/progress"
)

//go:embed page
var pageFiles embed.FS

// Config says whose page is served, and where.
type Config struct {
	Client *baton.Client // not locked; Run closes it
	Home   string        // without a Client: the empty folder in which a link makes a home
	Port   int           // 0 is any free one
	// ShowLoginURL gets a URL that signs one browser in. It is called when the page is ready, and again each time
	// that the last URL has been used.
	ShowLoginURL func(url string)
}

// A server answers the page about one network.
type server struct {
	*seat
	api       http.Handler
	transfers *transfers
	lists     *listCache
}

// Run serves the page until ctx ends. It then stops the transfers, which a later
// run can resume. A second run in the same home fails, and names the first.
func Run(ctx context.Context, config Config) error {
	user := &seat{dir: config.Home, user: config.Client}
	if config.Client != nil {
		user.dir = config.Client.Identity().Home
	}
	defer user.close()
	work, err := openTransfers(user)
	if err != nil {
		return err
	}
	defer work.close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(config.Port)))
	if err != nil {
		return fault.WithHint(err, "choose another --port, or leave it out")
	}
	group, ctx := errgroup.WithContext(ctx)
	all := newNetworks(user, work, func(work *transfers) {
		group.Go(func() error {
			work.run(ctx)
			return nil
		})
	})
	defer all.close()
	site := &http.Server{
		Handler: siteOf(newGate(listener.Addr().String(), config.ShowLoginURL), all), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
	}
	group.Go(func() error { return site.Serve(listener) })
	group.Go(func() error {
		<-ctx.Done()
		return site.Close()
	})
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *server) routes() http.Handler {
	joined := http.NewServeMux()
	joined.Handle("POST /api/contacts/add", change(s.addContact))
	joined.Handle("POST /api/contacts/others", change(s.otherNames))
	joined.Handle("POST /api/contacts/remove", change(s.removeContact))
	joined.Handle("GET /api/deputies", answer(s.deputies))
	joined.Handle("POST /api/deputies/add", change(s.addDeputy))
	joined.Handle("POST /api/deputies/remove", change(s.removeDeputy))
	joined.Handle("GET /api/queue", answer(s.queue))
	joined.Handle("POST /api/queue/first", change(s.putFirst))
	joined.Handle("POST /api/queue/limit", change(s.limitQueue))
	joined.Handle("GET /api/cards", answer(s.heldCards))
	joined.Handle("POST /api/cards/allow", change(s.allowCard))
	joined.Handle("GET /api/regions", answer(s.regions))

	joined.Handle("GET /api/deliveries", answer(s.deliveries))
	joined.Handle("GET /api/deliveries/{id}", about(s.delivery))
	joined.Handle("GET /api/deliveries/{id}/label", about(s.label))
	joined.Handle("POST /api/deliveries/{id}/files", about(s.files))
	joined.Handle("GET /api/deliveries/{id}/custody", about(s.custody))
	joined.Handle("GET /api/deliveries/{id}/verdict", about(s.verdict))
	joined.Handle("GET /api/deliveries/{id}/evidence/{kind}", about(s.evidence))
	joined.Handle("GET /api/deliveries/{id}/log", answer(s.history))
	joined.Handle("GET /api/deliveries/{id}/log.csv", answer(s.historyTable))
	joined.Handle("GET /api/log.csv", answer(s.historyTable))
	joined.Handle("GET /api/deliveries/{id}/link-terms", about(s.linkTerms))
	joined.Handle("GET /api/deliveries/{id}/next", named(s.nextVersion))
	joined.Handle("POST /api/deliveries/{id}/links", about(s.links))
	joined.Handle("POST /api/deliveries/{id}/{change}", named(s.edit))

	joined.Handle("POST /api/requests", answer(s.requests))
	joined.Handle("POST /api/requests/add", change(s.makeRequest))
	joined.Handle("POST /api/requests/revoke", change(s.revokeRequest))
	joined.Handle("POST /api/link/send", change(s.sendByLink))

	joined.Handle("POST /api/preview", change(s.preview))
	joined.Handle("POST /api/send", change(s.send))
	joined.Handle("POST /api/receive", change(s.receive))
	joined.Handle("GET /api/transfers/{number}/form", answer(s.formOf))
	joined.Handle("GET /api/transfers/{number}/obstacles", answer(s.obstacles))
	joined.Handle("POST /api/transfers/{number}/{action}", answer(s.steer))

	api := http.NewServeMux()
	api.Handle("GET /api/me", answer(s.me))
	api.Handle("POST /api/folder", change(browse))
	api.Handle("POST /api/folder/new", change(makeFolder))
	api.Handle("POST /api/proxy", change(setProxy))
	api.Handle("POST /api/link/look", change(s.look))
	api.Handle("POST /api/link", change(s.receiveByLink))
	api.Handle("GET /api/transfers", answer(s.watch))
	api.Handle("/api/", s.taken(joined))
	return api
}

func siteOf(g *gate, api http.Handler) http.Handler {
	site := http.NewServeMux()
	site.Handle("POST /api/session", g.ownerOnly(http.MaxBytesHandler(change(g.signIn), maxSignInBytes)))
	site.Handle("/api/", g.signedIn(api))
	site.HandleFunc("/", serveFile)
	return g.guard(site)
}

func setProxy(_ context.Context, proxy baton.Proxy) (struct{}, error) {
	return struct{}{}, baton.SetProxy(proxy)
}

// contentTypes are fixed, since a system's own table may call a script plain text.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8",
	".css": "text/css; charset=utf-8", ".svg": "image/svg+xml",
}

func serveFile(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Path
	if name == "/" {
		name = "/index.html"
	}
	data, err := fs.ReadFile(pageFiles, "page"+name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	_, _ = w.Write(data) //nolint:gosec // it is a file of the program's own
}

// timeout is how long a call may continue without progress.
const timeout = progress.QueryTime

// query runs work for as long as a command's query may take.
func query[T any](ctx context.Context, work func(context.Context) (T, error)) (T, error) {
	return observed(ctx, nil, func(ctx context.Context) (T, error) {
		ctx, cancel := progress.From(ctx).Query(ctx)
		defer cancel()
		result, err := work(ctx)
		return result, asOutage(ctx, err)
	})
}

// observed runs work, and ends it once it stalls. warn may be nil.
func observed[T any](ctx context.Context, warn func(string), work func(context.Context) (T, error)) (T, error) {
	ctx, stop := baton.Observe(ctx, baton.Observer{Timeout: timeout, Warning: warn})
	defer stop()
	result, err := work(ctx)
	return result, asOutage(ctx, err)
}

func asOutage(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, baton.ErrLater) {
		return outage{err}
	}
	return err
}
