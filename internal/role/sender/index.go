package sender

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/home"
)

// indexKind is the home's folder for what lets a later version borrow from a delivery. It is no part of a backup.
const indexKind = "index"

// An indexer notes the cells of the rows that an upload reads. Nothing fails with it:
// what it lacks is only uploaded again with the next version.
type indexer struct {
	*patch.Tagger
	layout listing.Layout
	path   string
}

func indexFile(h *home.Home, id delivery.ID) string {
	return filepath.Join(h.WorkPath(indexKind, id.String()), "cells.1")
}

func (s *send) newIndexer() *indexer {
	x := &indexer{Tagger: patch.NewTagger(s.Home.Key), path: indexFile(s.Home, s.attempt.id())}
	if s.patch != nil {
		x.layout = s.patch.CarriedLayout()
	} else {
		x.layout = s.source.Listing().Layout()
	}
	return x
}

// add appends the data pieces of a package row. They are safe from a kill at once.
func (x *indexer) add(number int, pieces []piece) {
	row := patch.Row{Number: number}
	for _, p := range pieces {
		row.Hashes, row.Cells = append(row.Hashes, p.hash), append(row.Cells, p.cells)
	}
	_ = os.MkdirAll(filepath.Dir(x.path), 0o700)
	if file, err := os.OpenFile(x.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, err = file.Write(row.Append(nil))
		_ = errors.Join(err, file.Close())
	}
}

// syncIndex makes a delivery's index outlast a power cut.
func syncIndex(h *home.Home, id delivery.ID) {
	if file, err := os.OpenFile(indexFile(h, id), os.O_WRONLY, 0); err == nil {
		_, _ = file.Sync(), file.Close()
	}
}

// sweepIndexes deletes, beside the upload, the indexes of released deliveries, from which nothing can be borrowed.
// Each takes 60 MB for a TB. It asks about a few only, and leaves the rest to later sends.
func (s *send) sweepIndexes(ctx context.Context) (stop func()) {
	const sweptAtOnce = 32
	var ids []delivery.ID
	folders, _ := os.ReadDir(filepath.Dir(s.Home.WorkPath(indexKind, s.attempt.id().String())))
	for _, folder := range folders {
		if id, err := delivery.ParseID(folder.Name()); err == nil && id != s.attempt.id() {
			ids = append(ids, id)
		}
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	ctx, cancel := context.WithCancel(ctx)
	var sweeping sync.WaitGroup
	records := s.records
	sweeping.Go(func() {
		released, _, _ := records.Survey(ctx, ids[:min(len(ids), sweptAtOnce)])
		for id := range released {
			_ = os.RemoveAll(s.Home.WorkPath(indexKind, id.String()))
		}
	})
	return func() { cancel(); sweeping.Wait() }
}
