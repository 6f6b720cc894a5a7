package lotstore

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/signed"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
)

// withdraw takes a lot out of the relay's custody record. A damaged lot keeps its file, under a name that a later
// start won't sign for.
func (l *Lot) withdraw(next state, cause error) {
	s := l.parent.store
	s.mu.Lock()
	was := l.state
	if was == held {
		s.usage.Lost++
		s.Log.Warn("withdrew a lot", "delivery", l.parent.ID.Short(), "lot", l.Index(), "err", cause)
	}
	switch {
	case was == filling:
		l.drop()
	case was != gone && next == gone:
		s.miss(l.listedAs())
		l.drop()
	case was == held:
		l.become(damaged)
	}
	s.mu.Unlock()
	if was == gone || was == next {
		return
	}
	if was == held && next == damaged {
		_ = l.rename(damagedFile) // if this fails, the next scrub finds the damage again
	}
	s.Changed(l.parent.ID, l.Index())
}

// A Source supplies what a damaged lot may lack. Nothing from it is trusted.
type Source struct {
	// Piece puts a row of the lot into the buffer that was given to [Lot.RepairInPlace].
	Piece func(row int) error
	// Roots returns the sender's roots of the lot's stripe. It may use that buffer.
	Roots func() (signed.Message, error)
}

// RepairInPlace restores the length, rows and header of a damaged lot in its file, and then marks it as signed for
// again. sealed is a page-aligned buffer of the piece's length. The delivery's grant must be known.
func (l *Lot) RepairInPlace(sealed []byte, from Source) error {
	if err := l.uncache(); err != nil { // an earlier try may have failed to write
		return l.blame(err)
	}
	h, err := l.header()
	if errors.Is(err, ErrDamaged) && !errors.Is(err, errForeign) {
		h, err = l.rebuildHeader(sealed, from)
	}
	if err != nil {
		return err
	}
	if err := l.change(func(f File) error { return f.Truncate(l.name.bytes) }); err != nil {
		return err
	}
	repaired := &header{Grant: l.Admitted().Grant, Lot: h.Lot, Head: h.Head}
	for row := range h.Head.Pieces {
		if err := l.repairRow(h, row, sealed, from); err != nil {
			return err
		}
		l.noteSound(row)
		repaired.Sums = appendSums(repaired.Sums, sealed)
	}
	if err := l.repairHeader(repaired); err != nil {
		return err
	}
	if err := l.rename(signedFile); err != nil {
		return err
	}
	if err := l.confirmRepair(repaired, sealed); err != nil {
		return errors.Join(err, l.rename(damagedFile))
	}
	s := l.parent.store
	s.mu.Lock()
	if l.state == damaged {
		l.become(held)
		l.noteRead(time.Now())
		s.remember(l, repaired)
	}
	s.mu.Unlock()
	s.Changed(l.parent.ID, l.Index())
	return nil
}

// confirmRepair reads the whole file under its final name. A repair has no last write that vouches for the others,
// so nothing less shows that an earlier copy has not taken the file's place meanwhile.
func (l *Lot) confirmRepair(h *header, sealed []byte) error {
	if !l.hasHeader(h) {
		return disk.ErrReplaced
	}
	for row := range h.Head.Pieces {
		if err := l.checkRow(h, row, sealed); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lot) hasHeader(h *header) bool {
	stored, err := l.readHeader()
	return err == nil && l.adoptHeader(stored) == nil && bytes.Equal(stored.Sums, h.Sums)
}

// repairRow leaves the row's true bytes on the disk, and in sealed.
func (l *Lot) repairRow(h *header, row int, sealed []byte, from Source) error {
	if l.checkRow(h, row, sealed) == nil {
		return nil
	}
	if err := from.Piece(row); err != nil {
		return err
	}
	if merkle.Piece(sealed) != h.Head.Pieces[row] {
		return fault.Integrity.Errorf("the replacement for row %d of lot %d misses its hash", row, l.Index())
	}
	pages := sealed[:buffer.RoundUp(len(sealed))]
	clear(pages[len(sealed):])
	if err := l.overwrite(pages, l.slot(l.Admitted().Geometry, row)); err != nil {
		return err
	}
	return l.checkRow(h, row, sealed)
}

// repairHeader writes h, unless the stored header is sound.
func (l *Lot) repairHeader(h *header) error {
	if l.hasHeader(h) {
		return nil
	}
	pages := h.pages()
	if room := l.slot(l.Admitted().Geometry, 0); int64(len(pages)) > room {
		return fmt.Errorf("the header of lot %d needs %d bytes, and its file has %d", l.Index(), len(pages), room)
	}
	return l.overwrite(pages, 0)
}

func (l *Lot) overwrite(pages []byte, offset int64) error {
	return l.change(func(f File) error { return write(f, pages, offset, false) })
}

// change edits the file of a lot that is not filling, and syncs it.
func (l *Lot) change(edit func(File) error) error {
	return l.withFile(Write, func(f File) error {
		if err := edit(f); err != nil {
			return err
		}
		return f.Sync()
	})
}

func (l *Lot) uncache() error { return l.withFile(Uncached, func(File) error { return nil }) }
