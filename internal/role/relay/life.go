package relay

import (
	"bytes"
	"context"
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/repair"
	"baton/internal/core/roster"
	"baton/internal/remote/announce"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// lifeFile, beside the relay's key, lets a start carry on the life of the last: see [roster.Boot]. If it is lost, old
// or damaged, that only costs announcements and probes.
const lifeFile = "life"

// A savedLife is what [lifeFile] has.
type savedLife struct {
	_       struct{} `cbor:",toarray"`
	Boot    roster.Boot
	Counter uint64 // Held has all changes up to this one
	Held    codec.List[savedHolding]
}

type savedHolding struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Lots     delivery.LotSet
	Told     announce.Told
}

// A lifeEnvelope dates an encoded [savedLife], and guards it against damage.
type lifeEnvelope struct {
	_        struct{} `cbor:",toarray"`
	Saved    int64    // in Unix seconds
	Checksum uint32
	Life     []byte
}

// A life counts the changes of the relay's lots across its starts.
type life struct {
	counter uint64 // at this start
	opened  uint64 // the store's version then
	// unchanged has the deliveries whose keepers know already what the relay held at this start.
	unchanged map[delivery.ID]savedHolding
}

// counterAt returns the counter at a version of the store. A start alone does not raise it, or an old copy of the disk
// could catch up by restarting.
func (l *life) counterAt(version uint64) uint64 { return l.counter + max(version, l.opened) - l.opened }

func (r *relay) lifePath() string { return filepath.Join(r.node.IdentityDir(), lifeFile) }

// beginLife draws the boot of this start. It goes on with the saved life if the store has every lot that is saved with it.
func (r *relay) beginLife() {
	saved, age, ok := r.loadLife()
	r.life = life{counter: 1, opened: r.store.Version()}
	lacks := func(h savedHolding) bool { return h.Lots.Without(r.signedLots(h.Delivery)).Len() > 0 }
	if !ok || r.store.Usage().Missing > 0 || slices.ContainsFunc(saved.Held, lacks) {
		r.boot = roster.NewLife(saved.Boot)
		return
	}
	// Each lot that came after the last save was a change. Without those, an older copy of the disk would uphold what
	// the relay now signs for them.
	r.life.counter = saved.Counter + r.lotsBeyond(saved.Held)
	r.boot, r.life.unchanged = saved.Boot.Next(r.life.counter), map[delivery.ID]savedHolding{}
	if age.Abs() > r.remembered() {
		return
	}
	for _, h := range saved.Held {
		// The relay's own keeper has forgotten all, and need not wait for the roster to say so.
		h.Told.Keepers = slices.DeleteFunc(h.Told.Keepers, func(keeper roster.Boot) bool { return keeper == saved.Boot })
		if len(h.Told.Keepers) > 0 && h.Lots.Equal(r.signedLots(h.Delivery)) {
			r.life.unchanged[h.Delivery] = h
		}
	}
}

// lotsBeyond returns how many more lots the store has signed for than held, all of which it has.
func (r *relay) lotsBeyond(held []savedHolding) uint64 {
	lots := 0
	for _, id := range r.store.Deliveries() {
		lots += r.signedLots(id).Len()
	}
	for _, h := range held {
		lots -= h.Lots.Len()
	}
	return uint64(max(lots, 0))
}

// remembered returns for how long keepers are sure to remember a relay that is away.
func (r *relay) remembered() time.Duration { return repair.NewPolicy(r.net.Timers).Linger / 2 }

func (r *relay) loadLife() (saved savedLife, age time.Duration, ok bool) {
	data, _ := disk.ReadFile(r.lifePath()) // without it, a new life begins
	envelope, err := codec.Decode[lifeEnvelope](data)
	if err != nil || envelope.Checksum != crc32.ChecksumIEEE(envelope.Life) {
		return saved, 0, false
	}
	saved, err = codec.Decode[savedLife](envelope.Life)
	return saved, time.Since(time.Unix(envelope.Saved, 0)), err == nil
}

func (r *relay) signedLots(id delivery.ID) delivery.LotSet {
	if stored := r.store.LotsOf(id); stored != nil {
		return indexes(stored.Signed())
	}
	return delivery.LotSet{}
}

// announceStart tells the keepers of all that the relay holds, unless they know it.
func (r *relay) announceStart() {
	for _, id := range r.store.Deliveries() {
		if h, known := r.life.unchanged[id]; known {
			r.announcer.Resume(id, h.Lots, h.Told)
		} else {
			r.announcer.Changed(id)
		}
	}
	r.life.unchanged = nil
}

// saveLife writes [lifeFile] soon after each change, often enough to date the relay's end, and as the shift ends.
func (r *relay) saveLife(ctx context.Context) error {
	var last []byte
	var lastAt time.Time
	for running := true; running; {
		running = wait.Sleep(ctx, max(r.net.Timers.Probe/4, idleInterval)) == nil
		now := r.presentLife()
		data := codec.Encode(now)
		if bytes.Equal(data, last) && (len(now.Held) == 0 || time.Since(lastAt) < r.remembered()/4) {
			continue
		}
		err := r.node.CheckIdentity()
		if err == nil {
			err = disk.WriteFile(r.lifePath(), codec.Encode(lifeEnvelope{Saved: time.Now().Unix(), Checksum: crc32.ChecksumIEEE(data), Life: data}), 0o600)
		}
		if err != nil {
			r.log.Debug("could not save what the keepers know; a restart will tell them again", "err", err)
			continue
		}
		last, lastAt = data, time.Now()
	}
	return nil
}

// presentLife reads the counter before the lots, and those before what the keepers know, so that a change meanwhile
// makes neither claim too much.
func (r *relay) presentLife() savedLife {
	now := savedLife{Boot: r.boot, Counter: r.life.counterAt(r.store.Version())}
	for _, id := range slices.SortedFunc(slices.Values(r.store.Deliveries()), func(a, b delivery.ID) int { return bytes.Compare(a[:], b[:]) }) {
		if lots := r.signedLots(id); lots.Len() > 0 {
			now.Held = append(now.Held, savedHolding{Delivery: id, Lots: lots, Told: r.announcer.Informed(id)})
		}
	}
	return now
}
