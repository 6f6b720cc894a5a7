package bucket

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/files/objectstore"
	"baton/internal/system/progress"
)

// A Store puts deliveries into the buckets of one server.
type Store struct {
	*Client
	// Notes returns the home's folder for what is known of a delivery's objects. It need not exist.
	Notes func(delivery.ID) string
}

// A deposit is a package on its way into a bucket.
type deposit struct {
	Store
	objectstore.Order
	out, top  place // around the package, and its own
	layout    listing.Layout
	facts     facts
	probed    bool
	copyBytes int64
	reading   *semaphore.Weighted // see [deposit.withBytes]
	notes     *notes
	found     map[string]object // what the latest listing had at top and below it
	others    []otherVersion
	like      map[string]likeness // by key, of the objects that may have to go
	oldFiles  string              // see [objectstore.Outcome]

	ctx       context.Context // of the uploads; its cause is the first failure
	fail      context.CancelCauseFunc
	uploads   sync.WaitGroup
	spool     *spool
	beginning sync.Mutex // so an object gets one upload

	mu      sync.Mutex
	targets []target // by entry
	kept    *reader  // of the objects that were there before this run
}

// A target is the object of one entry.
type target struct {
	state  objectstore.State
	there  voucher // of what is under its key
	unread bool    // this run has written it, and the server has checked no checksum
}

// Open implements [objectstore.Store].
func (s Store) Open(ctx context.Context, order objectstore.Order) (_ objectstore.Deposit, err error) {
	out, err := parse(order.Out)
	if err != nil {
		return nil, err
	}
	d := &deposit{Store: s, Order: order, copyBytes: copyBytes, like: map[string]likeness{}, out: out, top: out.child(order.Listing.Name), layout: order.Listing.Layout(), targets: make([]target, len(order.Listing.Entries))}
	d.reading = semaphore.NewWeighted(aheadBytes)
	d.Consent.Replace = slices.Sorted(slices.Values(d.Consent.Replace))
	if err := d.refuseUnfit(); err != nil {
		return nil, err
	} else if d.notes, err = s.openNotes(order.ID, d.top); err != nil {
		return nil, err
	}
	d.ctx, d.fail = context.WithCancelCause(ctx)
	scratch := filepath.Join(s.Notes(order.ID), "parts."+filepath.Base(s.notesFile(order.ID, d.top)))
	_ = os.RemoveAll(scratch) // a killed run may have left it; if it stays, it only takes room
	d.spool = newSpool(scratch)
	if err := d.survey(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *deposit) key(entry int) string { return keyOf(d.top, d.Listing, entry) }

// hasObject reports whether entry i is stored as an object. A folder is, if nothing else would show it.
func hasObject(l *listing.Listing, i int) bool {
	return l.Entries[i].Kind != listing.Folder || i+1 == len(l.Entries) || int(l.Entries[i+1].Parent) != i
}

// wanted returns the wanted entries that have objects, as far as keep agrees.
func (d *deposit) wanted(keep func(entry int) bool) (entries []int) {
	for i := range d.targets {
		if d.Only.Has(i) && hasObject(d.Listing, i) && keep(i) {
			entries = append(entries, i)
		}
	}
	return entries
}

// survey compares a listing with the notes, and probes the server unless all seems to be there.
func (d *deposit) survey(ctx context.Context) (err error) {
	if d.found, err = d.listWithTop(ctx, d.top); err != nil {
		return err
	} else if d.others, err = d.recallOthers(); err != nil {
		return err
	}
	for i, e := range d.Listing.Entries {
		o, t := d.found[d.key(i)], &d.targets[i]
		switch t.there = voucherOf(o); {
		case !o.exists() || o.size != e.Size || e.Kind == listing.Symlink:
		case e.Size == 0 || o.etag != "" && d.notes.saved[i].covers(o):
			t.state = objectstore.Saved
		default:
			t.state = objectstore.Unverified
		}
	}
	if err := d.refuseConflicts(ctx, nil); err != nil {
		return err
	}
	if len(d.wanted(func(i int) bool { return d.targets[i].state == objectstore.Missing })) > 0 {
		if err := d.probeOnce(ctx); err != nil {
			return err
		}
	}
	for _, entry := range slices.Collect(maps.Keys(d.notes.uploads)) {
		if err := d.resume(ctx, entry); err != nil {
			return err
		}
	}
	d.readKept(func(t target) bool { return t.state != objectstore.Missing })
	return nil
}

func (d *deposit) probeOnce(ctx context.Context) error {
	if d.probed {
		return nil
	} else if err := d.probe(ctx); err != nil {
		return err
	}
	if d.probed = true; !d.facts.conditions {
		progress.From(ctx).Warn("this server has no conditional writes, so what another program puts under the package's keys meanwhile may be overwritten")
	}
	return nil
}

// readKept has ReadAt read some objects from the server.
func (d *deposit) readKept(which func(target) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	objects := make([]object, len(d.targets))
	for i, t := range d.targets {
		if which(t) {
			objects[i] = object{key: d.key(i), etag: t.there.ETag, size: d.Listing.Entries[i].Size}
		}
	}
	if d.kept != nil {
		d.kept.Refresh()
	}
	d.kept = d.newReader(d.ctx, d.top, d.Listing, d.Only, objects)
}

func (d *deposit) State(entry int) objectstore.State { return d.targets[entry].state }

func (d *deposit) Settle(ctx context.Context, wrong []int) error {
	if err := d.refuseConflicts(ctx, wrong); err != nil {
		return err
	}
	for _, i := range wrong {
		d.targets[i].state = objectstore.Missing
	}
	for _, i := range d.wanted(func(i int) bool { return d.targets[i].state != objectstore.Missing }) {
		if err := d.save(i, d.targets[i].there); err != nil {
			return err
		} else if err := d.abort(ctx, d.top, d.notes, i); err != nil {
			return err
		}
	}
	if len(wrong) > 0 {
		if err := d.probeOnce(ctx); err != nil {
			return err
		}
	}
	d.readKept(func(t target) bool { return t.state == objectstore.Saved })
	d.kept.ahead = 0 // from now on only a rebuild reads, and the spool needs the memory
	if err := d.setAsideReplaced(ctx); err != nil {
		return err
	}
	return d.makeWay(ctx)
}

// save notes that the object which v covers has an entry's bytes.
func (d *deposit) save(entry int, v voucher) error {
	d.mu.Lock()
	d.targets[entry] = target{state: objectstore.Saved, there: v}
	d.mu.Unlock()
	return d.notes.vouch(entry, v)
}

// eachUnit calls visit for the share of each wanted object or part in a range, until it fails.
func (d *deposit) eachUnit(r listing.Range, visit func(id unitID, size, off int64, from, to int64) error) error {
	for span := range d.layout.Spans(r) {
		size := d.Listing.Entries[span.Entry].Size
		step := partBytes(size)
		for from, off := span.From, span.FileOff; from < span.To && d.Only.Has(span.Entry); {
			start := off / step * step
			length := min(span.To-from, start+step-off)
			if err := visit(unitID{span.Entry, int32(off/step) + 1}, min(step, size-start), off-start, from, from+length); err != nil {
				return err
			}
			from, off = from+length, off+length
		}
	}
	return nil
}

// isSent reports whether the server has a unit.
func (d *deposit) isSent(id unitID) bool {
	d.mu.Lock()
	state := d.targets[id.entry].state
	if d.mu.Unlock(); state == objectstore.Saved {
		return true
	}
	d.notes.mu.Lock()
	defer d.notes.mu.Unlock()
	u := d.notes.uploads[id.entry]
	return u != nil && u.parts[id.part].ETag != ""
}

var errPassedOn = errors.Join(errors.New("those bytes are not at hand"), fs.ErrNotExist)

func (d *deposit) Kept(r listing.Range) bool {
	return nil == d.eachUnit(r, func(id unitID, _, _, _, _ int64) error {
		if !d.isSent(id) {
			return errPassedOn
		}
		return nil
	})
}

func (*deposit) Horizon() int64 { return horizonBytes }

// ReadAt gives what waits in the spool, and the objects that were whole before this run.
func (d *deposit) ReadAt(p []byte, off int64) error {
	d.mu.Lock()
	kept := d.kept
	d.mu.Unlock()
	whole := listing.Range{Off: off, Length: int64(len(p))}
	if kept.Has(whole) {
		return kept.ReadAt(p, off)
	}
	return d.eachUnit(whole, func(id unitID, _, in, from, to int64) error {
		if kept.objects[id.entry].exists() {
			return kept.ReadAt(p[from:to], off+from)
		}
		return d.spool.read(id, p[from:to], in)
	})
}

// WriteAt waits only for uploads, which end without any further write.
func (d *deposit) WriteAt(p []byte, off int64) error {
	err := d.eachUnit(listing.Range{Off: off, Length: int64(len(p))}, func(id unitID, size, in, from, to int64) error {
		if d.isSent(id) {
			return nil
		}
		full, err := d.spool.write(id, size, p[from:to], in)
		if full == nil {
			return err
		}
		done, err := d.spool.admit(d.ctx, full)
		if err != nil {
			return err
		}
		d.uploads.Go(func() {
			defer done()
			if err := d.send(d.ctx, full); err != nil {
				d.fail(err)
			}
		})
		return nil
	})
	if d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	return err
}

func (d *deposit) Close() error {
	d.fail(context.Canceled)
	d.uploads.Wait()
	d.spool.close()
	d.notes.close()
	return nil
}
