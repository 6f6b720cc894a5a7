package listing

import (
	"path/filepath"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// WithSlashes converts a pattern that was typed on this system for [ParsePattern]. On Windows a backslash separates
// folders.
func WithSlashes(text string) (string, error) { return withSlashes(text, filepath.Separator) }

func withSlashes(text string, separator rune) (string, error) {
	if separator == '\\' && (strings.Contains(text, `\[`) || strings.Contains(text, `\]`)) {
		return "", fault.WithHint(fault.Usage.Errorf("the pattern \"%s\" has a backslash that may part folders or escape a bracket", printable.Text(text)),
			"write / between folders, and [[] for a bracket")
	}
	return strings.ReplaceAll(text, string(separator), "/"), nil
}
