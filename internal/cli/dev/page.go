package dev

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton/internal/browser/site"
	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/role/gateway"
	"baton/internal/storage/nodedir"
)

// NoPageVariable makes `baton dev up` leave out the receiving page if it is set. That saves a process,
// for a caller that starts many networks.
const NoPageVariable = "BATON_DEV_NO_PAGE"

const (
	// pageName names the folder of the process that serves the page and is the browsers' gateway.
	pageName = "page"
	// pagePorts are the page's, the gateway's own, and that of its WebSockets.
	pagePorts = 3
)

// createPage names the page and its gateway in the network's file. That gateway takes only browsers, so it changes
// nothing for the program's users.
func (c *Cluster) createPage(options Options, operator *authority.Authority, ports *portPool) error {
	key, dir := identity.NewKey(), filepath.Join(options.Dir, pageName)
	page, own, web := ports.take(), ports.take(), ports.take()
	c.Page, c.PageServer = "http://"+page+"/", &Node{
		Name: pageName, Role: nodedir.Gateway, ID: key.ID(), Dir: dir, Addr: page,
		Command: []string{options.Binary, "dev", pageName, "--dir", dir, page},
	}
	if err := operator.SetWeb([]network.Gateway{{ID: key.ID(), Addr: "ws://" + web, Region: regions[0], Volunteer: volunteerOf(0)}}, c.Page); err != nil {
		return err
	}
	return nodedir.Init(&nodedir.Node{
		Role: nodedir.Gateway, Dir: dir, Key: key, Network: operator.Network, Listen: own, GatewayLimit: gatewayLimit, Web: nodedir.WebSettings{Proxied: web},
	})
}

// processes returns the nodes, and the page's server if there is one.
func (c *Cluster) processes() (all []*Node) {
	for i := range c.Nodes {
		all = append(all, &c.Nodes[i])
	}
	if c.PageServer != nil {
		all = append(all, c.PageServer)
	}
	return all
}

func pageCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: pageName + " --dir DIR ADDRESS", Short: "Serve a cluster's receiving page, and be its browsers' gateway", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := nodedir.Open(*dir)
			if err != nil {
				return err
			}
			defer node.Close()
			listener, err := transport.Listen(cmd.Context(), args[0]) // before the gateway, whose answer means ready
			if err != nil {
				return err
			}
			group, ctx := errgroup.WithContext(cmd.Context())
			group.Go(func() error { return node.KeepLock(ctx) })
			group.Go(func() error { return servePage(ctx, listener) })
			group.Go(func() error {
				return gateway.Run(ctx, gateway.Config{
					Node: node, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)), Metrics: prometheus.NewRegistry(), Health: func(error) {},
				})
			})
			if err := group.Wait(); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
}

// servePage builds the page for its first visitor, since that takes seconds and most clusters get none.
func servePage(ctx context.Context, listener net.Listener) error {
	build := sync.OnceValues(func() (site.Files, error) { return site.Build(ctx) })
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if files, err := build(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			files.ServeHTTP(w, r)
		}
	})}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
