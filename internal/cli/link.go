package cli

import (
	"errors"
	"io"
	"os"
	"regexp"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"baton"
	"baton/internal/cli/passphrase"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/letter"
	"baton/internal/system/disk"
)

// idLike matches what may be a delivery's id or root, or the start of one. Such an argument is never taken for a
// file's name, so no file can redirect a command from one delivery to another.
var idLike = regexp.MustCompile(`^\s*[[:xdigit:]]*\s*$`)

const linkPassphraseFlag = "link-passphrase-file"

// takingLinks gives cmd the flag that [readLink] needs.
func takingLinks(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(linkPassphraseFlag, "", "the `FILE` that holds the link's passphrase; without it, baton asks if the link has one")
	return cmd
}

// readLink is like [findLink], but also unlocks a link that has a passphrase.
func readLink(cmd *cobra.Command, arg string) (string, error) {
	text, err := findLink(cmd, arg)
	if _, locked := baton.UnlockLink(text, ""); !errors.Is(locked, baton.ErrLinkLocked) {
		return text, err
	}
	secret, err := passphrase.AskOrRead(cmd.Context(), "the link", cmd.Flag(linkPassphraseFlag).Value.String(), "--"+linkPassphraseFlag)
	if err != nil {
		return "", err
	}
	return baton.UnlockLink(text, secret)
}

// findLink returns the text that holds a link: arg itself, the file that arg names, or standard input for "-". It
// returns "" if arg stands for a delivery's id.
func findLink(cmd *cobra.Command, arg string) (string, error) {
	switch {
	case idLike.MatchString(arg):
		return "", nil
	case arg == "-":
		data, err := readInput(cmd)
		return linkIn("on standard input", data, err)
	}
	if info, err := os.Stat(arg); err == nil && !info.IsDir() {
		data, err := disk.ReadAtMost(arg, letter.MaxBytes)
		return linkIn("in "+printable.Text(arg), data, fault.Local.Wrap(err))
	} else if baton.IsLink(arg) {
		return arg, nil
	} else if err := disk.RefuseURL(arg); err != nil {
		return "", err
	}
	// The argument is not repeated, since it may be a link that has lost its beginning.
	return "", fault.WithHint(fault.NotFound.Errorf("no such delivery: that is not an id, a link, or the name of a file that is there"),
		"`baton inbox` lists your deliveries, and a link starts with baton-link-")
}

func readInput(cmd *cobra.Command) ([]byte, error) {
	if file, is := cmd.InOrStdin().(*os.File); is && term.IsTerminal(int(file.Fd())) {
		return askForLink(cmd.Context(), file, cmd.ErrOrStderr())
	}
	data, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), letter.MaxBytes))
	return data, fault.Local.Wrap(err)
}

func linkIn(where string, data []byte, readErr error) (string, error) {
	if readErr != nil {
		return "", readErr
	}
	words := letter.Words(data)
	if !baton.IsLink(words) {
		return "", fault.WithHint(fault.Usage.Errorf("baton finds no link %s", where),
			"a link starts with baton-link-. If you can see one there, as in a PDF, paste it into a plain text file")
	}
	return words, nil
}
