package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"

	"baton/internal/cli/program"
	"baton/internal/core/network"
	"baton/internal/files/letter"
)

const ctrlC, ctrlD = "\x03", "\x04"

// pastePause is longer than the gaps between the lines of a paste, on a terminal that types it.
const pastePause = 300 * time.Millisecond

// askForLink reads a link, or a message with one, from a terminal. It uses raw mode, since a terminal's line buffer
// holds only 4,095 bytes, and its echo would show the secret.
func askForLink(ctx context.Context, terminal *os.File, prompt io.Writer) ([]byte, error) {
	before, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return nil, err
	}
	fmt.Fprint(prompt, "Paste the link, and press Enter. It is not shown: ")
	defer fmt.Fprintln(prompt)
	defer func() { _ = term.Restore(int(terminal.Fd()), before) }()
	var pasted []byte
	done := make(chan error, 1)
	go func() { // a read of the terminal can't be ended, but the process ends with ctx
		var err error
		pasted, err = readPaste(terminal, func() bool {
			if !hasKeys(terminal) {
				time.Sleep(pastePause)
			}
			return hasKeys(terminal)
		})
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		return pasted, err
	}
}

// readPaste reads until an Enter that arrives by itself, or that ends a text with a whole link, and after which the
// paste does not go on. Other line ends are part of the pasted text.
func readPaste(terminal io.Reader, goesOn func() bool) (pasted []byte, _ error) {
	for buffer := make([]byte, 64<<10); len(pasted) < letter.MaxBytes; {
		n, err := terminal.Read(buffer)
		keys := buffer[:n]
		pasted = append(pasted, bytes.ReplaceAll(keys, []byte("\r"), []byte("\n"))...)
		typed := bytes.TrimRight(keys, "\r\n")
		switch {
		case bytes.Contains(keys, []byte(ctrlC)):
			return nil, program.ErrInterrupted
		case err != nil:
			return nil, err
		case bytes.Contains(keys, []byte(ctrlD)):
			return pasted, nil
		case len(typed) == 0, len(typed) < n && network.HasWholeLink(string(pasted)):
			if !goesOn() {
				return pasted, nil
			}
		}
	}
	return pasted, nil
}
