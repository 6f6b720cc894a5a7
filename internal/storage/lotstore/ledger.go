package lotstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// LedgerFile lists the lots that a relay has signed for. It lies beside the relay's key and not in the store, so
// that an old copy of the store, or a folder whose disk is not mounted, can't pass for a whole one.
//
// It is a log of pages, and each write appends new pages, so a power cut can't tear an earlier entry. A page has a
// checksum of the rest, a count, and that many entries. An entry is a delivery, a lot, and when the lot was last
// read in full. The last entry for a lot counts. docs/design/formats.md has the layout.
const LedgerFile = "signed-lots"

const (
	newLedgerFile  = LedgerFile + ".new"
	pageHeadBytes  = crc32.Size + 2
	entryBytes     = digest.Size + 4 + 8
	entriesPerPage = (buffer.PageBytes - pageHeadBytes) / entryBytes
	// The file is written anew once it has twice the pages that it needs, and sparePages more.
	sparePages = 16
	// maxLedgerBytes is a hundred times what the fullest relay needs.
	maxLedgerBytes = 1 << 30
)

// These stand in an entry in place of a time in Unix seconds.
const (
	notRead = 0  // no full read is known, as for a lot that an earlier release stored
	struck  = -1 // the relay is no longer responsible for the lot
	missed  = -2 // the relay is responsible for the lot, but has run without its file
)

// ErrLedger says that the list of signed lots can't be read or written.
var ErrLedger = errors.New("the list of signed lots beside the relay's key")

type lotName struct {
	delivery delivery.ID
	lot      int
}

// A ledger is [LedgerFile], with the changes that are not saved yet.
type ledger struct {
	fs FS

	turn  wait.Mutex // held while the file is written; guards pages, last and ended
	pages int64      // in the file, or -1 if it must be written anew
	last  []byte     // the last of those pages
	ended uint64     // the number of the last write that succeeded

	mu      sync.Mutex
	readAt  map[lotName]int64 // of every listed lot
	unsaved map[lotName]int64
	begun   uint64 // the number of the last write that has taken the unsaved changes
}

// openLedger reads the ledger, and skips pages that fail their checksum. The store then lists their lots again, if
// it has them.
func openLedger(folder FS) (*ledger, error) {
	l := &ledger{fs: folder, pages: -1, readAt: map[lotName]int64{}, unsaved: map[lotName]int64{}}
	size, err := folder.Size(LedgerFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return l, nil
	case err != nil:
		return nil, err
	case size > maxLedgerBytes:
		return nil, fmt.Errorf("it has %d bytes, which is too many", size)
	}
	f, err := folder.Open(LedgerFile, Cached)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	page := buffer.New(buffer.PageBytes)
	for l.pages = 0; l.pages*buffer.PageBytes < size; l.pages++ {
		clear(page)
		if _, err := f.ReadAt(page, l.pages*buffer.PageBytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		l.takePage(page)
		l.last = page
	}
	return l, nil
}

func (l *ledger) takePage(page []byte) {
	count := int(binary.BigEndian.Uint16(page[crc32.Size:]))
	if count > entriesPerPage || binary.BigEndian.Uint32(page) != crc32.Checksum(page[crc32.Size:], castagnoli) {
		return
	}
	for entry := range slices.Chunk(page[pageHeadBytes:][:count*entryBytes], entryBytes) {
		name := lotName{delivery.ID(entry[:digest.Size]), int(binary.BigEndian.Uint32(entry[digest.Size:]) % delivery.MaxLots)}
		l.apply(name, int64(binary.BigEndian.Uint64(entry[digest.Size+4:])))
	}
}

func encodePages(entries map[lotName]int64) []byte {
	pages, count := buffer.New(pagesFor(len(entries))*buffer.PageBytes), 0
	for name, readAt := range entries {
		page, place := pages[count/entriesPerPage*buffer.PageBytes:], count%entriesPerPage
		entry := page[pageHeadBytes+place*entryBytes:]
		copy(entry, name.delivery[:])
		binary.BigEndian.PutUint32(entry[digest.Size:], uint32(name.lot))
		binary.BigEndian.PutUint64(entry[digest.Size+4:], uint64(readAt))
		binary.BigEndian.PutUint16(page[crc32.Size:], uint16(place+1))
		count++
	}
	for page := range slices.Chunk(pages, buffer.PageBytes) {
		binary.BigEndian.PutUint32(page, crc32.Checksum(page[crc32.Size:], castagnoli))
	}
	return pages
}

func pagesFor(entries int) int { return max(1, (entries+entriesPerPage-1)/entriesPerPage) }

func (l *ledger) apply(name lotName, readAt int64) {
	if readAt == struck {
		delete(l.readAt, name)
	} else {
		l.readAt[name] = readAt
	}
}

// note lists a lot, with the time of its last full read. A zero time means unknown.
func (l *ledger) note(name lotName, readAt time.Time) {
	if readAt.IsZero() {
		l.set(name, notRead)
	} else {
		l.set(name, max(readAt.Unix(), notRead))
	}
}

// strike takes a lot off the list.
func (l *ledger) strike(name lotName) { l.set(name, struck) }

func (l *ledger) set(name lotName, readAt int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, listed := l.readAt[name]; listed || readAt != struck {
		l.apply(name, readAt)
		l.unsaved[name] = readAt
	}
}

// listed returns every lot, and when it was last read in full if that is known.
func (l *ledger) listed() map[lotName]time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	lots := make(map[lotName]time.Time, len(l.readAt))
	for name, readAt := range l.readAt {
		if lots[name] = (time.Time{}); readAt > notRead {
			lots[name] = time.Unix(readAt, 0)
		}
	}
	return lots
}

// had reports whether a lot is listed, and not known to be missing.
func (l *ledger) had(name lotName) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	readAt, listed := l.readAt[name]
	return listed && readAt != missed
}

// save makes all changes so far durable. Callers that wait for their turn together share one append and one sync.
func (l *ledger) save() error { return l.write(false) }

// compact is [ledger.save], but writes the file anew if most of it is out of date.
func (l *ledger) compact() error { return l.write(true) }

// write also writes the file anew if another program has deleted or replaced it.
func (l *ledger) write(mayCompact bool) error {
	l.mu.Lock()
	earlier := l.begun
	l.mu.Unlock()
	l.turn.Lock()
	defer l.turn.Unlock()
	if l.ended > earlier && !mayCompact { // another write has saved the caller's changes; later ones are their makers' to save
		return nil
	}
	l.mu.Lock()
	l.begun++
	anew := l.pages < 0 || mayCompact && l.pages > int64(2*pagesFor(len(l.readAt))+sparePages)
	var pages []byte
	if !anew && len(l.unsaved) > 0 {
		pages = encodePages(l.unsaved)
	}
	clear(l.unsaved)
	l.mu.Unlock()
	if err := l.store(pages, anew); err != nil {
		l.pages = -1 // nobody knows what a failed sync has left
		return fmt.Errorf("%w can't be saved: %w", ErrLedger, err)
	}
	l.ended = l.begun
	return nil
}

func (l *ledger) store(pages []byte, anew bool) error {
	if err := l.fs.Present(); err != nil {
		return err
	}
	if !anew {
		if err := l.extend(pages); !errors.Is(err, disk.ErrReplaced) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return l.replace()
}

// extend appends pages, of which there may be none, if the file is as it was left.
func (l *ledger) extend(pages []byte) error {
	end := l.pages*buffer.PageBytes - int64(len(l.last))
	if err := confirm(l.fs, LedgerFile, Cached, end, l.last); err != nil || pages == nil {
		return err
	}
	f, err := l.fs.Open(LedgerFile, WriteWarm)
	if err != nil {
		return err
	}
	if err := errors.Join(write(f, pages, l.pages*buffer.PageBytes, true), f.Close()); err != nil {
		return err
	}
	return l.confirmEnd(end, slices.Concat(l.last, pages)) // an older copy may have come just before the file was opened
}

func (l *ledger) replace() error {
	l.mu.Lock()
	pages := encodePages(l.readAt)
	l.mu.Unlock()
	f, err := l.fs.Create(newLedgerFile, WriteWarm, 0, int64(len(pages)))
	if err != nil {
		return err
	}
	if err := errors.Join(write(f, pages, 0, true), f.Close()); err != nil {
		return err
	}
	if err := l.fs.SyncAfter(func() error { return l.fs.Rename(newLedgerFile, LedgerFile) }); err != nil {
		return err
	}
	return l.confirmEnd(0, pages)
}

// confirmEnd checks that the file under the ledger's name has pages at offset, and notes them as its end.
func (l *ledger) confirmEnd(offset int64, pages []byte) error {
	l.pages, l.last = (offset+int64(len(pages)))/buffer.PageBytes, slices.Clone(pages[len(pages)-buffer.PageBytes:])
	return confirm(l.fs, LedgerFile, Cached, offset, pages)
}
