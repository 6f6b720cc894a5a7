package registry

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

const (
	// In a smaller network, or for less news, a relay's call to another costs more than it saves this node.
	leastCirculation, leastPassedOn = 2048, 64
	// drawLasts is for how long relays keep their places in the tree, and so their connections. Since the places
	// change, each relay passes on about as much as it fetches.
	drawLasts = time.Hour
)

// An edition is a [roster.Edition] with its news.
type edition struct {
	from, at roster.Cursor
	signed   signed.Message
	news     []byte
}

// seal makes an edition of what has changed since the last one. It needs s.mu.
func (s *Service) seal() {
	from, at := s.sealed, s.ledger.Cursor()
	if s.sealed = at; from == at {
		return
	}
	s.sharedAt = time.Time{} // the shared replies lack it
	if len(s.members) < leastCirculation || !s.ledger.Covers(from) {
		s.editions = nil
		return
	}
	delta, released := s.ledger.Since(from)
	news := codec.Encode(roster.News{Delta: delta, Released: released})
	if len(news) > wire.MaxNewsBytes {
		s.editions = nil
		return
	}
	turn := binary.BigEndian.AppendUint64(nil, uint64(time.Now().Truncate(drawLasts).Unix()))
	head := roster.Edition{At: at, News: roster.NewsHash(news), Draw: digest.Sum("edition draw", at.Epoch[:], turn)}
	s.editions = append(s.editions, edition{from, at, signed.Sign(s.config.Node.Key, s.config.Node.Network.ID, head), news})
	s.editions = slices.Delete(s.editions, 0, max(len(s.editions)-roster.KeptEditions, 0))
}

// editionsSince returns the editions that a relay at from lacks, which may be none. It returns false if the relay is
// to get the news itself. It needs s.mu.
func (s *Service) editionsSince(from roster.Cursor) (lacking []signed.Message, ok bool) {
	if len(s.editions) == 0 || from.Epoch != s.sealed.Epoch || from.Version < s.editions[0].from.Version ||
		!s.ledger.Covers(from) || s.ledger.Behind(from) < leastPassedOn {
		return nil, false
	}
	for _, e := range s.editions {
		if e.at.Version > from.Version {
			lacking = append(lacking, e.signed)
		}
	}
	return lacking, true
}

// serveNews serves [wire.News].
func (s *Service) serveNews(_ context.Context, from identity.ID, head signed.Message) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[from] == nil {
		return nil, wire.Forbidden.Refuse("editions are for the relays on the roster")
	}
	for _, e := range s.editions {
		if e.signed.Signature == head.Signature {
			s.metrics.editions.Inc()
			return e.news, nil
		}
	}
	return nil, wire.Unknown.Refuse("that edition is not kept")
}
