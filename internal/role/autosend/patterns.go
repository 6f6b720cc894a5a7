package autosend

// This file keeps the patterns of earlier commands from being forgotten.

import (
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/files/source"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
)

// noteCommand keeps the run's choice of files in the cover, and beside it the patterns that only earlier runs had.
func (r *run) noteCommand() error {
	c := r.ledger.cover
	c.Path, c.Symlinks = []byte(r.Dir), r.Choice.Symlinks
	c.Exclude, c.Lapsed = bytesOf(r.Choice.Exclude), bytesOf(r.lacking(stringsOf(slices.Concat(c.Lapsed, c.Exclude))))
	return r.ledger.putCover(c)
}

// withhold gives the lapsed patterns to the cards that lie in the folder. Those that come later follow the command.
func (r *run) withhold(names []string) error {
	c := r.ledger.cover
	for _, name := range names {
		n := r.ledger.get(name)
		n.WithheldFrom = disk.OriginOf(filepath.Join(r.Dir, name))
		n.Withheld = bytesOf(r.lacking(stringsOf(slices.Concat(n.Withheld, c.Lapsed))))
		if err := r.ledger.put(n); err != nil {
			return err
		}
	}
	c.Lapsed = nil
	return r.ledger.putCover(c)
}

// lacking returns those of the patterns that the command does not have, once each.
func (r *run) lacking(patterns []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(patterns))), func(p string) bool { return slices.Contains(r.Choice.Exclude, p) })
}

// withheld returns the card's paths that the noted patterns leave out, or those with which its kin have gone from
// this folder, or before it was moved here. A copy in another folder has only that one's command.
func (t *try) withheld(files *source.Source, found traces, kin []version) (inners []string, _ error) {
	if found.barred {
		inners = append(inners, "")
	}
	noted := found.withheld
	for _, k := range kin {
		if (k.local || found.of[k.id].moved) && !k.byHand {
			patterns, _, err := sender.Patterns(t.user.Home, k.id)
			if noted = append(noted, patterns...); err != nil {
				return nil, err
			}
		}
	}
	picked, err := files.PickedBy(noted)
	for _, path := range picked {
		inners = append(inners, strings.TrimPrefix(path, files.Listing().Name+"/"))
	}
	return inners, err
}

// patternsOf returns those of a person's patterns that no consent has overruled, for her next correction to inherit.
func (t *try) patternsOf(kin []version, files *source.Source) (all [][]byte, _ error) {
	for _, k := range kin {
		if !k.byHand {
			continue
		}
		patterns, _, err := sender.Patterns(t.user.Home, k.id)
		if err != nil {
			return nil, err
		}
		for _, pattern := range patterns {
			if picked, err := files.PickedBy([]string{pattern}); err != nil {
				return nil, err
			} else if len(picked) == 0 {
				all = append(all, []byte(pattern))
			}
		}
	}
	return all, nil
}

// Patterns are stored as bytes, since they need not be UTF-8.
func bytesOf(patterns []string) (all [][]byte) {
	for _, pattern := range patterns {
		all = append(all, []byte(pattern))
	}
	return all
}

func stringsOf(patterns [][]byte) (all []string) {
	for _, pattern := range patterns {
		all = append(all, string(pattern))
	}
	return all
}
