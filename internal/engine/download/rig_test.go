package download_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/download"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/rebuild"
	"baton/internal/engine/tuning"
	"baton/internal/lab/seeded/world"
)

var trace = flag.Bool("trace-user", false, "print the recipient's events and effects")

const mbit = 1e6

// shape returns a geometry of full rows, whose first piece is the listing.
func shape(pieceBytes, data, parity, rows, stripeRows int) geometry.Geometry {
	return geometry.Geometry{
		ListingBytes: int64(pieceBytes), ContentBytes: int64(rows*data-1) * int64(pieceBytes),
		PieceBytes: pieceBytes, Data: data, Parity: parity, StripeRows: stripeRows,
	}
}

func hashOf(piece frame.Piece) digest.Hash {
	return digest.Hash{1, byte(piece.Row), byte(piece.Lot.Index), byte(piece.Lot.Index >> 8), byte(piece.Lot.Index >> 16)}
}

// A rig is a recipient whose jobs take no time, and relays that do as a test says.
type rig struct {
	complaints []identity.ID
	*world.World
	t       testing.TB
	g       geometry.Geometry
	scale   int // of the timers
	user    *world.Node
	relays  []*relay
	holders [][]*relay // by lot

	room        room
	first       int
	falseParity bool
	unheard     bool
	writeTime   time.Duration
	readTime    time.Duration // for each input of a rebuild, one after another
	diskFreeAt  time.Duration
	refuse      error           // the destination's
	kept        download.Pieces // by an earlier run
	rotten      download.Pieces // on the disk

	wanted    download.Pieces
	got       map[int]bool // whether each piece that was written is right
	written   []int        // in order
	writtenAt []time.Duration
	steps     []string
	warnings  int
	waiting   string
	longest   time.Duration // without a report of progress
	lastBeat  time.Duration
	searches  [download.Everyone + 1]int
}

func newRig(t *testing.T, g geometry.Geometry, relays int, roundTrip time.Duration) *rig {
	return newRigIn(t, world.New(1, world.Regions(roundTrip)), g, relays)
}

func newRigIn(t testing.TB, w *world.World, g geometry.Geometry, relays int) *rig {
	r := &rig{World: w, t: t, g: g, got: map[int]bool{}}
	r.user = r.Add("user", world.Line{Up: 100 * mbit, Down: 100 * mbit})
	r.Trace, r.user.Traced = os.Stdout, *trace
	for range relays {
		r.addRelay()
	}
	for range g.Lots() {
		var chosen []*relay
		for _, i := range r.Rand.Perm(relays)[:3] {
			chosen = append(chosen, r.relays[i])
		}
		r.holders = append(r.holders, chosen)
	}
	return r
}

func (r *rig) addRelay() *relay {
	node := r.Add(fmt.Sprint("relay-", len(r.relays)), world.Line{Region: 1, Up: 100 * mbit, Down: 100 * mbit})
	r.relays = append(r.relays, &relay{Node: node, g: r.g, served: map[frame.Piece]bool{}})
	r.relays[len(r.relays)-1].start()
	return r.relays[len(r.relays)-1]
}

func (r *rig) setLine(bits float64, queue time.Duration) {
	r.user.SetLine(world.Line{Up: bits, Down: bits, Queue: queue})
}

func (r *rig) piece(index int) frame.Piece {
	lot, row := r.g.Locate(index)
	return frame.Piece{Lot: frame.Lot{Index: lot}, Row: row}
}

// An ending is how a download went.
type ending struct {
	err   error
	took  time.Duration
	waste float64 // bytes of pieces received beyond those wanted, as a share of them
	races float64 // the scheduler's budget for races, as such a share
}

// butForRaces leaves the budget for races out of the waste.
func (e ending) butForRaces() ending {
	e.waste -= e.races
	return e
}

// fetch gets the listing and all contents or, with the listing at hand, only some pieces.
func (r *rig) fetch(limit time.Duration, only ...int) ending {
	r.t.Helper()
	pieces := r.g.Pieces() - r.kept.Len()
	r.wanted = download.Between(r.g.ListingPieces(), r.g.Pieces())
	if only != nil {
		r.wanted, pieces = download.Pieces{}, len(only)
		for _, index := range only {
			r.wanted.Add(index)
		}
	}
	r.user.Start(r.newMachine(only == nil), r.do)
	err := r.Run(limit, func() bool { return r.user.Finished })
	if err != nil && !errors.Is(err, world.ErrTimeUp) {
		r.t.Fatal(err)
	} else if err == nil {
		err = r.user.Err
	}
	wanted := float64(pieces * r.g.SealedBytes())
	racing := max(tuning.WasteShare*wanted, float64(2*tuning.FirstWindow)) + float64(tuning.FirstWindow)
	return ending{err, r.Elapsed(), float64(r.user.DataIn)/wanted - 1, racing / wanted}
}

func (r *rig) newMachine(whole bool) *download.Machine {
	return download.New(download.Config{
		Geometry: r.g, Copies: 3, Timers: network.DefaultTimers(max(r.scale, 1)), Limit: r.user.Line().Limit, Listed: !whole, Whole: whole, OnlyProven: r.room.onlyProven,
		IsRoot: func(lot int, hashes []digest.Hash) bool { return slices.Equal(hashes, hashesOf(r.g, lot)) },
	})
}

func (r *rig) do(job machine.Job) {
	tell := r.user.Tell
	switch j := job.(type) {
	case download.Take:
		r.user.After(r.writeTime, func() { tell(r.take(j)) })
	case rebuild.Fold:
		if r.readTime == 0 {
			tell(r.fold(j))
			break
		}
		r.diskFreeAt = max(r.diskFreeAt, r.Elapsed()) + time.Duration(len(j.Parts))*r.readTime
		r.user.After(r.diskFreeAt-r.Elapsed(), func() { tell(r.fold(j)) })
	case download.Search:
		r.searches[j.Reach]++
		tell(r.find(j.Reach))
		tell(download.Searched{Unheard: r.unheard, Listed: r.listed(j.Reach)})
	case download.Audit:
		r.relays[slices.IndexFunc(r.relays, func(m *relay) bool { return m.ID == j.Peer.ID })].audits++
		if j.First {
			r.warnings++
		}
	case download.Complain:
		r.complaints = append(r.complaints, j.Holder)
	case download.Report:
		if r.waiting = j.Waiting; j.Waiting == "" {
			r.longest, r.lastBeat = max(r.longest, r.Elapsed()-r.lastBeat), r.Elapsed()
		}
	default:
		r.steps = append(r.steps, strings.TrimPrefix(fmt.Sprintf("%T", job), "download."))
		tell(r.step(job))
	}
}

func (r *rig) step(job machine.Job) machine.Event {
	switch j := job.(type) {
	case download.Prepare:
		if r.room.onlyProven && !j.Proven {
			r.t.Error("the destination is opened for a listing that is not proven")
		}
		if r.refuse != nil {
			return download.Ended{Err: r.refuse}
		}
		plan := download.Plan{First: r.first, Held: r.kept, Check: r.kept.Len() > 0, Horizon: int64(r.room.pieces * r.g.PieceBytes)}
		for index := range r.g.Pieces() {
			if r.kept.Has(index) {
				r.got[index] = !r.rotten.Has(index)
			} else if r.wanted.Has(index) {
				plan.Fetch.Add(index)
			}
		}
		return plan
	case download.Collect:
		return download.Collected{}
	case download.Check:
		return download.Plan{Fetch: r.rotten}
	case download.Commit:
		for index := range r.g.Pieces() {
			if right, written := r.got[index]; !right && (written || r.wanted.Has(index)) {
				r.t.Errorf("piece %d is wrong or missing at the commit", index)
			}
		}
		return download.Committed{}
	}
	return download.Ended{}
}

func (r *rig) take(job download.Take) download.Taken {
	piece, taken := r.piece(job.Index), download.Taken{Buffer: job.Buffer}
	right := r.user.Buffer(job.Buffer).Verify(piece, job.Bytes)
	if right {
		taken.Hash = hashOf(piece)
	}
	if job.Discard || job.Hash != nil && *job.Hash != taken.Hash {
		return taken
	}
	if r.got[job.Index] || job.Index >= r.g.ListingPieces() && !slices.Contains(r.steps, "Collect") {
		r.t.Errorf("piece %d is written twice, or before the key has come", job.Index)
	}
	r.checkRoom(job)
	r.got[job.Index], taken.Held = right, true
	r.written, r.writtenAt = append(r.written, job.Index), append(r.writtenAt, r.Elapsed())
	return taken
}

func (r *rig) fold(job rebuild.Fold) rebuild.Folded {
	done := rebuild.Folded{Row: job.Row}
	for _, part := range job.Parts {
		piece := job.Recipe.Piece(part.Column)
		right := r.canRead(r.g.Index(piece.Lot.Index, piece.Row)) || part.Hash == nil
		if part.Buffer != 0 {
			right = r.user.Buffer(part.Buffer).Verify(piece, r.g.SealedBytes())
		}
		if !right {
			done.False = append(done.False, part.Column)
		}
	}
	for i, column := range job.Recipe.Wanted {
		r.user.Buffer(job.Sums[i]).Fill(job.Recipe.Piece(column), r.g.SealedBytes(), !r.falseParity)
	}
	return done
}

func (r *rig) find(reach download.Reach) (found download.Found) {
	lots := map[*relay][]int{}
	for lot, holders := range r.holders {
		for _, m := range holders {
			lots[m] = append(lots[m], lot)
		}
	}
	for _, m := range r.relays {
		if reach >= m.hiddenBelow {
			found.Holders = append(found.Holders, download.Holder{Peer: m.Peer(), Lots: delivery.Lots(lots[m]...)})
		}
	}
	return found
}

// listed returns what the keepers say, who know of the lots that honest relays have lost.
func (r *rig) listed(reach download.Reach) (holders []download.Holder) {
	for _, h := range r.find(reach).Holders {
		m := r.relays[slices.IndexFunc(r.relays, func(m *relay) bool { return m.ID == h.Peer.ID })]
		if r.Elapsed() > network.DefaultTimers(max(r.scale, 1)).Probe {
			h.Lots = h.Lots.Without(m.lost)
		}
		holders = append(holders, h)
	}
	return holders
}

func hashesOf(g geometry.Geometry, lot int) (hashes []digest.Hash) {
	for row := range g.LotRows(lot) {
		hashes = append(hashes, hashOf(frame.Piece{Lot: frame.Lot{Index: lot}, Row: row}))
	}
	return hashes
}

// A relay serves every piece at once, but for its faults.
type relay struct {
	*world.Node
	g           geometry.Geometry
	garble      func(lot, row int) bool
	crawl       func(lot, row int) bool // a byte a second
	mute        bool                    // not even that
	damaged     bool                    // it gives hashes, and admits that each piece is bad
	lost        delivery.LotSet         // since the handoff
	refills     bool                    // it is copying those again
	delay       time.Duration           // of each request for a piece, in its queue
	giveUp      func() *wire.Refusal    // its answer after that delay, if it then sends no bytes
	allAtOnce   bool                    // it answers its whole queue when the first request is due
	hangsUp     bool                    // when it is asked for a piece
	refusal     wire.Code
	hashes      func(lot int) []digest.Hash // nil from it is no answer
	hiddenBelow download.Reach
	audits      int
	served      map[frame.Piece]bool

	budget   machine.Budget
	crawling []crawl
	queued   []crawl
}

type crawl struct {
	conn machine.Conn
	frame.Range
	due time.Time
}

type fill struct {
	machine.Work
	buffer machine.Buffer
	frame.Range
}

func (m *relay) start() {
	m.budget, m.crawling, m.queued = machine.Budget{Limit: 1 << 30}, nil, nil
	m.Start(m, func(job machine.Job) {
		f := job.(fill)
		m.Buffer(f.buffer).Put(0, f.Range, m.garble == nil || !m.garble(f.Lot.Index, f.Row))
	})
}

func (m *relay) Step(now time.Time, event machine.Event, out *machine.Effects) {
	switch e := event.(type) {
	case machine.Got:
		m.answer(now, e.Conn, e.Frame, out)
	case machine.Tick:
		for i := range m.crawling {
			c := &m.crawling[i]
			m.send(c.conn, frame.Range{Piece: c.Piece, Offset: c.Offset, Length: 1}, out)
			c.Offset, c.Length = c.Offset+1, c.Length-1
		}
	}
	all := m.allAtOnce && len(m.queued) > 0 && !now.Before(m.queued[0].due)
	for ; len(m.queued) > 0 && (all || !now.Before(m.queued[0].due)); m.queued = m.queued[1:] {
		if c := m.queued[0]; m.giveUp != nil {
			out.Add(machine.Send{Conn: c.conn, Frame: frame.Lack{Range: c.Range, Refusal: m.giveUp()}})
		} else {
			m.send(c.conn, c.Range, out)
		}
	}
	if len(m.crawling)+len(m.queued) > 0 {
		out.Wake(now.Add(time.Second))
	}
}

func (m *relay) answer(now time.Time, conn machine.Conn, got frame.Frame, out *machine.Effects) {
	reply := func(f frame.Frame) { out.Add(machine.Send{Conn: conn, Frame: f}) }
	switch f := got.(type) {
	case frame.Ping:
		reply(frame.Pong(f))
	case frame.Want:
		switch {
		case m.refusal != "":
			reply(frame.Lack{Range: f.Range, Refusal: m.refusal.Refuse("not now")})
		case m.lost.Has(f.Range.Lot.Index) && m.refills:
			reply(frame.Lack{Range: f.Range, Refusal: wire.Unavailable.Refuse("not yet")})
		case m.lost.Has(f.Range.Lot.Index) && m.giveUp == nil:
			reply(frame.Lack{Range: f.Range, Refusal: wire.Unknown.Refuse("lost")})
		case m.hangsUp:
			out.Add(machine.Close{Conn: conn})
		case m.delay > 0:
			m.queued = append(m.queued, crawl{conn, f.Range, now.Add(m.delay)})
		case m.damaged:
			reply(frame.Lack{Range: f.Range, Refusal: wire.Conflict.Refuse("damaged")})
		case m.crawl != nil && m.crawl(f.Range.Lot.Index, f.Range.Row):
			if !m.mute {
				m.crawling = append(m.crawling, crawl{conn: conn, Range: f.Range})
			}
		default:
			m.send(conn, f.Range, out)
		}
	case frame.Cancel:
		cancel := func(c crawl) bool {
			if c.conn == conn && c.Piece == f.Piece {
				reply(frame.Lack{Range: c.Range})
			}
			return c.conn == conn && c.Piece == f.Piece
		}
		m.crawling, m.queued = slices.DeleteFunc(m.crawling, cancel), slices.DeleteFunc(m.queued, cancel)
	case frame.WantHashes:
		switch {
		case m.refusal != "":
			reply(frame.Hashes{Lot: f.Lot, Refusal: m.refusal.Refuse("not now")})
		case m.hashes == nil:
			reply(frame.Hashes{Lot: f.Lot, Pieces: hashesOf(m.g, f.Lot.Index)})
		case m.hashes(f.Lot.Index) != nil:
			reply(frame.Hashes{Lot: f.Lot, Pieces: m.hashes(f.Lot.Index)})
		}
	}
}

func (m *relay) send(conn machine.Conn, r frame.Range, out *machine.Effects) {
	m.served[r.Piece] = true
	buffer, _ := m.budget.Lend(r.Length, out)
	out.Add(fill{buffer: buffer, Range: r})
	out.Add(machine.SendData{Conn: conn, Range: r, From: buffer})
	m.budget.Return(buffer, out)
}
