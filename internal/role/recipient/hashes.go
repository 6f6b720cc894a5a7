package recipient

import (
	"context"
	"sync"

	"baton/internal/core/listing"
	"baton/internal/engine/download"
	"baton/internal/files/dest"
	"baton/internal/files/mhl"
)

// A trail computes the hashes of a hash list from the pieces as they are verified. A file's hash needs its pieces
// in order, so a piece that comes early is read again when its turn comes, mostly from the page cache.
type trail struct {
	sums   *Sums
	tasks  *tasks
	gained chan struct{} // lets one writer go on; see [Sums.letTrailGain]

	mu      sync.Mutex
	hasher  *mhl.Hasher
	early   download.Pieces // pieces that were verified, and can be read again
	due     []duePiece      // early pieces whose turn has come
	reading chan struct{}   // is closed once none is due, and nil from then on
}

type duePiece struct {
	index int
	files contents
}

// startHashes makes s gather the hashes of a hash list, until [Sums.stopTrail].
func (s *Sums) startHashes(ctx context.Context) {
	s.trail = &trail{sums: s, tasks: newTasks(ctx), gained: make(chan struct{}), hasher: mhl.List{Listing: s.listing, Only: s.only}.NewHasher()}
}

// pass gives the trail a verified piece, whose checksum is sum. Unless files is nil, the trail may read from files
// until [Sums.awaitTrail].
func (s *Sums) pass(index int, plain []byte, sum uint64, files contents) {
	t := s.trail
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.byPiece[index].Load() != sum { // it has turned out wrong meanwhile
		return
	}
	if t.hasher.Add(plain, s.geometry.Span(index).Offset); files == nil {
		return
	}
	if t.early.Add(index); !t.early.Has(index+1) || !t.hasher.Wants(rangeOf(s.geometry, index+1)) {
		return
	}
	if t.due = append(t.due, duePiece{index + 1, files}); t.reading == nil {
		t.reading = make(chan struct{})
		t.tasks.spawn(t.catchUp)
	}
}

func (t *trail) catchUp(ctx context.Context) {
	room := t.sums.rooms.Get().(*[]byte)
	defer t.sums.rooms.Put(room)
	for reads := 1; ; reads++ {
		due, ok := t.next(ctx)
		if !ok {
			return
		}
		if plain, sum, same, _ := t.sums.read(due.files, due.index, *room, func() {}); same { // or else it is read again at the end
			t.sums.pass(due.index, plain, sum, due.files)
		}
		if reads%readsPerWrite == 0 {
			select {
			case t.gained <- struct{}{}:
			default:
			}
		}
	}
}

// readsPerWrite is the trail's share of the disk while it is behind.
const readsPerWrite = 2

// letTrailGain holds a writer back while the trail is catching up. On a slow disk, a trail that has once fallen
// behind the page cache would otherwise never catch up, and would read the rest of the package from the disk.
func (s *Sums) letTrailGain() {
	if reading := s.trail.catchingUp(); reading != nil {
		select {
		case <-reading:
		case <-s.trail.gained:
		}
	}
}

// catchingUp returns a channel that is closed once t has caught up, or nil if it has. t may be nil.
func (t *trail) catchingUp() <-chan struct{} {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reading
}

// next takes the latest piece that is due, so that reading stays within one file.
func (t *trail) next(ctx context.Context) (due duePiece, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.due) - 1
	if last < 0 || ctx.Err() != nil {
		close(t.reading)
		t.reading = nil
		return due, false
	}
	due, t.due = t.due[last], t.due[:last]
	return due, true
}

// forget takes a piece that has turned out wrong out of the hashes.
func (s *Sums) forget(index int) {
	if t := s.trail; t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.hasher.Forget(rangeOf(s.geometry, index))
	}
}

// awaitTrail returns once the trail has caught up with the pieces that have passed.
func (s *Sums) awaitTrail() {
	if reading := s.trail.catchingUp(); reading != nil {
		<-reading
	}
}

// stopTrail ends the trail's reads. s may be nil.
func (s *Sums) stopTrail() {
	if s != nil && s.trail != nil {
		s.trail.tasks.stop()
	}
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

// Hashes returns the hashes for a hash list. s must come from a call with [Options.Hashed]. Hashes reads what is
// still unhashed from the package at path, and fails if those bytes have changed since they were verified.
func (s *Sums) Hashes(ctx context.Context, opts Options, path string) (_ mhl.Hashes, err error) {
	var view openContents
	if opts.Store != nil {
		view, err = opts.Store.Inspect(ctx, path, opts.Delivery, s.listing, s.only)
	} else {
		view, err = dest.ViewOf(path, s.listing, s.only)
	}
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return s.trail.hasher.Finish(ctx, s.guard(view).ReadAt, opts.Progress)
}
