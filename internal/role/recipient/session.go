package recipient

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// A session is one command's work on a delivery that has been handed off.
type session struct {
	Options
	*tasks
	finder *finder
	named  *identity.Key     // the key that the sender has named: the user's, or its link's
	relays *transport.Client // authenticates with the key named, unless the sender is withdrawn
	// heals says that it needs the package's key, and may not sign for it.
	heals bool
	looks bool          // it saves no contents and signs nothing, so a deputy may run it
	clock *follow.Clock // dates its statements

	download statement.DownloadID // names its lease
	reported bool                 // it has tried to take that lease

	// Set by load.
	record   *record.Record
	me       record.Recipient
	geometry geometry.Geometry

	stepped    bool          // it has signed a step, which outdates an earlier failure
	lotRoots   []digest.Hash // set by loadLotRoots
	halfMerged bool          // see [dest.HalfMerged]; a reception has found the destination so
	published  string        // where a reception has given the files their final names

	activity atomic.Int64                     // counts the progress that no meter shows
	seen     atomic.Pointer[record.Recipient] // see lastSeen
}

// plainSession returns a session that calls only record nodes, and runs no tasks.
func plainSession(opts Options) *session {
	if opts.Records == nil {
		opts.Records = quorum.New(opts.Home.Network, opts.Home.Key, opts.Client)
	}
	s := &session{Options: opts, named: opts.Home.Key, relays: opts.Client, clock: &follow.Clock{Network: opts.Home.Network, Client: opts.Client}}
	rand.Read(s.download[:])
	return s
}

// newSession starts fetching the roster. The caller must close the session.
func newSession(ctx context.Context, opts Options) *session {
	s := plainSession(opts)
	s.tasks = newTasks(ctx)
	if opts.SingleNodeRead != nil {
		s.Record = opts.SingleNodeRead.Record
	}
	s.finder = newFinder(s)
	opts.Progress.Name(opts.Delivery.String())
	opts.Progress.Phase("reading the record", 0)
	return s
}

func (s *session) close() {
	if s.stop(); s.relays != s.Client {
		s.relays.Close()
	}
}

// localPhase starts a phase of work on the user's own disk whose progress can't be measured. It counts as progress
// for as long as that disk answers, so that no timeout ends the sync of a huge package.
func (s *session) localPhase(ctx context.Context, name string) (done func()) {
	s.Progress.Phase(name, 0)
	return s.localWork(ctx)
}

// localWork is [session.localPhase] within the present phase.
func (s *session) localWork(ctx context.Context) (done func()) {
	if s.offDisk() { // no drive speaks for it
		return func() {}
	}
	pulse := newTasks(ctx)
	pulse.spawn(func(ctx context.Context) {
		for drive := (disk.Pulse{Dir: s.Out}); wait.Sleep(ctx, reportEvery) == nil; {
			if drive.Beats() && s.Progress.Snapshot().Waiting == "" {
				s.activity.Add(1)
				s.Progress.Advance(0)
			}
		}
	})
	return pulse.stop
}

// read gets the record, unless the caller has just done so. It estimates the round trip as a third of the read's
// time: two handshakes and the call.
func (s *session) read(ctx context.Context) (*record.Record, error) {
	if ahead := s.Record; ahead != nil {
		s.Record = nil
		return ahead, nil
	}
	began := time.Now()
	rec, err := s.Records.Read(ctx, s.Delivery)
	if err == nil && s.RoundTrip == 0 {
		s.RoundTrip = time.Since(began) / 3
	}
	return rec, err
}

// confirmed waits until a quorum has confirmed the session's record.
func (s *session) confirmed(ctx context.Context) error {
	if s.SingleNodeRead == nil {
		return nil
	}
	return wait.Until(ctx, s.SingleNodeRead.Confirmed)
}

// load waits until the delivery is handed off to this recipient.
func (s *session) load(ctx context.Context) error {
	return s.Progress.Retry(ctx, func() (err error) {
		if s.record, err = s.read(ctx); err != nil {
			return err
		}
		s.geometry = s.record.Whole()
		me, err := s.ownEntry(s.record)
		if err != nil {
			return err
		}
		return s.actAs(ctx, me)
	})
}

// ownEntry returns this user's entry in rec, or why there is nothing to receive. A user who has signed may go on
// after the delivery's end, to check what they got.
func (s *session) ownEntry(rec *record.Record) (record.Recipient, error) {
	me, named := s.line(rec)
	switch {
	case named && me.State == record.Complete:
		return me, nil
	case rec.State == record.Cancelled || rec.State == record.Expired:
		return me, ended(rec)
	case named && me.State == record.Revoked:
		return me, revoked(rec)
	case !named && rec.Sender == s.Home.Key.ID():
		return me, fault.NotFound.Errorf("you sent delivery %s, and are not one of its recipients", rec.ID.Short())
	case !named:
		return me, fault.NotFound.Errorf("you are not a recipient of delivery %s", rec.ID.Short())
	case rec.Seal == nil || rec.Certificate == nil:
		return me, fault.Later.Errorf("the sender is still uploading")
	}
	return me, nil
}

// barred takes the result of reading the record, and returns why this user may fetch nothing more, or nil. A
// revocation holds even for a user who has signed. Record nodes that are away bar nobody.
func (s *session) barred(rec *record.Record, err error) error {
	if errors.Is(err, quorum.ErrWithdrawn) {
		return fault.NotFound.Wrap(err)
	} else if err != nil {
		return nil //nolint:nilerr // see above
	}
	me, _ := rec.Recipient(s.Home.Key.ID())
	if deputy, is := s.deputysLine(rec); is {
		s.seen.Store(&deputy)
		return nil
	}
	switch s.seen.Store(&me); {
	case me.Revoked:
		return revoked(rec)
	case me.State != record.Complete && (rec.State == record.Cancelled || rec.State == record.Expired), rec.OnlyLent() && !s.released():
		return ended(rec)
	}
	if slices.ContainsFunc(rec.Lines(s.Home.Key.ID()), func(line record.Recipient) bool { return line.ID == s.me.ID && line.Revoked }) {
		return errOtherKey
	}
	return nil
}

func revoked(rec *record.Record) error {
	return fault.NotFound.Errorf("the sender has revoked your access to delivery %s", rec.ID.Short())
}

// ended says why a delivery can't be fetched any more.
func ended(rec *record.Record) error {
	why := "was received by all its recipients, and the relays have deleted it"
	switch {
	case rec.State == record.Cancelled && rec.Declined:
		why = "was cancelled by the maker of its upload link"
	case rec.State == record.Cancelled && rec.CancelledBy != identity.ID{}:
		why = "was cancelled by its sender's deputy"
	case rec.State == record.Cancelled:
		why = "was cancelled by its sender"
	case rec.State == record.Expired:
		why = "has expired"
	case rec.OnlyLent():
		why = "was received by all its recipients, and has ended"
	}
	return fault.WithHint(fault.NotFound.Errorf("delivery %s %s", rec.ID.Short(), why), "ask the sender to send it again")
}

// pieceAt returns the piece that holds a byte of the contents.
func pieceAt(g geometry.Geometry, off int64) int {
	return g.ListingPieces() + int(off/int64(g.PieceBytes))
}

func (s *session) pieceAt(off int64) int { return pieceAt(s.geometry, off) }

// released reports whether the relays no longer serve the delivery to this user.
func (s *session) released() bool {
	return len(s.record.Release) > 0 || s.record.OnlyLent() && s.me.ID != identity.ID{} && !s.healsLender()
}

// healsLender reports whether a deputy is healing a delivery that only a later version keeps.
func (s *session) healsLender() bool {
	_, asDeputy := s.deputysLine(s.record)
	return s.heals && asDeputy && s.record.OnlyLent()
}

func (s *session) attachment(ctx context.Context, hash digest.Hash) ([]byte, error) {
	return progress.Await(ctx, s.Progress, func() ([]byte, error) { return s.Records.Attachment(ctx, s.Delivery, hash) })
}

func (s *session) loadLotRoots(ctx context.Context) error {
	joined, err := s.attachment(ctx, s.record.Seal.LotRoots)
	if err == nil {
		s.lotRoots, err = s.record.OpenSeal(joined)
	}
	return err
}

func (s *session) unwrap(ctx context.Context, attachment, commitment digest.Hash) (crypt.Key, error) {
	wrapped, err := s.attachment(ctx, attachment)
	if err != nil {
		return crypt.Key{}, err
	}
	return crypt.Unwrap(wrapped, s.named, s.Delivery, commitment)
}
