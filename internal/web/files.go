package web

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/home/label"
	"baton/internal/system/progress"
)

// A listCache holds the file list that was used last. It reads one list at a time, since each may take hundreds of
// megabytes.
type listCache struct {
	turn chan struct{}
	id   baton.DeliveryID
	tree *tree
}

func newListCache() *listCache { return &listCache{turn: make(chan struct{}, 1)} }

func (s *listCache) get(ctx context.Context, client *baton.Client, id baton.DeliveryID) (*tree, error) {
	progress.From(ctx).Phase("reading another file list", 0)
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if s.tree != nil && s.id == id {
		return s.tree, nil
	}
	s.tree = nil
	_, list, err := client.Files(ctx, id.String())
	if err != nil {
		return nil, err
	}
	s.id, s.tree = id, newTree(list)
	return s.tree, nil
}

// put stores a list that was read elsewhere. A nil list empties the cache.
func (s *listCache) put(ctx context.Context, id baton.DeliveryID, t *tree) error {
	select {
	case s.turn <- struct{}{}:
		s.id, s.tree = id, t
		<-s.turn
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// label reads the title of a delivery that has none in the home yet.
func (s *server) label(ctx context.Context, id baton.DeliveryID, _ *http.Request) (baton.Label, error) {
	_, err := s.lists.get(ctx, s.client(), id)
	return s.client().Label(id), err
}

type fileRow struct {
	span
	Name     string    `json:"name"`
	Kind     string    `json:"kind"`
	Target   string    `json:"target,omitempty"`
	Modified time.Time `json:"modified,omitzero"`
	Received bool      `json:"received,omitempty"`
}

func (t *tree) row(i int, name string) fileRow {
	e := t.Entries[i]
	row := fileRow{span: t.spans[i], Name: printable.Text(name), Kind: e.Kind.String(), Target: printable.Text(e.Target)}
	if e.Kind == baton.File {
		row.Modified = time.Unix(0, e.ModTime).UTC()
	}
	return row
}

type fileList struct {
	label.Label
	Trail []fileRow  `json:"trail"` // from the package down to the folder
	Rows  []fileRow  `json:"rows"`
	Total int        `json:"total"`
	All   [][4]int64 `json:"all,omitempty"` // the spans of the rows of all pages, as arrays, if asked for
}

type fileQuery struct {
	Folder int    `json:"folder"`
	Filter string `json:"filter"`
	Offset int    `json:"offset"`
	All    bool   `json:"all"`
}

// files lists a page of a package's folder. It does not collect the key.
func (s *server) files(ctx context.Context, id baton.DeliveryID, r *http.Request) (fileList, error) {
	q, err := body[fileQuery](r)
	if err != nil {
		return fileList{}, err
	}
	t, err := s.lists.get(ctx, s.client(), id)
	if err != nil {
		return fileList{}, err
	}
	list, err := t.list(q)
	savings := s.transfers.savings(id)
	for n, row := range list.Rows {
		list.Rows[n].Received = t.saved(ctx, row.Index, savings)
	}
	return list, err
}

func (t *tree) list(q fileQuery) (fileList, error) {
	folder := q.Folder
	if folder < 0 || folder >= len(t.Entries) {
		return fileList{}, fault.NotFound.Errorf("the package has no entry %d", folder)
	}
	found := t.find(folder, newSearch(q.Filter))
	list := fileList{Label: label.New(t.Name, t.Title, t.Note), Rows: []fileRow{}, Total: len(found)}
	for i := folder; i > 0; i = int(t.Entries[i].Parent) {
		list.Trail = append(list.Trail, t.row(i, t.Base(i)))
	}
	list.Trail = append(list.Trail, t.row(0, t.Name))
	slices.Reverse(list.Trail)
	for _, i := range pageOf(found, q.Offset) {
		list.Rows = append(list.Rows, t.row(i, strings.TrimPrefix(t.Path(i), t.Path(folder)+"/")))
	}
	if q.All {
		for _, i := range found {
			s := t.spans[i]
			list.All = append(list.All, [4]int64{int64(s.Index), int64(s.End), int64(s.Files), s.Bytes})
		}
	}
	return list, nil
}
