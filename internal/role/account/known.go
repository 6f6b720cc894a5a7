package account

import (
	"encoding/json"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/home/note"
	"baton/internal/remote/quorum"
)

// known holds the statuses that were last read, so that a listing reads only the
// records that have changed. It is a cache: losing it costs only time.
type known map[delivery.ID]knownStatus

type knownStatus struct {
	Status  Status
	Version digest.Hash // by the catalog from before the read, or zero if the status may differ at that version
}

// knowing returns what may be kept of s, which shows a record that was read after catalog.
func knowing(s Status, found *record.Record, catalog quorum.Catalog) knownStatus {
	if version := catalog.Versions[s.Delivery]; found.HoldsAt(version) {
		return knownStatus{s, version}
	}
	return knownStatus{Status: s}
}

// current returns the status of id, if it is still the latest.
func (k known) current(id delivery.ID, catalog quorum.Catalog) (Status, bool) {
	kept, ok := k[id]
	return kept.Status, ok && kept.Version != digest.Hash{} && kept.Version == catalog.Versions[id]
}

// knownFile has the number of its format in its name.
const knownFile = "statuses.9"

// readCache reads what [writeCache] has stored into value. It reports false if that is missing or damaged.
func readCache[T any](a *Account, file string, value *T) bool {
	data, kept := note.Read[[]byte](a.Home, "finished", a.Home.ID().String(), file)
	return kept && json.Unmarshal(data, value) == nil
}

// writeCache stores value, if it can. It adds a checksum, since damaged JSON often still parses.
func writeCache[T any](a *Account, file string, value T) {
	if data, err := json.Marshal(value); err == nil {
		_ = note.Write(a.Home, "finished", a.Home.ID().String(), file, data)
	}
}

func (a *Account) readKnown() known {
	var kept known
	if !readCache(a, knownFile, &kept) || kept == nil {
		return known{}
	}
	return kept
}

// keepKnown adds statuses, which were read after catalog, to kept. It stores it if
// that spares the next listing a read.
func (a *Account) keepKnown(kept known, catalog quorum.Catalog, statuses []knownStatus) {
	changed := false
	for _, k := range statuses {
		id := k.Status.Delivery
		if _, had := kept.current(id, catalog); !had {
			kept[id] = k
			_, has := kept.current(id, catalog)
			changed = changed || has
		}
	}
	if changed {
		writeCache(a, knownFile, kept)
	}
}

// renamed returns s with the names that v has now.
func (v Viewer) renamed(s Status) Status {
	s.FromName = v.Contacts.NameOf(s.From)
	rename := func(p *Party) {
		if p.ID != (identity.ID{}) {
			p.Name = v.Contacts.NameOf(p.ID)
		}
	}
	rename(&s.CancelledBy)
	rename(&s.TermsBy)
	s.eachPerson(func(r *Recipient) {
		rename(&r.AddedBy)
		rename(&r.RevokedBy)
		if !r.Link {
			r.Name = v.Contacts.NameOf(r.ID)
		}
	})
	return s
}
