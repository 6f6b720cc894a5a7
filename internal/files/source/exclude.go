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

// throughParent returns the patterns that reach one of several paths, which arrives
// as name, from the folder that holds it. They pick nothing in the other paths.
func throughParent(texts []string, part, name string) (patterns []listing.Pattern) {
	for _, text := range texts {
		first, rest, _ := strings.Cut(below(filepath.Dir(part), filepath.ToSlash(text)), "/")
		if step, err := listing.ParsePattern(first); err == nil && step.Matches(name) {
			if inner, err := listing.ParsePattern("./" + listing.Literal(name) + "/" + rest); err == nil {
				patterns = append(patterns, inner)
			}
		}
	}
	return patterns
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
