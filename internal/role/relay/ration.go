package relay

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"baton/internal/core/allowance"
	"baton/internal/core/codec"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// rationFile, in the node's folder, keeps what each user has fetched over a restart.
const rationFile = "ration.cbor"

func (s *shifts) loadRation() {
	var had []allowance.Helping
	data, err := disk.ReadFile(filepath.Join(s.Node.Dir, rationFile))
	if err == nil {
		had, err = codec.Decode[[]allowance.Helping](data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("could not read what each user has fetched; it is counted afresh", "err", err)
	}
	s.ration = allowance.NewRation(s.meter.terms.MonthlyLimit, had)
}

// keepRation saves the ration now and then, and when ctx ends. An idle relay writes nothing, so that its disk can sleep.
func (s *shifts) keepRation(ctx context.Context) {
	const saveEvery = 10 * time.Minute
	var savedBytes int64
	for running := true; running; {
		running = wait.Sleep(ctx, saveEvery) == nil
		tally, _ := s.meter.read()
		helpings, bytes := s.ration.Date(tally.Time), int64(0)
		for _, h := range helpings {
			bytes += h.Bytes
		}
		if bytes == savedBytes {
			continue
		}
		if err := disk.WriteFile(filepath.Join(s.Node.Dir, rationFile), codec.Encode(helpings), 0o600); err != nil {
			s.Log.Warn("could not save what each user has fetched", "err", err)
		} else {
			savedBytes = bytes
		}
	}
}
