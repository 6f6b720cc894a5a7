package dest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// A nameTrial lets the file system itself judge a package's names, by creating
// them in an empty tree. That is done for all folders, and for the files in
// each folder that holds a doubtful name. The other files are created as their
// bytes arrive, which keeps the start of a large receive quick.
type nameTrial struct {
	*stage
	doubtful map[int32]bool // the folders that hold a doubtful name
	partners map[int][]int  // for each entry, the entries whose names may clash with its name
	refused  []bool
	problems tree.Problems
}

func (s *stage) tryNames(ctx context.Context) error {
	t := nameTrial{stage: s, refused: make([]bool, len(s.listing.Entries))}
	t.findDoubts()
	if err := s.eachFolder(ctx, t.create); err != nil {
		return err
	}
	longest, _ := s.most(func(e *listing.Entry) int64 { return int64(len(e.Name)) })
	err := s.eachLeaf(ctx, func(i int) error {
		if i == 0 || i == longest || t.doubtful[s.listing.Entries[i].Parent] {
			return t.create(i)
		}
		return nil
	})
	if err == nil {
		err = t.readBack()
	}
	if err != nil {
		return err
	}
	return unfit(&t.problems)
}

func (t *nameTrial) findDoubts() {
	entries := t.listing.Entries
	t.doubtful, t.partners = make(map[int32]bool), make(map[int][]int)
	for first, second := range t.listing.Clashes() {
		t.doubtful[entries[first].Parent] = true
		t.partners[first] = append(t.partners[first], second)
		t.partners[second] = append(t.partners[second], first)
	}
	for i := 1; i < len(entries); i++ {
		// A tilde can meet another file's short name on FAT and NTFS.
		name := entries[i].Name
		if !listing.IsASCII(name) || strings.ContainsAny(name, "~\x7f") || listing.BrokenRule(name) != "" {
			t.doubtful[entries[i].Parent] = true
		}
	}
}

// create makes entry i, or an empty file in place of a symlink.
func (t *nameTrial) create(i int) (err error) {
	e := &t.listing.Entries[i]
	if i > 0 && t.refused[e.Parent] {
		t.refused[i] = true
		return nil
	}
	if e.Kind == listing.Folder {
		err = t.makeFolder(i)
	} else {
		var f *os.File
		if f, err = t.openFile(i, os.O_CREATE|os.O_EXCL); err == nil {
			err = f.Close()
		}
	}
	switch {
	case err == nil:
		return nil
	case system.Full(err):
		return t.failure("create", i, err)
	case errors.Is(err, fs.ErrExist):
		t.clash(i)
	default:
		t.problems.Add(t.listing.Path(i), "can't be created here: "+tree.Cause(err).Error())
	}
	t.refused[i] = true
	return nil
}

func (t *nameTrial) clash(i int) {
	for _, j := range t.partners[i] {
		if t.only.Has(j) {
			t.problems.Add(t.listing.Path(max(i, j)), "is the same name here as "+printable.Text(t.listing.Path(min(i, j))))
			return
		}
	}
	t.problems.Add(t.listing.Path(i), "is the same name here as another in its folder")
}

// readBack finds names that were stored otherwise than they were given, as FAT
// does with a dot at the end.
func (t *nameTrial) readBack() error {
	tops, err := tree.New(t.area.path(treeName), t.listing).Names(0, 0)
	if err != nil {
		return t.failure("create", 0, err)
	}
	t.compareNames(tops, []int32{0})
	for folder, children := range t.listing.Children() {
		if !t.doubtful[folder] || t.refused[folder] || !t.only.Has(int(folder)) {
			continue
		}
		names, err := t.tree.Names(int(folder), 0)
		if err != nil {
			t.problems.AddError(t.listing.Path(int(folder)), err)
			continue
		}
		t.compareNames(names, children)
	}
	return nil
}

func (t *nameTrial) compareNames(names []string, entries []int32) {
	// HFS+ stores accents decomposed, and finds the file under either form.
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[norm.NFD.String(name)] = true
	}
	for _, entry := range entries {
		if i := int(entry); t.only.Has(i) && !t.refused[i] && !stored[norm.NFD.String(t.listing.Base(i))] {
			t.problems.Add(t.listing.Path(i), "would be stored under another name here")
		}
	}
}
