package recipient

import (
	"context"
	"sync"

	"baton/internal/core/listing"
	"baton/internal/engine/download"
	"baton/internal/files/dest"
	"baton/internal/files/mhl"
	"baton/internal/system/progress"
)

// A trail makes the hashes of a hash list from the pieces that pass. A file's hash takes its pieces in order,
// so one that comes early is read again when its turn comes, which is mostly from the cache.
type trail struct {
	sums  *Sums
	files contents
	tasks *tasks

	mu      sync.Mutex
	hasher  *mhl.Hasher
	early   download.Pieces // have passed, and can be read from files
	due     []int           // those whose turn has come
	reading chan struct{}   // is closed once none is due, and nil from then on
	ended   bool
}

// startHashes makes s gather the hashes of a hash list. It reads files until [Sums.endTrail].
func (s *Sums) startHashes(ctx context.Context, files contents) {
	s.trail = &trail{sums: s, files: files, tasks: newTasks(ctx), hasher: mhl.List{Listing: s.listing, Only: s.only}.NewHasher()}
}

// pass takes a piece whose checksum is sum. If it is cached, the trail may read it again.
func (s *Sums) pass(index int, plain []byte, sum uint64, cached bool) {
	t := s.trail
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.byPiece[index].Load() != sum { // it has turned out wrong meanwhile
		return
	}
	if t.hasher.Add(plain, s.geometry.Span(index).Offset); cached {
		t.early.Add(index)
	}
	if t.ended || !t.early.Has(index+1) || !t.hasher.Wants(rangeOf(s.geometry, index+1)) {
		return
	}
	if t.due = append(t.due, index+1); t.reading == nil {
		t.reading = make(chan struct{})
		t.tasks.spawn(t.catchUp)
	}
}

func (t *trail) catchUp(ctx context.Context) {
	room := t.sums.rooms.Get().(*[]byte)
	defer t.sums.rooms.Put(room)
	for index, ok := t.next(); ok; index, ok = t.next() {
		if ctx.Err() == nil {
			_, _, _ = t.sums.read(t.files, index, *room, func() {}) // what does not pass is read again at the end
		}
	}
}

// next takes the latest piece that is due, which keeps to one file.
func (t *trail) next() (index int, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.due) - 1
	if last < 0 {
		close(t.reading)
		t.reading = nil
		return 0, false
	}
	index, t.due = t.due[last], t.due[:last]
	return index, true
}

// forget takes a piece that has turned out wrong out of the hashes.
func (s *Sums) forget(index int) {
	if t := s.trail; t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.hasher.Forget(rangeOf(s.geometry, index))
	}
}

// endTrail ends the trail's reads; with finish, once it has caught up. Pieces that pass in order still count.
func (s *Sums) endTrail(finish bool) {
	if s == nil || s.trail == nil {
		return
	}
	t := s.trail
	t.mu.Lock()
	if reading := t.reading; finish && reading != nil {
		t.mu.Unlock()
		<-reading
		t.mu.Lock()
	}
	t.ended = true
	t.mu.Unlock()
	t.tasks.stop()
}

// mayBeginAt reports whether a download may begin at a stripe. The file that lies across
// that place would get its start last, and a hash list would have to read the rest of it again.
func (s *Sums) mayBeginAt(stripe int) bool {
	g := s.geometry
	for span := range s.layout.Spans(listing.Range{Off: g.Span(g.FirstRow(stripe) * g.Data).Offset, Length: 1}) {
		return s.trail == nil || s.listing.Entries[span.Entry].Size-span.FileOff < g.ContentBytes/200
	}
	return true
}

// Hashes returns those of a hash list, for sums from a call with [Options.Hashed]. It reads what
// they lack from the package at path, and fails for bytes that are no longer the verified ones.
func (s *Sums) Hashes(ctx context.Context, path string, tracker *progress.Tracker) (mhl.Hashes, error) {
	view, err := dest.ViewOf(path, s.listing, s.only)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return s.trail.hasher.Finish(ctx, s.guard(view).ReadAt, tracker)
}
