package lotstore

import (
	"errors"
	"io/fs"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/signed"
)

// A fill is what a lot keeps in memory until it is signed for.
type fill struct {
	rows    int
	taken   delivery.RowSet // being written, or written
	have    delivery.RowSet // can be read
	pressed delivery.RowSet // peers wait for the news
	writing int
	pieces  []pieceInfo     // by row; nil until the first piece
	roots   *signed.Message // the stripe's, once known
	hashes  []digest.Hash   // the true ones, once a head is known

	created, committing bool
	reserved            time.Time
	done                chan struct{}
}

type pieceInfo struct {
	hash      digest.Hash
	signature *identity.Signature // nil if the head vouched for it
	sums      []byte
}

func newFill(rows int) *fill {
	return &fill{rows: rows, reserved: time.Now(), done: make(chan struct{})}
}

// Progress is how far a lot is filled.
type Progress struct {
	Filling bool            // false once the lot is signed for or dropped
	Rows    delivery.RowSet // that it has, or is writing
	HasHead bool            // pieces need no signature
	Done    <-chan struct{} // closed when Filling turns false
}

var over = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

// Progress returns how far the lot is filled.
func (l *Lot) Progress() Progress {
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	if l.state != filling {
		return Progress{Done: over}
	}
	return Progress{Filling: true, Rows: l.fill.taken, HasHead: l.fill.hashes != nil, Done: l.fill.done}
}

// SetHead checks a head from a peer, and then checks pieces against it. A wrong
// head gives an error of class [fault.Integrity].
func (l *Lot) SetHead(head custody.Head) error {
	a := l.Admitted()
	roots, err := head.Check(a, l.Index())
	if err != nil {
		return err
	}
	root := roots.Roots[a.Geometry.Column(l.Index())]
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	if l.state != filling || l.fill.hashes != nil {
		return nil
	}
	if l.fill.roots != nil && l.root != root {
		return fault.Integrity.Errorf("the sender signed two roots for lot %d", l.Index())
	}
	l.fill.roots, l.fill.hashes, l.root = &head.Roots, head.Pieces, root
	l.finish()
	return nil
}

// Put checks a piece and writes it, without a sync. A piece that the lot has
// already is a success. A false piece gives an error of class [fault.Integrity].
// A failed write drops the lot, and starts [Store.Trouble].
func (l *Lot) Put(p *Piece) error {
	if err := l.Check(p); err != nil {
		return err
	}
	f, err := l.take(p, *p.checked)
	if f == nil {
		return err
	}
	return l.wrote(f, p.Row, l.write(f, p.Row, p.Sealed[:cap(p.Sealed)]))
}

// Check is the part of [Lot.Put] that hashes a piece and verifies its signature.
// From then on the piece is only read.
func (l *Lot) Check(p *Piece) error {
	a := l.Admitted()
	if p.checked != nil {
		return nil
	}
	if !a.Geometry.HasPiece(l.Index(), p.Row) {
		return fault.Integrity.Errorf("lot %d has no row %d", l.Index(), p.Row)
	}
	p.Arrived(len(p.Sealed))
	clear(p.Sealed[len(p.Sealed):cap(p.Sealed)])
	info := pieceInfo{hash: p.hash, signature: p.Signature, sums: p.sums}
	if p.Signature != nil {
		if err := a.CheckPiece(l.Index(), p.Row, info.hash, *p.Signature); err != nil {
			return err
		}
	}
	p.checked = &info
	return nil
}

// take claims a row for one writer. It returns nil if there is nothing to write.
func (l *Lot) take(p *Piece, info pieceInfo) (*fill, error) {
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	f, row := l.fill, p.Row
	switch {
	case l.state == held:
		return nil, nil
	case l.state != filling:
		return nil, ErrAbsent
	case f.hashes == nil && info.signature == nil && !p.Rebuilt:
		return nil, fault.Integrity.Errorf("nothing vouches for row %d of lot %d", row, l.Index())
	case f.hashes != nil && f.hashes[row] != info.hash:
		return nil, fault.Integrity.Errorf("row %d of lot %d misses its signed hash", row, l.Index())
	case f.taken.Has(row):
		return nil, nil
	}
	if f.pieces == nil {
		f.pieces = make([]pieceInfo, f.rows)
	}
	f.pieces[row] = info
	f.taken.Add(row)
	f.writing++
	l.shelf.touched = time.Now()
	return f, nil
}

// Press has polls answered as soon as the lot has a row: some peer must pull it.
func (l *Lot) Press(row int) {
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	if l.state != filling {
		return
	}
	if l.fill.pressed.Add(row); l.fill.have.Has(row) {
		l.note(true)
	}
}

func (l *Lot) write(f *fill, row int, page []byte) error {
	l.file.RLock()
	exists := l.kind != ""
	l.file.RUnlock()
	if !exists {
		if err := l.create(f); err != nil {
			return err
		}
	}
	return l.put(page, l.slot(l.Admitted().Geometry, row), false)
}

func (l *Lot) create(f *fill) error {
	s := l.shelf.store
	l.file.Lock()
	defer l.file.Unlock()
	if !l.is(filling) {
		return ErrAbsent
	}
	if l.kind != "" {
		return nil
	}
	name := l.named(partialFile).String()
	if err := s.FS.Create(name, l.name.bytes); err != nil {
		return err
	}
	writer, err := s.FS.Open(name, Write)
	if err != nil {
		return err
	}
	l.kind, l.writer = partialFile, writer
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.state == filling {
		f.created = true
		s.health.claimed -= l.name.bytes
		s.health.diskFree -= l.name.bytes
	}
	return nil
}

func (l *Lot) wrote(f *fill, row int, err error) error {
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	f.writing--
	switch {
	case l.state != filling:
		return ErrAbsent
	case err != nil:
		l.fail(err)
		return err
	case f.hashes != nil || f.pieces[row].signature != nil:
		f.have.Add(row)
		l.note(f.pressed.Has(row))
	}
	l.finish()
	return nil
}

// fail drops an unsigned lot that the disk would not take. The lock is held.
func (l *Lot) fail(err error) {
	s := l.shelf.store
	s.Log.Warn("could not write a lot", "delivery", l.shelf.ID.Short(), "lot", l.Index(), "err", err)
	if !errors.Is(err, fs.ErrNotExist) {
		s.health.trouble = err
	}
	l.drop()
}

// finish starts the commit of a lot that is whole and matches its root. One that
// does not match loses the rows that may be wrong. The lock is held.
func (l *Lot) finish() {
	s, f := l.shelf.store, l.fill
	if f.committing || f.roots == nil || f.writing > 0 || f.taken.Len() < f.rows {
		return
	}
	h := &header{Grant: l.shelf.admitted.Grant, Lot: l.Index(), Head: custody.Head{Roots: *f.roots}}
	for _, piece := range f.pieces {
		h.Head.Pieces, h.Sums = append(h.Head.Pieces, piece.hash), append(h.Sums, piece.sums...)
	}
	if merkle.Lot(l.shelf.ID, l.Index(), h.Head.Pieces) == l.root {
		f.committing = true
		s.background(func() { l.commit(h) })
		return
	}
	s.Log.Warn("a lot's pieces miss its signed root", "delivery", l.shelf.ID.Short(), "lot", l.Index())
	for row, hash := range h.Head.Pieces {
		if f.hashes == nil || f.hashes[row] != hash {
			f.taken.Remove(row)
			f.have.Remove(row)
		}
	}
	l.note(true)
}

// commit makes a whole lot durable. The rename comes after the sync, so a file
// with the final name is whole.
func (l *Lot) commit(h *header) {
	s := l.shelf.store
	s.commits <- struct{}{}
	err := errors.Join(l.put(h.pages(), 0, true), l.closeWriter())
	if err == nil {
		err = l.rename(signedFile)
	}
	<-s.commits

	s.mu.Lock()
	done := l.state == filling && err == nil
	if done {
		l.become(held)
		s.remember(l, h)
	} else if l.state == filling {
		l.fail(err)
	}
	s.mu.Unlock()
	if done {
		s.Changed(l.shelf.ID, l.Index())
	}
}
