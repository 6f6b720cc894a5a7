package operate

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/identity"
	"baton/internal/role/relay"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
)

// sinceBackup says what a node's backup lacks, and the network can't give back.
var sinceBackup = map[nodedir.Role]string{
	nodedir.Relay:  "the backup has the settings, the store's place, the list of signed lots and the count of traffic of its day. If the whole folder was lost, so are a drain and the traffic since",
	nodedir.Record: "a draft that this node approved after the backup must be approved again. If its address has changed since, give that with `baton record set --addr`",
}

func restoreCommand(f *folder) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use: "restore --dir DIR [--from FILE]", Short: "Declare the node's data gone, so that it starts empty", Args: cobra.NoArgs,
		Long: `Declare that the node's data is gone for good, so that it starts empty and
catches up. DIR/identity must be in place, or come --from a backup. No data is
deleted. If the data's disk is only not mounted, mount it instead. A damaged
marker is written again. A relay gives up the lots that its store lacks, so
that a drain no longer waits for them. A list of signed lots that can't be read
is made again from the store.`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			mayBeElsewhere := false
			if from != "" {
				if mayBeElsewhere, err = unpackNode(cmd, f, from); err != nil {
					return err
				}
			}
			node, err := f.inspect()
			if err != nil {
				return err
			}
			var restored bool
			var text string
			if mayBeElsewhere && errors.Is(node.CheckStore(), nodedir.ErrNoStore) {
				text = fmt.Sprintf("The key and the settings are back, but the store in %s has no marker. Mount its disk, or name it with `set --store` if it was moved since the backup; if its data is gone too, run `restore` again without --from.", node.StoreDir)
				if f.role == nodedir.Relay {
					text += " If only its folder lots had a disk of its own, put that back first, and then do the same."
				}
			} else if restored, text, err = restoreStore(node, from == ""); err != nil {
				return err
			}
			if f.role == nodedir.Relay && node.CheckStore() == nil {
				text += whyStillRefused(node, from != "")
			}
			return output.For(cmd).Result("restore", struct {
				ID       identity.ID `json:"id"`
				Restored bool        `json:"restored"`
			}{node.Key.ID(), restored}, text)
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "first put back the backup in this `file`")
	return cmd
}

// unpackNode puts a node's backup back, and reports whether its store may be on a disk that is not mounted yet.
func unpackNode(cmd *cobra.Command, f *folder, backup string) (mayBeElsewhere bool, _ error) {
	if err := nodedir.ActAsOwner(f.dir); err != nil {
		return false, err
	}
	stale := nodedir.HasLostSettings(f.dir) // the backup's settings may name a place from which the store has moved
	_, lost := nodedir.Inspect(f.dir)
	apart, err := unpack(backup, f.dir, nodeFiles, output.For(cmd).Warn)
	if err != nil {
		return false, err
	}
	output.For(cmd).Warn(sinceBackup[f.role])
	node, err := f.inspect()
	if err != nil {
		return false, err
	}
	apartNow := node.StoreLiesApart()
	if f.role == nodedir.Relay && lost != nil && apart && !apartNow && node.CheckStore() == nil {
		// This is the folder beneath the mount point. The backup's list of lots is too old to show what the folder
		// lacks.
		err = node.Unmark()
	}
	return apart || stale || apartNow, err
}

// restoreStore writes the store's marker again if needed. A relay then gives up its missing lots. It does the same
// for a sound store if the operator has declared the lots gone. If the marker is only damaged, no lot is given up,
// since that damage says nothing about the lots.
func restoreStore(node *nodedir.Node, declared bool) (restored bool, text string, err error) {
	before := node.CheckStore()
	if restored, err = node.Restore(); err != nil {
		return false, "", err
	}
	var givenUp lotstore.GivenUp
	if node.Role == nodedir.Relay && (errors.Is(before, nodedir.ErrNoStore) || before == nil && declared) {
		if givenUp, err = relay.GiveUpMissing(node); err != nil {
			return false, "", err
		}
	}
	gaveUp := givenUp != lotstore.GivenUp{}
	switch {
	case restored:
		text = fmt.Sprintf("The store in %s has a new marker. The node keeps what is there, and catches up when it runs.", node.StoreDir)
	case gaveUp:
		text = fmt.Sprintf("The store in %s is in place.", node.StoreDir)
	default:
		text = fmt.Sprintf("The store in %s is in place, and is left as it is.", node.StoreDir)
	}
	if givenUp.Ledger {
		text += " The list of signed lots could not be read, and has been removed. The next start lists the lots that the store has, so the relay no longer answers for any that it lacks."
	}
	if givenUp.Lots > 0 {
		text += fmt.Sprintf(" The relay has given up %s that it had signed for, and that the store lacks.", units.Count(givenUp.Lots, "lot"))
	}
	return restored || gaveUp, text, nil
}

// whyStillRefused says why a relay whose store has its marker would not start, if that is so.
func whyStillRefused(node *nodedir.Node, fromBackup bool) string {
	err := relay.CheckStore(node)
	if err == nil {
		return ""
	}
	text := fmt.Sprintf(" The relay will not start yet, since %v.", err)
	if fromBackup {
		text += " If the right disk is mounted, the backup's lots have ended since: run `restore` again without --from."
	}
	return text
}
