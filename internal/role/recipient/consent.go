package recipient

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
	"baton/internal/system/disk"
)

// consentFor returns o.Consent, with the entries of l that o.ReplacePaths name.
func (o Options) consentFor(l *listing.Listing) (dest.Consent, error) {
	consent := o.Consent
	if len(o.ReplacePaths) == 0 {
		return consent, nil
	}
	meantBy, err := o.pathReader(l)
	if err != nil {
		return consent, err
	}
	named := make([]bool, len(l.Entries))
	for _, path := range o.ReplacePaths {
		meant := meantBy(path)
		if len(meant) != 1 {
			problem := map[bool]string{true: "the package has nothing at \"%s\"", false: "\"%s\" can mean several files of the package"}[len(meant) == 0]
			return consent, fault.WithHint(fault.Usage.Errorf(problem, printable.Text(path)), "give --replace the whole path, as the refusal shows it")
		}
		named[meant[0]] = true
	}
	consent.Replace = slices.Clone(consent.Replace)
	for i, e := range l.Entries {
		if named[i] = named[i] || named[e.Parent]; named[i] {
			consent.Replace = append(consent.Replace, i)
		}
	}
	return consent, nil
}

// pathReader returns a function that gives the entries which a path of the user's can mean.
func (o Options) pathReader(l *listing.Listing) (func(path string) []int, error) {
	if o.Store != nil {
		return func(path string) []int { return objectsAt(l, o.Out, path) }, nil
	}
	out, _, err := disk.Locate(o.Out)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	entries := make(map[string]int, len(l.Entries))
	for i := range l.Entries {
		entries[filepath.Join(out, l.Path(i))] = i
	}
	return func(path string) []int { return entriesAt(entries, path, out, filepath.Join(out, l.Name)) }, nil
}

// ErrLaterVersion is why a receive with [Options.NotBack] fails.
var ErrLaterVersion = errors.New("that folder has received a later version")

// refuseGoingBack goes by the home's notes. They may be out of date, which costs only a question. Without
// NotBack, it refuses only to put back unasked what the later version has cut: other differences are in the way.
func (r *reception) refuseGoingBack() error {
	if len(r.later) == 0 || !r.NotBack && r.halfMerged {
		return nil
	} else if _, err := os.Lstat(r.target()); err != nil {
		return nil //nolint:nilerr // there is no copy to take back, or else the next step says what is wrong
	}
	for _, e := range r.later {
		if e.Listing.Name == r.pkg.listing.Name && slices.ContainsFunc(slices.Concat(ReceivedInto(r.Home, e.ID), PartlyReceivedInto(r.Home, e.ID)), r.isOut) {
			if r.NotBack {
				return r.errGoingBack(e, r.target())
			} else if r.putsBackUnasked(e, r.lacks) {
				return fault.WithHint(r.errGoingBack(e, r.target()), goingBackHint)
			}
		}
	}
	return nil
}

func (r *reception) lacks(entry int) bool {
	_, err := os.Lstat(filepath.Join(r.Out, filepath.FromSlash(r.pkg.listing.Path(entry))))
	return err != nil
}

// entriesAt returns the entries that a path leads to, from the working folder or from any of some others.
func entriesAt(entries map[string]int, path string, from ...string) (meant []int) {
	around, _, _ := disk.Locate(filepath.Dir(filepath.Clean(path))) // if that fails, the other readings remain
	readings := []string{filepath.Join(around, filepath.Base(path))}
	for _, folder := range from {
		if filepath.IsLocal(path) && filepath.Clean(path) != "." {
			readings = append(readings, filepath.Join(folder, path))
		}
	}
	for _, reading := range readings {
		if i, has := entries[reading]; has && path != "" && !slices.Contains(meant, i) {
			meant = append(meant, i)
		}
	}
	return meant
}
