package main

import (
	"os"

	"github.com/spf13/cobra"

	"baton/internal/cli"
	"baton/internal/cli/program"
	"baton/internal/connect/door"
	"baton/internal/connect/transport"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: "as-browser COMMAND...", Short: "Run a command of baton on a browser's network: WebSockets to gateways, and nothing else", DisableFlagParsing: true,
		Run: func(_ *cobra.Command, args []string) {
			transport.Sockets, os.Args = new(door.Network), append(os.Args[:1], args...)
			os.Exit(program.Run(cli.Root()))
		},
	})
}
