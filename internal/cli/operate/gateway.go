package operate

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/role/gateway"
	"baton/internal/storage/nodedir"
)

const gatewayLimitUsage = "the `rate` that all callers share, such as 950Mbit; keep it just under the machine's bandwidth"

// webFlags adds the flags that let a gateway take browsers. set changes the settings that were given.
func webFlags(cmd *cobra.Command) (set func(*nodedir.WebSettings) error) {
	var given nodedir.WebSettings
	flags := cmd.Flags()
	flags.StringVar(&given.Cert, "web-cert", "", "take browsers too, with the certificate chain in this PEM `file`")
	flags.StringVar(&given.Key, "web-key", "", "the PEM `file` with that certificate's key, if the chain's file lacks it")
	flags.StringVar(&given.ACME, "web-acme", "", "take browsers too, with a certificate for this DNS `name` from Let's Encrypt, whose terms you accept")
	flags.StringVar(&given.Directory, "web-acme-directory", "", "the `URL` of another ACME authority's directory")
	flags.StringVar(&given.Proxied, "web-proxied", "", "take browsers from a reverse proxy at this `address`, with no TLS; let only the proxy reach it")
	cmd.MarkFlagsMutuallyExclusive("web-cert", "web-acme")
	return func(web *nodedir.WebSettings) (err error) {
		if flags.Changed("web-proxied") {
			web.Proxied = given.Proxied
		}
		if !slices.ContainsFunc([]string{"web-cert", "web-key", "web-acme", "web-acme-directory"}, flags.Changed) {
			return nil
		}
		given.Key, given.Proxied = cmp.Or(given.Key, given.Cert), web.Proxied
		if *web = given; web.Cert == "" {
			return nil
		} else if web.Cert, err = filepath.Abs(web.Cert); err != nil {
			return err
		} else if web.Key, err = filepath.Abs(web.Key); err != nil {
			return err
		}
		_, err = gateway.ReadCertificate(*web)
		return err
	}
}

func gatewayCommand() *cobra.Command {
	cmd, f := nodeGroup(nodedir.Gateway, "Run a gateway, for users behind a strict proxy or firewall")
	cmd.AddCommand(gatewayInitCommand(f), gatewayRunCommand(f), gatewaySetCommand(f))
	return cmd
}

func gatewayInitCommand(f *folder) *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --dir DIR --network FILE --addr NAME:443 --limit RATE", Short: "Make a gateway's folder and key, and print its card", Args: cobra.NoArgs,
	}
	node := &nodedir.Node{Role: nodedir.Gateway}
	file := cmd.Flags().String("network", "", "the network's public `file`")
	addr := cmd.Flags().String("addr", "", "the `address` at which users call it; most proxies allow only a DNS name and port 443")
	cmd.Flags().StringVar(&node.Listen, "listen", "", "the `address` to listen on, if not the port of --addr")
	cmd.Flags().Var((*units.Rate)(&node.GatewayLimit), "limit", gatewayLimitUsage)
	setWeb := webFlags(cmd)
	require(errors.Join(cmd.MarkFlagRequired("network"), cmd.MarkFlagRequired("addr"), cmd.MarkFlagRequired("limit")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if node.Network, err = authority.ReadNetwork(*file); err != nil {
			return err
		} else if err := cmp.Or(network.CheckGatewayAddr(*addr), node.Network.CheckAddr(*addr)); err != nil {
			return err
		}
		node.Dir, node.Key, node.Listen = f.dir, identity.NewKey(), cmp.Or(node.Listen, listenFor(*addr))
		if err := setWeb(&node.Web); err != nil {
			return err
		} else if err := nodedir.Init(node); err != nil {
			return err
		}
		output.For(cmd).Notef("Start the gateway, and give this card to the network's operator, for `baton network gateways --add`:")
		return reportCard(cmd, node, *addr)
	}
	return cmd
}

func gatewaySetCommand(f *folder) *cobra.Command {
	cmd := &cobra.Command{Use: "set --dir DIR [--limit RATE] [--listen ADDRESS] [--web-...]", Short: "Change a gateway's settings", Args: cobra.NoArgs}
	var limit int64
	listen := cmd.Flags().String("listen", "", "the `address` to listen on")
	cmd.Flags().Var((*units.Rate)(&limit), "limit", gatewayLimitUsage)
	setWeb := webFlags(cmd)
	cmd.MarkFlagsOneRequired("limit", "listen", "web-cert", "web-acme", "web-proxied")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("limit") && limit == 0 {
			return fault.Usage.Errorf("a gateway needs a limit, since it shares that rate among its callers")
		}
		node, err := f.edit(cmd.Context(), func(node *nodedir.Node) error {
			node.GatewayLimit, node.Listen = cmp.Or(limit, node.GatewayLimit), cmp.Or(*listen, node.Listen)
			return setWeb(&node.Web)
		})
		if err != nil {
			return err
		}
		return output.For(cmd).Result("gateway", struct {
			ID     identity.ID         `json:"id"`
			Listen string              `json:"listen"`
			Limit  int64               `json:"limit"`
			Web    nodedir.WebSettings `json:"web,omitzero"`
		}{node.Key.ID(), node.Listen, node.GatewayLimit, node.Web}, "Saved. The gateway reads its settings when it starts.")
	}
	return cmd
}

func gatewayRunCommand(f *folder) *cobra.Command {
	cmd := &cobra.Command{Use: "run --dir DIR", Short: "Run a gateway in the foreground", Args: cobra.NoArgs}
	d := newDaemon(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := f.open()
		if err != nil {
			return err
		}
		defer node.Close()
		var trouble atomic.Pointer[error] // set before the daemon is ready
		return d.run(cmd, node, func(ctx context.Context) error {
			return gateway.Run(ctx, gateway.Config{Node: node, Log: d.log, Metrics: d.metrics, Health: func(err error) {
				trouble.Store(&err)
				d.markReady()
			}})
		}, func(context.Context) error { return *trouble.Load() })
	}
	return cmd
}
