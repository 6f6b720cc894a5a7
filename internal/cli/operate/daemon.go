package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"baton/internal/cli/output"
	"baton/internal/storage/nodedir"
)

const (
	maxScrapers   = 16
	scrapeTimeout = 30 * time.Second
)

// A daemon is what the run commands of both roles share.
type daemon struct {
	metricsAddr string
	verbose     bool

	log     *slog.Logger
	metrics *prometheus.Registry
	ready   atomic.Bool
}

func newDaemon(cmd *cobra.Command) *daemon {
	d := new(daemon)
	// Metrics let Prometheus watch the node. They are off by default, since their port has no
	// password: turn them on behind a firewall. See journal/operating.md.
	cmd.Flags().StringVar(&d.metricsAddr, "metrics", "", "serve /metrics and /healthz over plain HTTP at this `address`")
	cmd.Flags().BoolVarP(&d.verbose, "verbose", "v", false, "log more")
	return d
}

func (d *daemon) markReady() { d.ready.Store(true) }

// run calls serve until cmd is told to stop. health reports what is wrong with a node once it has started and has its
// store.
func (d *daemon) run(cmd *cobra.Command, node *nodedir.Node, serve, health func(context.Context) error) error {
	output.NeverBlock(cmd, func(lines int64) { d.log.Warn("the log was not read, and lines were dropped", "lines", lines) })
	d.log, d.metrics = d.logger(cmd), prometheus.NewRegistry()
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	if d.metricsAddr != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", d.metricsAddr)
		if err != nil {
			return fmt.Errorf("serve metrics: %w", err)
		}
		d.log.Info("serving metrics", "addr", listener.Addr().String())
		group.Go(func() error { return d.serveMetrics(ctx, listener, node, health) })
	}
	d.log.Info("starting", "role", node.Role, "id", node.Key.ID().String(), "listen", node.Listen, "version", cmd.Root().Version)
	group.Go(func() error { return node.KeepLock(ctx) })
	group.Go(func() error { defer cancel(); return serve(ctx) })
	if err := group.Wait(); err != nil && (cmd.Context().Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	d.log.Info("stopped")
	return nil
}

func (d *daemon) logger(cmd *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{Level: slog.LevelInfo}
	if d.verbose {
		options.Level = slog.LevelDebug
	}
	if output.For(cmd).JSON {
		return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
}

func (d *daemon) serveMetrics(ctx context.Context, listener net.Listener, node *nodedir.Node, health func(context.Context) error) error {
	check := func(ctx context.Context) error {
		if !d.ready.Load() && node.Role == nodedir.Record { // a record node answers calls while it catches up
			return fmt.Errorf("starting: %w", cmp.Or(health(ctx), errors.New("it has just caught up")))
		} else if !d.ready.Load() {
			return errors.New("starting")
		}
		if err := node.AskStore(node.CheckStore); err != nil {
			return err
		}
		return health(ctx)
	}
	d.metrics.MustRegister(handshakeMetrics()...)
	d.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_healthy", Help: "1 if the health check passes."}, func() float64 {
			if check(ctx) != nil {
				return 0
			}
			return 1
		}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(d.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			http.Error(w, output.Safe(err.Error()), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	server := &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxScrapers)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
