package repair

import (
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/wire"
)

// Backlog returns this keeper's part of what is wrong with the delivery. Summed
// over the keepers, each lot and the delivery count once.
//
// A keeper reports the short lots for which it comes first, and leaves out those
// that repair is not behind with: they are being uploaded, wait for a reboot, or
// have their copies anywhere. The first keeper reports the rest.
func (d *Duty) Backlog(now time.Time) (b wire.Backlog) {
	if d.reassess(now); !d.Keeping() {
		return b
	}
	var whole placement.Health
	for _, s := range d.troubled {
		if s.young {
			continue
		}
		for lot, l := range s.short {
			count := s.Counts[d.cfg.Geometry.Column(lot)]
			inGrace := l.turns != nil && !l.turns.parked && now.Before(l.turns.from)
			if inGrace || l.housed || count.Sources == 0 && s.Lost > 0 {
				continue
			}
			endangered := count.Endangered(d.cfg.Copies)
			if endangered {
				whole.Endangered++
			}
			if now.Before(l.restUntil) || d.ahead(lot) > 0 {
				continue
			}
			if b.Lots++; endangered {
				b.Endangered++
			}
		}
	}
	if d.self > 0 {
		return b
	}
	whole.Lost = d.lost()
	if b.Lost = whole.Lost; whole.Verdict() == placement.Lost {
		b.LostDeliveries = 1
	} else if whole.Verdict() == placement.Endangered {
		b.EndangeredDeliveries = 1
	}
	return b
}

// lost counts the lost lots of the stripes that are known to have been uploaded.
func (d *Duty) lost() (lots int) {
	for _, s := range d.stripes {
		if s == nil && d.uploaded {
			lots += d.cfg.Geometry.Width()
		} else if s != nil && !s.young && (d.uploaded || !s.signedAt.IsZero()) {
			lots += s.Lost
		}
	}
	return lots
}

func (d *Duty) ahead(lot int) int {
	return Turn(d.cfg.Delivery, lot, d.keepers, &d.keepers[d.self])
}
