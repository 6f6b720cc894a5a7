// Package output writes a command's results to standard output, as text or as
// JSON lines, and everything else to standard error.
package output

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"baton/internal/core/printable"
)

const jsonFlag, progressFlag = "json", "progress-json"

// AddFlag gives root and all its commands the flags --json and --progress-json.
func AddFlag(root *cobra.Command) {
	root.PersistentFlags().Bool(jsonFlag, false, "write one JSON object a line; the last line is the result")
	root.PersistentFlags().Bool(progressFlag, false, "like --json, with further lines of the types started, progress and error")
}

// A Printer writes for one command.
type Printer struct {
	Out, Err io.Writer
	JSON     bool
	Progress bool // see lines.go
}

// For returns cmd's printer.
func For(cmd *cobra.Command) Printer {
	isSet := func(name string) bool { return cmd.Flag(name) != nil && cmd.Flag(name).Value.String() == "true" }
	return Printer{Out: cmd.OutOrStdout(), Err: cmd.ErrOrStderr(), JSON: isSet(jsonFlag) || isSet(progressFlag), Progress: isSet(progressFlag)}
}

// Result writes text and a newline or, with --json, the struct value as one
// line whose field "type" is kind.
func (p Printer) Result(kind string, value any, text string) error {
	if p.JSON {
		return p.writeJSON(kind, value)
	}
	_, err := fmt.Fprintln(p.Out, Safe(strings.TrimSuffix(text, "\n")))
	return err
}

// List writes a table of items under header or, with --json, a line for each.
// An empty list writes nothing.
func List[T any](p Printer, kind string, items []T, header []string, cells func(T) []string) error {
	if !p.JSON && len(items) > 0 {
		return p.Result(kind, nil, Table(items, header, cells))
	}
	for _, item := range items {
		if err := p.writeJSON(kind, item); err != nil {
			return err
		}
	}
	return nil
}

// Table lays items out in columns. header may be nil.
func Table[T any](items []T, header []string, cells func(T) []string) string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if header != nil {
		fmt.Fprintln(columns, strings.Join(header, "\t"))
	}
	for _, item := range items {
		fmt.Fprintln(columns, strings.TrimRight(strings.Join(cells(item), "\t"), "\t"))
	}
	_ = columns.Flush() // a Builder never fails
	return text.String()
}

// Unread reports whether err means that the reader of standard output has left.
func Unread(err error) bool {
	failed, is := errors.AsType[*fs.PathError](err)
	return is && failed.Path == os.Stdout.Name() && errors.Is(err, syscall.EPIPE)
}

// Notef prints a note, as opposed to a result, on standard error.
func (p Printer) Notef(format string, args ...any) {
	fmt.Fprintln(p.Err, Safe(fmt.Sprintf(format, args...)))
}

// Warn tells the user of something that does not stop the command.
func (p Printer) Warn(message string) { p.Notef("baton: warning: %s", message) }

func (p Printer) writeJSON(kind string, value any) error {
	line, err := printable.JSONLine(kind, value)
	if err == nil {
		_, err = p.Out.Write(line)
	}
	return err
}
