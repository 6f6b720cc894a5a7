package web

import (
	"slices"

	"baton"
)

// A span is an entry with all that is inside it: the entries from Index up to End.
type span struct {
	Index int   `json:"index"`
	End   int   `json:"end"`
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// A tree is a listing with its folders' sums.
type tree struct {
	*baton.Listing
	spans []span
}

func newTree(list *baton.Listing) *tree {
	spans := make([]span, len(list.Entries))
	for i, e := range slices.Backward(list.Entries) {
		own := &spans[i]
		own.Index, own.End = i, max(own.End, i+1)
		if e.Kind == baton.File {
			own.Files, own.Bytes = 1, e.Size
		}
		if parent := &spans[e.Parent]; i > 0 {
			parent.End, parent.Files, parent.Bytes = max(parent.End, own.End), parent.Files+own.Files, parent.Bytes+own.Bytes
		}
	}
	return &tree{list, spans}
}

// find returns a folder's entries, subfolders first. With a search, it returns every entry below the folder that
// matches.
func (t *tree) find(folder int, wanted search) (found []int) {
	if t.Entries[folder].Kind != baton.Folder {
		return []int{folder}
	}
	var files []int
	for i := folder + 1; i < t.spans[folder].End; {
		name := t.Entries[i].Name
		if wanted.wantsPath() {
			name = t.Path(i)
		}
		switch {
		case !wanted.matches(name):
		case t.Entries[i].Kind == baton.Folder:
			found = append(found, i)
		default:
			files = append(files, i)
		}
		if wanted.text == "" {
			i = t.spans[i].End
		} else {
			i++
		}
	}
	return append(found, files...)
}

// within returns the outermost entries that lie wholly in one of these runs of indexes.
func (t *tree) within(runs [][2]int) (entries []int) {
	for _, run := range runs {
		for i := max(run[0], 0); i < min(run[1], len(t.spans)); {
			if end := t.spans[i].End; end <= run[1] {
				entries, i = append(entries, i), end
			} else {
				i++
			}
		}
	}
	return entries
}
