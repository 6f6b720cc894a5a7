package allowance

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

const (
	// A user may always fetch what a relay holds of a delivery this many times.
	freeDownloads = 2
	// One user's further downloads, of all deliveries together, may take one part in this many of the monthly limit.
	repeatPart = 10
	// maxHelpings bounds what a relay remembers. Beyond it, the smaller half is forgotten.
	maxHelpings = 4096
)

// A Helping is what one user has fetched of one delivery.
type Helping struct {
	User     digest.Hash // of the user's id, so that the relay's disk names no recipient
	Delivery delivery.ID
	Bytes    int64
	Repeated int64     // of Bytes, those beyond the free downloads
	Since    time.Time // zero until the next [Ration.Date]
}

// A Ration keeps one user's repeated downloads from using up a relay's monthly limit. It is safe for concurrent use.
type Ration struct {
	most int64 // the bytes that one user may repeat

	mu       sync.Mutex
	users    map[digest.Hash]map[delivery.ID]Helping
	helpings int
}

// NewRation returns the ration under a monthly limit, given what [Ration.Date] last returned.
func NewRation(monthlyLimit int64, had []Helping) *Ration {
	r := &Ration{most: monthlyLimit / repeatPart}
	r.keepOnly(had)
	return r
}

// Take counts bytes that a user is about to get of a delivery, of which the relay holds held bytes. It reports false,
// and counts nothing, if they are beyond the user's ration.
func (r *Ration) Take(id delivery.ID, user identity.ID, bytes, held int64) bool {
	name := digest.Sum("ration", user[:])
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.users[name][id]
	h.User, h.Delivery, h.Bytes = name, id, h.Bytes+bytes
	if h.Bytes-h.Repeated > freeDownloads*held {
		repeated := bytes
		for _, other := range r.users[name] {
			repeated += other.Repeated
		}
		if repeated > r.most {
			return false
		}
		h.Repeated += bytes
	}
	if r.put(h); r.helpings > maxHelpings {
		all := r.all()
		slices.SortFunc(all, func(a, b Helping) int {
			return cmp.Or(cmp.Compare(b.Repeated, a.Repeated), cmp.Compare(b.Bytes, a.Bytes))
		})
		r.keepOnly(all[:maxHelpings/2])
	}
	return true
}

// Date takes a time that has certainly passed, forgets the helpings that began a month before it, and returns the rest.
func (r *Ration) Date(now time.Time) []Helping {
	r.mu.Lock()
	defer r.mu.Unlock()
	var kept []Helping
	for _, h := range r.all() {
		if h.Since.IsZero() {
			h.Since = now
		}
		if now.Sub(h.Since) < month {
			kept = append(kept, h)
		}
	}
	r.keepOnly(kept)
	return kept
}

func (r *Ration) all() (all []Helping) {
	for _, helpings := range r.users {
		all = slices.AppendSeq(all, maps.Values(helpings))
	}
	return all
}

func (r *Ration) keepOnly(helpings []Helping) {
	r.users, r.helpings = map[digest.Hash]map[delivery.ID]Helping{}, 0
	for _, h := range helpings {
		r.put(h)
	}
}

func (r *Ration) put(h Helping) {
	if r.users[h.User] == nil {
		r.users[h.User] = map[delivery.ID]Helping{}
	}
	if _, known := r.users[h.User][h.Delivery]; !known {
		r.helpings++
	}
	r.users[h.User][h.Delivery] = h
}
