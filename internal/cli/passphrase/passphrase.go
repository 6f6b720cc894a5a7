// Package passphrase gets passphrases from a terminal or from a file. It takes
// none from an argument or a variable, which other processes can read.
package passphrase

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"baton/internal/cli/program"
	"baton/internal/core/fault"
	"baton/internal/system/textfile"
)

// Variable names the file that holds the passphrase, for unattended use.
const Variable = "BATON_PASSPHRASE_FILE"

const (
	maxBytes = 4096
	shortest = 8 // characters in a new passphrase
)

// Ask returns the passphrase that opens what.
func Ask(ctx context.Context, what string) (string, error) {
	return AskOrRead(ctx, what, os.Getenv(Variable), Variable)
}

// AskOrRead is like [Ask], but reads the passphrase from file unless that is "". setting is the flag or variable that
// names the file, for messages.
func AskOrRead(ctx context.Context, what, file, setting string) (string, error) {
	if file != "" {
		return read(file)
	}
	return prompt(ctx, "Passphrase for "+what+": ", setting)
}

// Choose returns a new passphrase for what: the one in file or, if that is "",
// one that the user types twice.
func Choose(ctx context.Context, what, file string) (chosen string, err error) {
	if file != "" {
		chosen, err = read(file)
	} else {
		chosen, err = prompt(ctx, "New passphrase for "+what+": ", Variable)
	}
	switch {
	case err != nil:
		return "", err
	case utf8.RuneCountInString(chosen) < shortest:
		return "", fault.WithHint(fault.Usage.Errorf("a passphrase has at least %d characters", shortest), "five random words make a good one")
	case file != "":
		return chosen, nil
	}
	again, err := prompt(ctx, "The same again: ", Variable)
	if err == nil && again != chosen {
		err = fault.Usage.Errorf("the two passphrases differ, so nothing is changed")
	}
	return chosen, err
}

func read(file string) (string, error) {
	text, err := textfile.Read(file, maxBytes)
	if errors.Is(err, os.ErrNotExist) { // the name may be the passphrase itself
		return "", fault.WithHint(fault.Usage.Errorf("the file with the passphrase does not exist"), "name a file that holds it, not the passphrase itself")
	} else if err != nil {
		return "", err
	}
	line := strings.TrimRight(text, "\r\n")
	if line == "" || strings.ContainsAny(line, "\r\n\uFFFD") {
		return "", fault.Usage.Errorf("%s must hold the passphrase as one line of UTF-8", file)
	}
	return line, nil
}

func prompt(ctx context.Context, question, setting string) (string, error) {
	stdin := int(os.Stdin.Fd())
	before, err := term.MakeRaw(stdin)
	if err != nil {
		return "", fault.WithHint(fault.Usage.Errorf("a passphrase is needed, and there is no terminal to ask on"), "set "+setting+" to a file that holds it")
	}
	defer func() { _ = term.Restore(stdin, before) }()
	type answer struct {
		line string
		err  error
	}
	answered := make(chan answer, 1)
	go func() { // a read of the terminal can't be ended, but the process ends with ctx
		line, err := term.NewTerminal(struct {
			io.Reader
			io.Writer
		}{os.Stdin, os.Stderr}, "").ReadPassword(question)
		answered <- answer{line, err}
	}()
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case got := <-answered:
		if errors.Is(got.err, io.EOF) { // Ctrl-C, which raises no signal on a raw terminal
			return "", program.ErrInterrupted
		}
		return got.line, got.err
	}
}
