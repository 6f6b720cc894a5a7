package source

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/listing"
	"baton/internal/system/disk"
)

// exclusions parses the patterns for the source at top. One that starts with a
// path to the source, as a shell completes it, also stands for the rest of itself,
// after inPackage.
func exclusions(texts []string, top, inPackage string) (patterns []listing.Pattern, err error) {
	for _, text := range texts {
		pattern, err := parse(text)
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
		for _, rest := range inside(top, text) {
			if inner, err := parse(inPackage + asStored(top, rest)); err == nil {
				patterns = append(patterns, inner)
			}
		}
		if stored := asStored(top, text); stored != text && inPackage == "./" {
			inner, _ := parse(inPackage + stored)
			patterns = append(patterns, inner)
		}
	}
	return patterns, nil
}

// parse returns a pattern for paths whose accents are composed, since a keyboard can't tell the ways apart.
func parse(text string) (listing.Pattern, error) {
	pattern, err := listing.ParsePattern(norm.NFC.String(text))
	if strings.HasPrefix(text, "./") {
		pattern = pattern.Inner()
	}
	return pattern, err
}

func matchesAny(patterns []listing.Pattern, path string) bool {
	path = norm.NFC.String(path)
	return slices.ContainsFunc(patterns, func(p listing.Pattern) bool { return p.Matches(path) })
}

// asStored returns a path below folder in the case that its names have there, as far as it
// leads somewhere. They differ only on a file system that ignores case.
func asStored(folder, path string) string {
	steps := strings.Split(path, "/")
	for i, step := range steps {
		if _, err := os.Lstat(filepath.Join(folder, step)); err != nil {
			break
		}
		entries, _ := os.ReadDir(folder) // the scan reports an error
		if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == step }) {
			if at := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return strings.EqualFold(e.Name(), step) }); at >= 0 {
				steps[i] = listing.Literal(entries[at].Name())
			}
		}
		folder = filepath.Join(folder, step)
	}
	return strings.Join(steps, "/")
}

// paths returns the patterns that are paths on this computer: the full ones, and those with the relative ones.
// One that names something from the package's top means only that.
func (w walker) paths(texts []string) (full, all []listing.Pattern) {
	for _, text := range texts {
		isFull := filepath.IsAbs(text)
		inPackage := slices.ContainsFunc(w.parts, func(p part) bool {
			inner, within := text, true
			if w.gathered() {
				inner, within = strings.CutPrefix(text+"/", "/"+p.name+"/")
			}
			_, err := os.Lstat(filepath.Join(p.path, inner))
			return within && err == nil
		})
		if inPackage && (isFull || !w.gathered() && filepath.IsLocal(text)) || !strings.Contains(filepath.ToSlash(text), "/") {
			continue
		}
		typed, _ := filepath.Abs(text)
		for _, path := range []string{filepath.ToSlash(typed), resolveStart(text)} {
			if pattern, err := parse(path); err == nil {
				if all = append(all, pattern); isFull {
					full = append(full, pattern)
				}
			}
		}
	}
	return full, all
}

// picks reports whether a pattern picks a full path, which may be "", or a folder above it.
func picks(patterns []listing.Pattern, path string) bool {
	for ; len(patterns) > 0 && path != filepath.Dir(path); path = filepath.Dir(path) {
		if matchesAny(patterns, filepath.ToSlash(path)) {
			return true
		}
	}
	return false
}

// fromHere returns, as full paths, the patterns for a path that begins with a wildcard.
func fromHere(texts []string) (full []string) {
	for _, text := range texts {
		if path, err := filepath.Abs(text); err == nil && strings.IndexAny(text, "*?[") == 0 && strings.Contains(filepath.ToSlash(text), "/") {
			full = append(full, filepath.ToSlash(path))
		}
	}
	return full
}

// resolveStart returns a pattern as a full path with slashes, and with no links in its plain beginning.
func resolveStart(text string) string {
	text, _ = filepath.Abs(text)
	for folder := filepath.Dir(text); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if resolved, err := filepath.EvalSymlinks(folder); err == nil {
			return filepath.ToSlash(resolved + text[len(folder):])
		}
	}
	return filepath.ToSlash(text)
}

// inside returns the patterns that text, as a path, stands for below top. One that begins with a wildcard is left to [fromHere].
func inside(top, text string) (rests []string) {
	if rest := below(top, filepath.ToSlash(text)); rest != "" {
		rests = append(rests, rest)
	}
	if strings.IndexAny(text, "*?[") <= 0 || !strings.Contains(filepath.ToSlash(text), "/") {
		return rests
	}
	full, _ := filepath.Abs(text)
	typed, _ := filepath.Abs(top)
	target, _ := disk.RealPath(top) // the scan reports an error
	for _, pattern := range []string{filepath.ToSlash(full), resolveStart(text)} {
		for _, path := range []string{filepath.ToSlash(typed), resolveStart(top), filepath.ToSlash(target)} {
			rests = append(rests, remainders(strings.Split(pattern, "/"), strings.Split(path, "/"))...)
		}
	}
	slices.Sort(rests)
	return slices.Compact(rests)
}

// remainders returns what is left of a pattern's steps, for each way in which its start matches all the names.
func remainders(steps, names []string) []string {
	switch {
	case len(steps) == 0:
		return nil
	case len(names) == 0:
		return []string{strings.Join(steps, "/")}
	case steps[0] == "**":
		return append(remainders(steps[1:], names), remainders(steps, names[1:])...)
	case steps[0] == names[0] || stepMatches(steps[0], names[0]):
		return remainders(steps[1:], names[1:])
	}
	return nil
}

func stepMatches(step, name string) bool {
	pattern, err := parse(step)
	return err == nil && pattern.Matches(norm.NFC.String(name))
}

// throughParent returns the patterns that reach one of several paths, which arrives
// as name, from the folder that holds it. They pick nothing in the other paths.
func throughParent(texts []string, part, name string) (patterns []listing.Pattern) {
	for _, text := range texts {
		for _, fromParent := range inside(filepath.Dir(part), text) {
			if first, rest, _ := strings.Cut(fromParent, "/"); stepMatches(first, name) {
				if inner, err := parse("./" + listing.Literal(name) + "/" + rest); err == nil {
					patterns = append(patterns, inner)
				}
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
