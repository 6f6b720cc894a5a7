package relay

import (
	"sync"
	"time"

	"baton/internal/core/wire"
	"baton/internal/mech/lotstore"
)

// A piece whose further parts don't come for this long is dropped.
const partsPatience = 10 * time.Second

// assemblies are the pieces that senders are putting in parts. Each holds its
// share of the intake, which bounds them.
type assemblies struct {
	mu   sync.Mutex
	open map[assemblyKey]*assembly
}

type assemblyKey struct {
	lot        *lotstore.Lot
	row, parts int
	try        uint64
}

type assembly struct {
	key     assemblyKey
	lend    func() (loan, error) // the same loan for every part
	loan    loan
	claimed [wire.MaxParts]bool
	reading int // requests that may write to the piece
	missing int
	failed  bool
	expiry  *time.Timer
}

// putPart reads one part of a piece. The request that brings the last stores it.
func (r *relay) putPart(in *inbound, part wire.Part) error {
	a, err := r.parts.join(assemblyKey{in.lot, in.row, part.Of, part.Try}, part.Index, func() (loan, error) {
		return r.borrow(in.Context(), in, r.intake)
	})
	if err != nil {
		return err
	}
	lent, err := a.lend()
	if err == nil {
		from, to := part.Range(len(lent.Sealed))
		err = r.readBody(in, lent.Sealed[from:to], func(int) {})
	}
	if whole := r.parts.leave(a, lent, err); !whole {
		return err
	}
	return r.takeFromSender(in, lent)
}

// join claims a part, so that no two requests write the same bytes.
func (s *assemblies) join(key assemblyKey, index int, borrow func() (loan, error)) (*assembly, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.open[key]
	if a == nil {
		a = &assembly{key: key, lend: sync.OnceValues(borrow), missing: key.parts}
		a.expiry = time.AfterFunc(partsPatience, func() { s.expire(a) })
		if s.open == nil {
			s.open = map[assemblyKey]*assembly{}
		}
		s.open[key] = a
	}
	if a.claimed[index] || a.failed {
		return nil, wire.Conflict.Refuse("the part came before, or another has failed")
	}
	a.claimed[index] = true
	a.reading++
	return a, nil
}

// leave ends a part, and reports whether the piece is whole and now the caller's.
func (s *assemblies) leave(a *assembly, lent loan, err error) (whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.reading--
	a.missing--
	a.loan, a.failed = lent, a.failed || err != nil
	switch {
	case a.missing == 0 && !a.failed:
		a.loan = loan{}
		s.drop(a)
		return true
	case a.failed && a.reading == 0:
		s.drop(a)
	default:
		a.expiry.Reset(partsPatience)
	}
	return false
}

func (s *assemblies) expire(a *assembly) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.reading == 0 && s.open[a.key] == a {
		s.drop(a)
	}
}

func (s *assemblies) drop(a *assembly) {
	a.expiry.Stop()
	delete(s.open, a.key)
	if a.loan.Piece != nil {
		a.loan.release()
	}
}
