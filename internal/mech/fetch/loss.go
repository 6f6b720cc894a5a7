package fetch

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

const (
	// leastEvasion outlasts a holder's rests and the pauses between searches, which a
	// network's time scale does not shorten.
	leastEvasion = 15 * time.Second
	// One bad copy is an everyday event, and no reason to doubt another holder.
	leastRefuters = 2
)

// An outlook is what may still be hoped of a piece's holders, best first.
type outlook int

const (
	hopeful  outlook = iota
	doubtful         // all but one have shown that they have no good copy, and the last has long refused
	hopeless         // all have
)

// refutes reports whether err shows that a holder has no good copy.
func refutes(err error) bool { return errors.Is(err, errWrongBytes) || wire.Unknown.Has(err) }

// evades reports whether err comes from a holder that answers, and neither gives a
// piece nor admits that it can't.
func evades(err error) bool {
	_, refused := errors.AsType[*wire.Refusal](err)
	return refused && !refutes(err)
}

// outlook judges p by its holders' answers. A liar need never admit that it has no
// good copy. So when all other copies are bad, a holder that keeps answering and
// gives no piece at all gets as long as the network takes to replace one. A holder
// that is silent, slow or out of reach is always waited for.
func (p *piece) outlook(holders []*relay, timers network.Timers, now time.Time) outlook {
	var open []tried
	for _, r := range holders {
		if i := p.find(r); i < 0 {
			return hopeful
		} else if !refutes(p.tried[i].err) {
			open = append(open, p.tried[i])
		}
	}
	if len(open) == 0 {
		return hopeless
	}
	refuters := len(slices.DeleteFunc(slices.Clone(p.tried), func(t tried) bool { return !refutes(t.err) }))
	last, patience := open[0], max(timers.Grace+timers.Turn, leastEvasion)
	if len(open) > 1 || refuters < leastRefuters || last.since.IsZero() ||
		now.Sub(last.since) < patience || now.Sub(last.relay.gaveAt) < patience {
		return hopeful
	}
	return doubtful
}

func (r *run) outlook(p *piece) outlook { return r.holders.outlook(p, r.cfg.Network.Timers) }

// loss returns why w can't be completed, or nil while it may be.
func (r *run) loss(w *row) error {
	if p := r.beyondRepair(w, hopeless); p != nil {
		return fault.Integrity.Errorf("%s can't be recovered, and too little of its row is left to rebuild it: %s", r.name(p), p.account())
	}
	if p := r.beyondRepair(w, doubtful); p != nil {
		err := fault.Integrity.Errorf("%s is probably lost: copies of it and of its row are bad, and the last holder keeps refusing: %s", r.name(p), p.account())
		return fault.WithHint(err, "ask the sender to send it again, or run the same command later to go on from here")
	}
	return nil
}

// beyondRepair returns a missing piece if its outlook is least or worse, and so is
// that of more pieces than w has parity. Otherwise it returns nil.
func (r *run) beyondRepair(w *row, least outlook) *piece {
	var gone []*piece
	for _, p := range w.pieces {
		if (slices.Contains(w.missing, p) || !r.has(p)) && r.outlook(p) >= least {
			gone = append(gone, p)
		}
	}
	i := slices.IndexFunc(gone, func(p *piece) bool { return slices.Contains(w.missing, p) })
	if i < 0 || len(gone) <= r.cfg.Geometry.Parity {
		return nil
	}
	return gone[i]
}
