package registry

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	viewFormat = 1
	leastSave  = time.Second // between saves; a large network's are paced like its news
)

// A savedView is soft state: without it, a node knows every relay again within
// one round of check-ins.
type savedView struct {
	Format int
	Ledger roster.SavedLedger
	Claims []savedClaim

	Departures wire.Absences    `cbor:",omitzero"`
	Drained    []network.Serial `cbor:",omitempty"`
}

// A savedClaim ties an invite to the relay that spent it under format 1, when
// relays did not join.
type savedClaim struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
	Claim  struct {
		_      struct{} `cbor:",toarray"`
		Relay  identity.ID
		Absent time.Duration
	}
}

// ClaimedByAnother reports whether a relay other than id spent an invite under
// format 1. The invite stays that one's, until it is upgraded and joins.
func (s *Service) ClaimedByAnother(invite network.Serial, id identity.ID) bool {
	return slices.ContainsFunc(s.claims, func(c savedClaim) bool { return c.Serial == invite && c.Claim.Relay != id })
}

// ClaimedBy reports whether the relay id spent an invite under format 1.
func (s *Service) ClaimedBy(invite network.Serial, id identity.ID) bool {
	return slices.ContainsFunc(s.claims, func(c savedClaim) bool { return c.Serial == invite && c.Claim.Relay == id })
}

func (s *Service) viewPath() string { return filepath.Join(s.config.Node.StoreDir, "roster.cbor") }

func (s *Service) load() savedView {
	var saved savedView
	data, err := disk.ReadFile(s.viewPath())
	if err == nil {
		saved, err = codec.Decode[savedView](data)
	}
	if err == nil && saved.Format == viewFormat {
		return saved
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.config.Log.Warn("the saved view of the roster is unreadable; starting without it", "format", saved.Format, "err", err)
	}
	return savedView{}
}

// saveLoop saves each new state, and the last one when ctx ends.
func (s *Service) saveLoop(ctx context.Context) {
	var onDisk roster.Cursor
	failing := false
	for pause, alive := leastSave, true; alive; {
		alive = wait.Sleep(ctx, pause) == nil
		var saved *savedView
		if saved, pause = s.unsaved(onDisk); saved == nil {
			continue
		}
		err := s.config.Node.CheckStore()
		if err == nil {
			err = disk.WriteFile(s.viewPath(), codec.Encode(saved), 0o600)
		}
		if err == nil {
			onDisk = saved.Ledger.At
		} else if !failing {
			s.config.Log.Warn("can't save the view of the roster", "err", err)
		}
		failing = err != nil
	}
}

func (s *Service) unsaved(onDisk roster.Cursor) (saved *savedView, pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause = max(leastSave, 4*s.pace().Push)
	if s.ledger.Cursor() == onDisk {
		return nil, pause
	}
	return &savedView{Format: viewFormat, Ledger: s.ledger.Save(), Claims: s.claims, Departures: s.departures, Drained: s.drained}, pause
}
