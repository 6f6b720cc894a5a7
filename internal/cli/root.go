// Package cli is baton's command line: the root, and the commands of senders
// and recipients.
package cli

import (
	"github.com/spf13/cobra"

	"baton/internal/cli/demo"
	"baton/internal/cli/dev"
	"baton/internal/cli/operate"
	"baton/internal/cli/program"
)

const about = `baton encrypts a huge file or folder and uploads it once to volunteer relays.
The sender can then go offline. Recipients fetch it later, and sign for it.

DELIVERY is a delivery's id, its root, or a unique start of either.
WHO is a contact, an id or a @group. Keys and contacts are kept in $BATON_HOME.
A command that was cut short resumes when it is run again.

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 no such delivery, 4 wrong data
or proof, 5 trouble with local files, 75 try later, 130 interrupted.`

func init() { cobra.EnableCommandSorting = false }

// Root returns the command `baton`, for [program.Run].
func Root() *cobra.Command {
	root := &cobra.Command{Use: "baton", Long: about, Version: version().Version}
	program.AddTimeoutFlag(root)
	addOnFlag(root)
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Getting started", demo.Command(), joinCommand(), idCommand(), keyCommand(), contactCommand(), groupCommand(), uiCommand())
	group("Sending", sendCommand(), autosendCommand(), sentCommand(), healCommand(), addCommand(), irreversible(revokeCommand()), irreversible(expireCommand()), irreversible(widenCommand()), irreversible(cancelCommand()), deputyCommand())
	group("Receiving", inboxCommand(), showCommand(), receiveCommand(), watchCommand(), checkCommand(), requestCommand(), requestsCommand())
	group("The record", statusCommand(), logCommand(), custodyCommand(), reportCommand(), proofCommand(), verifyCommand())
	group("Running a network", append(operate.Commands(), dev.Command())...)
	root.AddCommand(versionCommand())
	return root
}
