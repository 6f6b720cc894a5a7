package fetch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

var (
	errWrongBytes = errors.New("sent wrong bytes")
	errGone       = wire.Unknown.Refuse("it has said so of another piece of the lot")
	errStalled    = errors.New("stopped sending, or only trickles")
)

// A piece is one that may be fetched, with how its holders failed it. One
// goroutine at a time works on it.
type piece struct {
	holder.Piece
	tried   []tried
	retries int   // how often a holder that sent wrong bytes may be asked again
	mixed   bool  // an heir got it wrong, so each attempt now fetches all of it
	most    int64 // the most bytes that any attempt got
}

type tried struct {
	relay *relay
	peer  network.Peer
	err   error     // the last
	wrong int       // times that it sent wrong bytes
	since time.Time // when its unbroken run of useless answers began; zero if the last answer was none
}

func (p *piece) find(r *relay) int {
	return slices.IndexFunc(p.tried, func(t tried) bool { return t.relay == r })
}

func (p *piece) note(r *relay, peer network.Peer, err error, now time.Time) {
	i := p.find(r)
	if i < 0 {
		i, p.tried = len(p.tried), append(p.tried, tried{relay: r})
	}
	t := &p.tried[i]
	if !evades(err) && !refutes(err) {
		t.since = time.Time{}
	} else if t.since.IsZero() {
		t.since = now
	}
	if t.peer, t.err = peer, err; errors.Is(err, errWrongBytes) {
		t.wrong++
	}
}

// gaveUpOn reports whether r is not to be asked for p.
func (p *piece) gaveUpOn(r *relay) bool {
	i := p.find(r)
	return i >= 0 && p.tried[i].wrong > p.retries
}

// account names the relays that were tried, and what came of each.
func (p *piece) account() string {
	if len(p.tried) == 0 {
		return "no relay says that it holds it"
	}
	var lines []string
	for _, t := range p.tried {
		lines = append(lines, fmt.Sprintf("%s at %s %s", t.peer.ID.Short(), printable.Text(t.peer.Addr), outcome(t.err)))
	}
	return "tried " + strings.Join(lines, "; ")
}

func outcome(err error) string {
	refusal, refused := errors.AsType[*wire.Refusal](err)
	switch {
	case errors.Is(err, errWrongBytes), errors.Is(err, errStalled):
		return "(" + err.Error() + ")"
	case wire.Unknown.Has(err):
		return "(no longer has it)"
	case refused:
		return "(" + refusal.Error() + ")"
	default:
		return "(can't be reached)"
	}
}

// A row is the pieces that can stand in for each other.
type row struct {
	stripe, row int
	pieces      []*piece // by column
	missing     []*piece // wanted, and not delivered yet
}

func (f *Fetcher) newRow(stripe, at int) *row {
	g := f.cfg.Geometry
	r, pieces := &row{stripe: stripe, row: at}, make([]piece, g.Width())
	for column := range pieces {
		pieces[column].Piece = holder.Piece{Delivery: f.cfg.Delivery, Lot: g.Lot(stripe, column), Row: at}
		r.pieces = append(r.pieces, &pieces[column])
	}
	return r
}
