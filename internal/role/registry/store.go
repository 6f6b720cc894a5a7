package registry

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/mech/disk"
	"baton/internal/mech/progress"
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
}

type savedClaim struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
	Claim  claim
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
	for wait, alive := leastSave, true; alive; {
		alive = progress.Sleep(ctx, wait) == nil
		var saved *savedView
		if saved, wait = s.unsaved(onDisk); saved == nil {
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

func (s *Service) unsaved(onDisk roster.Cursor) (saved *savedView, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait = max(leastSave, 4*s.pace().Push)
	if s.ledger.Cursor() == onDisk {
		return nil, wait
	}
	saved = &savedView{Format: viewFormat, Ledger: s.ledger.Save()}
	for serial, c := range s.claims {
		saved.Claims = append(saved.Claims, savedClaim{Serial: serial, Claim: c})
	}
	return saved, wait
}
