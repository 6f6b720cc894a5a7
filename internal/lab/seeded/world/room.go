package world

import (
	"cmp"
	"io"
	"slices"

	"baton/internal/engine/tuning"
)

// work notes that a connection serves a transfer, so that it is not closed to make room.
func (s *socket) work() {
	if s.dialled {
		s = s.peer
	}
	if s.node.link.MaxAccepted > 0 {
		s.busyUntil = s.lane.now + tuning.Round
	}
}

// makeRoom closes the longest idle of the callers' connections if there are too many. If all others are at work, that is the newest.
func (p *process) makeRoom() {
	most := p.node.link.MaxAccepted
	if most == 0 {
		return
	}
	var accepted []*socket
	for _, s := range p.sockets {
		if !s.dialled {
			accepted = append(accepted, s)
		}
	}
	if len(accepted) > most {
		slices.MinFunc(accepted, func(a, b *socket) int {
			return cmp.Or(cmp.Compare(max(a.began, a.busyUntil), max(b.began, b.busyUntil)), a.number-b.number)
		}).fail(io.EOF)
	}
}
