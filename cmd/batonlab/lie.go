package main

import (
	"context"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/lies/liar"
	"baton/internal/storage/nodedir"
	"baton/internal/system/progress"
)

func init() {
	cmd := &cobra.Command{Use: "lie", Short: "Be a node or a user of a dev cluster that breaks the protocol"}
	cmd.AddCommand(lieNodeCommand(), lieSendCommand(), lieForgeCommand(), lieSquatCommand(), lieNagCommand(), lieOfferCommand(),
		lieBloatCommand(), lieOverstateCommand(), lieGrabCommand())
	root.AddCommand(cmd)
}

func lieNodeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "node LIE --dir DIR", Short: "Run a node in the foreground, in place of its own command", Args: cobra.ExactArgs(1),
		Long: "A relay's lies: " + strings.Join(liar.Lies(nodedir.Relay), ", ") +
			".\nA record node's: " + strings.Join(liar.Lies(nodedir.Record), ", ") + ".",
		RunE: func(cmd *cobra.Command, args []string) error { return liar.Run(cmd.Context(), dir, args[0]) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's `DIR` in a dev cluster")
	_ = cmd.MarkFlagRequired("dir") // it exists
	return cmd
}

// cheater returns the user in $BATON_HOME, and the ids of those named in who.
func cheater(who string) (*home.Home, []identity.ID, error) {
	dir, err := home.DefaultDir()
	if err != nil {
		return nil, nil, err
	}
	h, err := home.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	ids, err := h.People([]string{who})
	return h, ids, err
}

func lieSendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "send CHEAT FILE WHO", Short: "Hand off a small file, and cheat its recipients", Args: cobra.ExactArgs(3),
		Long: "The cheats: " + strings.Join(liar.Cheats(), ", ") + ".",
		RunE: func(cmd *cobra.Command, args []string) error {
			h, to, err := cheater(args[2])
			if err != nil {
				return err
			}
			id, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, tracker *progress.Tracker) (delivery.ID, error) {
				return liar.Send(ctx, h, args[0], args[1], to, tracker)
			})
			if err != nil {
				return err
			}
			return printDelivery(cmd, "handoff", id)
		},
	}
	program.AddTimeoutFlag(cmd)
	return cmd
}

func lieForgeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "forge SENDERS_PROOF VICTIM", Short: "Sign for another recipient, and count the record nodes that take it", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, victims, err := cheater(args[1])
			if err != nil {
				return err
			}
			proof, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			forgeries, err := liar.Forge(cmd.Context(), h, proof, victims[0])
			if err != nil {
				return err
			}
			return output.List(output.For(cmd), "forgery", forgeries, []string{"FORGERY", "ACCEPTED"}, func(f liar.Forgery) []string {
				return []string{f.What, strconv.Itoa(f.Accepted)}
			})
		},
	}
}
