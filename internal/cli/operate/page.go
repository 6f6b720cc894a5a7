package operate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"baton/internal/browser/site"
	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/role/authority"
)

func pageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "page (--out DIR | --dir DIR [--address URL])", Short: "Write the page on which browsers receive, or say where it is", Args: cobra.NoArgs,
		Long: `--out writes the receiving page's static files, for any web server with https. They
work for every network. --address names the page that senders get with --browser.
Whoever serves a page can read the deliveries that are opened on it, and sign for them.`,
	}
	out := cmd.Flags().String("out", "", "write the page's files into this `folder`")
	dir := cmd.Flags().String("dir", "", "the `folder` of the root key")
	address := cmd.Flags().String("address", "", "sign this `URL` as that of the network's page; \"\" takes it out")
	cmd.MarkFlagsOneRequired("out", "dir")
	cmd.MarkFlagsMutuallyExclusive("out", "dir")
	cmd.MarkFlagsMutuallyExclusive("out", "address")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("out") {
			return writePage(cmd, *out)
		} else if !cmd.Flags().Changed("address") {
			address = nil
		}
		return namePage(cmd, *dir, address)
	}
	return cmd
}

func writePage(cmd *cobra.Command, dir string) error {
	if dir == "" {
		return fault.Usage.Errorf("--out needs a folder")
	}
	files, err := site.Build(cmd.Context())
	if err == nil {
		err = files.Write(dir)
	}
	if err != nil {
		return err
	}
	path := output.NewPath(dir)
	return output.For(cmd).Result("page", struct {
		Out   output.Path `json:"out"`
		Files int         `json:"files"`
	}{path, len(files)}, fmt.Sprintf("Wrote %d files to %s. Serve them by https, under a name that has nothing else on it.", len(files), path.Shown()))
}

// namePage signs the page's address unless that is nil, and shows it.
func namePage(cmd *cobra.Command, dir string, address *string) (err error) {
	if address != nil && *address != "" {
		if *address, err = network.ParsePage(*address); err != nil {
			return err
		}
	}
	operator, err := openToList(cmd.Context(), dir, address != nil)
	if err != nil {
		return err
	}
	n := operator.Network
	if address != nil {
		if err := signWeb(operator, n.Gateways(), n.WebGateways(), *address); err != nil {
			return err
		}
		spreadLists(cmd, operator)
	}
	if len(n.WebGateways()) == 0 {
		output.For(cmd).Warn("no gateway takes browsers yet: see `baton network gateways --help`")
	}
	text := "The network has no page."
	if n.Page() != "" {
		text = "The network's page is " + n.Page()
	}
	return output.For(cmd).Result("page", struct {
		Page string `json:"page"`
	}{n.Page()}, text)
}

// signWeb signs the list for browsers, unless the page would be on the host of a gateway of either list.
func signWeb(operator *authority.Authority, gateways, web []network.Gateway, page string) error {
	if err := cmp.Or(network.CheckPageHost(page, slices.Concat(gateways, web)...), operator.Network.CheckGateways(gateways)); err != nil {
		return err
	}
	return operator.SetWeb(web, page)
}
