package repair

import (
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
)

// Reporters is how many of a delivery's keepers, from the first in rank, report its loss.
const Reporters = 2

const (
	// Repair is behind if more than this percentage is overdue. Churn alone keeps a few percent of the lots short.
	behindPercent = 15
	// A sender can ask for more copies than there are volunteers left, so only a lot with fewer copies than this
	// counts as strain.
	strainCopies = 3
)

// Backlog returns this keeper's part of what is wrong with the delivery. Summed
// over the keepers, each lot and the delivery count once in each figure.
//
// A keeper reports the overdue lots for which it comes first. The first keeper
// reports the rest, and the second repeats the losses.
func (d *Duty) Backlog(now time.Time) (b wire.Backlog) {
	if d.reassess(now); !d.Keeping() {
		return b
	}
	var whole placement.Health
	d.eachOverdue(now, func(l *shortage, count placement.Count) {
		endangered := count.Endangered(d.cfg.Copies)
		if endangered {
			whole.Endangered++
		}
		if now.Before(l.restUntil) || d.ahead(l) > 0 {
			return
		}
		if b.Lots++; endangered {
			b.Endangered++
		}
	})
	if d.self >= Reporters {
		return b
	}
	if whole.Lost = d.lost(); d.cfg.Copies > 1 && placement.LonePort(d.roster, nil) && d.uploaded {
		whole.Endangered = d.cfg.Geometry.Lots()
	}
	switch verdict := d.verdict(whole); {
	case verdict == placement.Lost && d.self == 0:
		b.Lost, b.LostDeliveries = whole.Lost, 1
	case verdict == placement.Lost:
		b.SecondLost, b.SecondLostDeliveries = whole.Lost, 1
	case verdict == placement.Endangered && d.self == 0:
		b.EndangeredDeliveries = 1
	}
	return b
}

// SeemsLost reports whether this keeper is one that reports losses, and knows too few holders of some stripe. It
// is false while many listed relays are silent: they may hold anything, and asking all relays would add to their load.
func (d *Duty) SeemsLost(now time.Time) bool {
	d.reassess(now)
	return d.Keeping() && d.self < Reporters && d.lost() > 0 && d.silent() == nil
}

// verdict judges the delivery, and does not treat silence as evidence of a loss. A relay that does not answer may
// hold anything, unless a fresh roster has dropped it.
func (d *Duty) verdict(shown placement.Health) placement.Verdict {
	possible := shown
	for _, c := range d.down {
		if c.listed {
			possible.Lost = 0
		}
	}
	if !d.fresh || possible.Lost > 0 && d.remnantsMaySave() {
		possible.Lost = 0
	}
	return custody.Verdict(shown, possible)
}

// remnantsMaySave reports whether damaged lots may have enough rows for every stripe that is lost without them.
func (d *Duty) remnantsMaySave() bool {
	remnants := custody.Remnants{}
	for _, c := range d.contacts {
		if !c.isDown() && !c.distrusted() {
			remnants.Add(c.remnants)
		}
	}
	for index, s := range d.stripes {
		counts := make([]placement.Count, d.cfg.Geometry.Width())
		if s != nil {
			counts = s.Counts
		}
		if len(remnants) == 0 || !remnants.Save(d.cfg.Geometry, index, counts) {
			return false
		}
	}
	return true
}

// eachOverdue visits the short lots whose repair is overdue. It leaves out lots that are being uploaded, that wait
// for a holder's reboot, that have enough copies counting strays or in one region, or that are lost.
func (d *Duty) eachOverdue(now time.Time, visit func(l *shortage, count placement.Count)) {
	for _, s := range d.troubled {
		if s.young {
			continue
		}
		for _, l := range s.short {
			count := s.Counts[d.cfg.Geometry.Column(l.lot)]
			inGrace := l.turns != nil && !l.turns.parked && now.Before(l.turns.from)
			if !inGrace && !l.housed && !l.seemsWhole && !count.OnlyConfined(d.cfg.Copies) && (count.Sources > 0 || s.Lost == 0) {
				visit(l, count)
			}
		}
	}
}

// A Strain says how far repair is behind. It is measured in bytes, so that many small deliveries that their senders
// have made unrepairable carry almost no weight.
type Strain struct{ Kept, Overdue int64 }

// Behind reports whether more is overdue than churn explains.
func (s Strain) Behind() bool { return s.Overdue > s.Kept/100*behindPercent }

// Weigh adds the delivery to s.
func (d *Duty) Weigh(s *Strain, now time.Time) {
	if d.reassess(now); !d.Keeping() {
		return
	}
	g := d.cfg.Geometry
	s.Kept += g.UploadBytes()
	d.eachOverdue(now, func(l *shortage, count placement.Count) {
		if count.Anywhere < min(d.cfg.Copies, strainCopies) && !now.Before(l.restUntil) {
			s.Overdue += g.LotBytes(l.lot)
		}
	})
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
