package sender

// A new version leaves out what the version that it replaces left out. The patterns are kept beside the delivery's
// listing, and so are in a backup.

import (
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/source"
	"baton/internal/home/memo"
)

const excludedFile = "excluded.1"

// excluded are the patterns of a send, and the name of the package in which they were read. They need not be UTF-8.
type excluded struct {
	Package  []byte
	Patterns [][]byte
}

// inheritPatterns gives a send that has no patterns those of the version that it replaces. It warns of the ones
// that a send with patterns of its own drops.
func (e Editor) inheritPatterns(o *Options) error {
	if !o.unstated.Exclude && len(o.Exclude) == 0 {
		return nil
	}
	then, kept := readNote[excluded](e.Home, memo.Kind, o.Replaces.String(), excludedFile)
	if !o.unstated.Exclude {
		if dropped := slices.DeleteFunc(stringsOf(then.Patterns), func(p string) bool { return slices.Contains(o.Exclude, p) }); len(dropped) > 0 {
			e.Progress.Warn("your --exclude takes the place of the earlier version's " + quoted(dropped))
		}
		return nil
	}
	choice, err := e.choiceOf(o)
	switch {
	case err != nil:
		return err
	case choice != digest.Hash{} && !then.explains(choice):
		return fault.WithHint(fault.Usage.Errorf("delivery %s was sent with --exclude, and this home has not kept the patterns", o.Replaces.Short()),
			"give them again with --exclude, or add --no-exclude to send every file")
	case kept:
		o.Exclude = then.in(filepath.Base(o.Path))
		e.Progress.Warn("leaving out " + quoted(o.Exclude) + ", as the earlier version did; --no-exclude sends every file")
	case choice == digest.Hash{}:
		e.Progress.Warn("this home can't know whether delivery " + o.Replaces.Short() + " was sent with --exclude, so the new version leaves nothing out")
	}
	return nil
}

// choiceOf returns the [Options.choice] of the delivery that o replaces, or zero if no journal has it.
func (e Editor) choiceOf(o *Options) (digest.Hash, error) {
	all, err := (&Options{Home: e.Home}).readIndex()
	for _, a := range all.attempts {
		if a.id() == o.Replaces {
			return a.Choice, nil
		}
	}
	return digest.Hash{}, err
}

// explains reports whether a send with these patterns can have that [Options.choice].
func (x excluded) explains(choice digest.Hash) bool {
	return slices.ContainsFunc([]source.SymlinkPolicy{source.RefuseSymlinks, source.FollowSymlinks, source.KeepSymlinks}, func(policy source.SymlinkPolicy) bool {
		return (&Options{Symlinks: policy, Exclude: stringsOf(x.Patterns)}).choice() == choice
	})
}

// in returns the patterns for a package of that name. If the name is new, a pattern that starts at the earlier
// package's top is given for each place that this may have now: the new top, a folder below it, or one above it.
func (x excluded) in(name string) (patterns []string) {
	earlier := string(x.Package)
	for _, text := range stringsOf(x.Patterns) {
		slashed, _ := listing.WithSlashes(text) // the earlier send has accepted it
		p, err := listing.ParsePattern(slashed)
		if err != nil || name == earlier {
			patterns = append(patterns, text)
			continue
		}
		inner := p.In(earlier).String()
		if strings.HasPrefix(p.String(), "**/") {
			patterns = append(patterns, text)
		} else {
			patterns = append(patterns, "./"+inner, "**/"+earlier+"/"+inner)
		}
		if _, below, found := strings.Cut("/"+inner, "/"+name+"/"); found {
			patterns = append(patterns, "./"+below)
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

func quoted(patterns []string) string {
	return `"` + printable.Text(strings.Join(patterns, `", "`)) + `"`
}
