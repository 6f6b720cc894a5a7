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
	patterns := then.in(filepath.Base(o.Path))
	if !o.unstated.Exclude {
		if dropped := slices.DeleteFunc(patterns, func(p string) bool { return slices.Contains(o.Exclude, p) }); len(dropped) > 0 {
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
		o.Exclude = patterns
		e.Progress.Warn("leaving out " + quoted(patterns) + ", as the earlier version did; --no-exclude sends every file")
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

// in returns the patterns for a package that may have another name now. A pattern may begin with the name.
func (x excluded) in(name string) []string {
	patterns := stringsOf(x.Patterns)
	for i, text := range patterns {
		slashed, _ := listing.WithSlashes(text) // the earlier send has accepted it
		if p, err := listing.ParsePattern(slashed); err == nil && name != string(x.Package) {
			if inner := p.In(string(x.Package)).String(); inner != p.String() {
				patterns[i] = "./" + inner
			}
		}
	}
	return patterns
}

func quoted(patterns []string) string {
	return `"` + printable.Text(strings.Join(patterns, `", "`)) + `"`
}
