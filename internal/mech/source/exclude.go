package source

import (
	"os"
	"path/filepath"
	"strings"

	"baton/internal/core/listing"
)

// exclusions parses the patterns for the source at top. One that starts with a
// path to the source, as a shell completes it, also stands for the rest of itself,
// after inPackage.
func exclusions(texts []string, top, inPackage string) (patterns []listing.Pattern, err error) {
	for _, text := range texts {
		pattern, err := listing.ParsePattern(text)
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
		rest := below(top, filepath.ToSlash(text))
		if inner, err := listing.ParsePattern(inPackage + rest); err == nil && rest != "" {
			patterns = append(patterns, inner)
		}
	}
	return patterns, nil
}

// below returns what follows the longest start of path that leads to top, or "".
func below(top, path string) string {
	source, err := os.Stat(top)
	for end := strings.LastIndex(path, "/"); err == nil && end > 0; end = strings.LastIndex(path[:end], "/") {
		if start, err := os.Stat(path[:end]); err == nil && os.SameFile(start, source) {
			return path[end+1:]
		}
	}
	return ""
}
