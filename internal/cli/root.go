// Package cli is baton's command line.
package cli

import "github.com/spf13/cobra"

// Root returns the command `baton`.
func Root() *cobra.Command {
	return &cobra.Command{Use: "baton", Short: "Hand a huge file to relays and go offline"}
}
