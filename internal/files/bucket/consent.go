package bucket

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/files/tree"
)

const updateHint = "if that is a later or earlier version, add --overwrite to turn it into this one; or receive under another prefix"

func stampOf(o object) dest.Stamp {
	sum := digest.Sum("object stamp", fmt.Appendf(nil, "%q %q %d %d", o.key, o.etag, o.size, o.time))
	return dest.Stamp(binary.BigEndian.Uint64(sum[:]) | 1)
}

func (d *deposit) rules() dest.Rules {
	return dest.Rules{Consent: d.Consent, Whole: d.Only.All(), Signed: d.Signed, NeedsOld: d.KeepReplaced}
}

// verdictOn judges the object that is in the way of an entry. [deposit.recognize] must have seen it.
func (d *deposit) verdictOn(entry int) dest.Verdict {
	o := d.found[d.key(entry)]
	_, named := slices.BinarySearch(d.Consent.Replace, entry)
	return d.rules().Judge(dest.Case{Named: named || d.Consent.Seen[entry] == stampOf(o), Like: d.like[o.key].Likeness})
}

// cutWith returns the objects that the package lacks, and that have some verdict. [deposit.recognize] must have seen them.
func (d *deposit) cutWith(verdict dest.Verdict) []object {
	var folders map[string]bool
	return slices.DeleteFunc(d.extra(), func(o object) bool {
		c := dest.Case{Cut: true, Like: d.like[o.key].Likeness, OnlyLater: d.like[o.key].onlyLater}
		if c.OnlyLater { // going back replaces a file that has taken a folder's name
			if folders == nil {
				folders = keysOf(d.top, d.Listing)
			}
			c.OnlyLater = !folders[o.key+"/"]
		}
		return d.rules().Judge(c) != verdict
	})
}

// cut returns the objects that only earlier versions have, and that this update takes away.
func (d *deposit) cut() []object { return d.cutWith(dest.SetAside) }

func (d *deposit) extra() (extra []object) {
	for _, address := range extraAt(d.top, d.Listing, d.found) {
		extra = append(extra, d.found[strings.TrimPrefix(address, d.top.address(""))])
	}
	return extra
}

// refuseConflicts lists all that is in the way and may not be replaced. wrong are the entries, in order, whose objects
// have the right size and other bytes.
func (d *deposit) refuseConflicts(ctx context.Context, wrong []int) error {
	isInTheWay := func(i int) bool {
		_, differs := slices.BinarySearch(wrong, i)
		return d.found[d.key(i)].exists() && (differs || d.targets[i].state == objectstore.Missing)
	}
	var doubtful []object
	if d.Only.All() {
		doubtful = d.extra()
	}
	for _, i := range d.wanted(isInTheWay) {
		doubtful = append(doubtful, d.found[d.key(i)])
	}
	if err := d.recognize(ctx, doubtful); err != nil {
		return err
	}
	var problems tree.Problems
	staying := maps.Clone(d.found)
	for _, o := range d.cut() { // see [deposit.makeWay]
		delete(staying, o.key)
	}
	refusal, folders := dest.InTheWay{Stamps: map[int]dest.Stamp{}}, foldersOf(staying)
	var seen []int
	complete := true
	for i, e := range d.Listing.Entries {
		key := d.key(i)
		o, missing := d.found[key], d.targets[i].state == objectstore.Missing
		if !d.Only.Has(i) {
			continue
		}
		complete = complete && (!missing || !hasObject(d.Listing, i))
		switch file := strings.TrimSuffix(key, "/"); {
		case e.Kind == listing.Folder && staying[file].exists(): // servers hide one of the two
			refusal.Blocked = true
			problems.Add(d.top.address(file), "is an object where the package has a folder")
		case e.Kind == listing.File && folders[key+"/"]:
			refusal.Blocked = true
			problems.Add(d.top.address(key+"/"), "is a folder where the package has a file")
		case !isInTheWay(i):
		case d.verdictOn(i) == dest.Refuse:
			refusal.Entries = append(refusal.Entries, i)
		case d.Consent.Seen[i] == stampOf(o):
			seen = append(seen, i)
		}
	}
	if len(refusal.Entries) > 0 { // consent on sight ends with this run, so the next question covers those again
		refusal.Entries = slices.Sorted(slices.Values(append(refusal.Entries, seen...)))
	}
	for _, i := range refusal.Entries {
		o, why := d.found[d.key(i)], "has other content"
		if size := d.Listing.Entries[i].Size; o.size != size {
			why = fmt.Sprintf("has %d bytes, not %d", o.size, size)
		}
		refusal.Stamps[i] = stampOf(o)
		problems.Add(d.top.address(o.key), why)
	}
	switch {
	case refusal.Blocked:
		return refusal.With(fault.WithHint(problems.Err("these are in the way, and nothing was changed"), "receive under another prefix, or move these away"))
	case len(refusal.Entries) > 0 && d.Consent.Update:
		return refusal.With(fault.WithHint(problems.Err("these are in the way and can't be shown to be another version's, so nothing was changed"),
			"give up each with --replace PATH, or receive under another prefix; if another home received the earlier version, first run `baton check` of that version here"))
	case len(refusal.Entries) > 0:
		return refusal.With(fault.WithHint(problems.Err("these are in the way, and nothing was changed"), "receive under another prefix, move these away, or replace them with --overwrite"))
	case !complete && !d.Consent.AddBeside && !d.Consent.ReplacesAny():
		if err := d.refuseForeign(); err != nil {
			return err
		}
	}
	if cut := d.cutWith(dest.Refuse); len(cut) > 0 {
		return fault.WithHint(dest.CutInTheWay(d.top.String(), len(cut), d.top.address(cut[0].key)), updateHint)
	}
	return nil
}

// refuseForeign keeps a package from being merged into a prefix that may be something else by the same name.
func (d *deposit) refuseForeign() error {
	extra := extraAt(d.top, d.Listing, d.found)
	if len(extra) == 0 {
		return nil
	}
	refusal := dest.InTheWay{Extra: len(extra)}
	err := fault.Local.Errorf("%s is in the way: it holds objects that are not in the package, such as %s", printable.Text(d.top.String()), printable.Text(extra[0]))
	if len(d.others) > 0 {
		return refusal.With(fault.WithHint(err, updateHint))
	}
	return refusal.With(fault.WithHint(err, "receive under another prefix, or add the package to this one with --add-beside"))
}

// foldersOf returns the prefixes of some keys, each with its slash.
func foldersOf(found map[string]object) map[string]bool {
	folders := map[string]bool{}
	for key := range found {
		for end := strings.LastIndexByte(key, '/'); end >= 0 && !folders[key[:end+1]]; end = strings.LastIndexByte(key[:end], '/') {
			folders[key[:end+1]] = true
		}
	}
	return folders
}
