package sim

// A cause is why a copy was ordered.
type cause uint8

const (
	holderLeft cause = iota // for good
	holderAway              // with it the lot would have its copies
	uncounted               // enough holders are up, but one is outside the window or over its share
	lotGone                 // it is rebuilt from its stripe
	causes
)

func (d *job) causeOf(s *stripe, column int) cause {
	switch l := s.lots[column]; {
	case int(l.live) >= d.copies():
		return uncounted
	case int(l.stored) >= d.copies():
		return holderAway
	default:
		return holderLeft
	}
}

// noteRepair counts bytes that an ordered fill has moved.
func (t *totals) noteRepair(f *fill, bytes int64) {
	if f.rebuild {
		t.repairBytes[lotGone] += bytes
	} else {
		t.repairBytes[f.cause] += bytes
	}
}
