package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/passphrase"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/home"
	"baton/internal/system/disk"
)

type keyState struct {
	ID        baton.ID `json:"id"`
	Protected bool     `json:"protected"`
	*output.Path
}

func keyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "key",
		Short: "Back up your key, restore it, or protect it with a passphrase",
		Long: `Back up your key, restore it, or protect it with a passphrase. A passphrase is
asked for on the terminal, or read from the file that $` + passphrase.Variable + ` names.`,
	}
	cmd.AddCommand(backupCommand(),
		&cobra.Command{Use: "restore FILE", Short: "Become again the user that a backup holds", Args: cobra.ExactArgs(1), RunE: restoreKey},
		protectCommand(),
		&cobra.Command{Use: "unprotect", Short: "Store the key with no passphrase", Args: cobra.NoArgs, RunE: unprotectKey},
	)
	return cmd
}

func backupCommand() *cobra.Command {
	var out string
	var overwrite bool
	cmd := &cobra.Command{
		Use:     "backup --out FILE",
		Short:   "Write your key, contacts and file lists to one encrypted file",
		Long:    "Write your key, contacts and file lists to one file, encrypted with the key's passphrase.\nIf the key has none, you choose one for the backup.",
		Args:    cobra.NoArgs,
		PreRunE: refuseEmpty("out"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// An existing file may be the only backup of another key, so not even a backup is replaced without
			// --overwrite.
			if err := disk.CheckPlace(out, "empty file", overwrite, func() bool { return false }); err != nil {
				return err
			}
			h, secret, err := unlockHome(cmd)
			if err != nil {
				return err
			}
			state := keyState{baton.ID(h.ID()), secret != "", new(output.NewPath(out))}
			if secret == "" {
				if secret, err = passphrase.Choose(cmd.Context(), "the backup", os.Getenv(passphrase.Variable)); err != nil {
					return err
				}
			}
			var backup bytes.Buffer
			if err := h.Backup(&backup, secret); err != nil {
				return err
			}
			if err := disk.WriteFile(out, backup.Bytes(), 0o600); err != nil {
				return fault.Local.Wrap(err)
			}
			return output.For(cmd).Result("key", state, "Wrote "+state.Shown()+". Keep it, and its passphrase, away from this machine.")
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace the file if it exists")
	must(cmd.MarkFlagRequired("out"))
	return cmd
}

func restoreKey(cmd *cobra.Command, args []string) error {
	if identity.IsSecret(args[0]) {
		return fault.Usage.Errorf("that is a secret key; name the file that `baton key backup` wrote")
	}
	dir, err := home.Locate(cmd.Context())
	if err != nil {
		return err
	}
	backup, err := os.Open(args[0])
	if err != nil {
		return fault.Local.Wrap(err)
	}
	defer backup.Close()
	secret, err := passphrase.Ask(cmd.Context(), "the backup")
	if err != nil {
		return err
	}
	h, err := home.Restore(dir, backup, secret)
	if err != nil {
		return fmt.Errorf("restore %s: %w", printable.Text(args[0]), err)
	}
	return output.For(cmd).Result("key", keyState{ID: baton.ID(h.ID()), Protected: h.Key == nil}, fmt.Sprintf("Restored %s into %s.", h.ID(), dir))
}

func protectCommand() *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:   "protect",
		Short: "Set or change the key's passphrase",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, old, err := unlockHome(cmd)
			if err != nil {
				return err
			}
			if old == "" {
				file = cmp.Or(file, os.Getenv(passphrase.Variable))
			}
			secret, err := passphrase.Choose(cmd.Context(), "your key", file)
			if err != nil && old != "" && file == "" {
				return fault.WithHint(err, "type the new passphrase on a terminal, or give --new-passphrase-file")
			} else if err != nil {
				return err
			}
			if err := h.Protect(secret); err != nil {
				return err
			}
			return output.For(cmd).Result("key", keyState{ID: baton.ID(h.ID()), Protected: true}, "Your key is protected. Nobody can recover it if you forget the passphrase.")
		},
	}
	cmd.Flags().StringVar(&file, "new-passphrase-file", "", "read the new passphrase from `FILE`")
	return cmd
}

func unprotectKey(cmd *cobra.Command, _ []string) error {
	h, _, err := unlockHome(cmd)
	if err != nil {
		return err
	}
	if err := h.Protect(""); err != nil {
		return err
	}
	return output.For(cmd).Result("key", keyState{ID: baton.ID(h.ID())}, "Your key has no passphrase.")
}
