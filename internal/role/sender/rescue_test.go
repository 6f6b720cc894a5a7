package sender

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/mech/progress"
)

// A model runs the sender's ledger and rules against relays without sockets.
type model struct {
	*upload
	reaches func(from, to *relay) bool
	signs   func(*relay) bool
	puts    int
}

func newModel(t *testing.T, seed uint64) *model {
	t.Helper()
	g, err := geometry.Plan(100, 20e6)
	if err != nil {
		t.Fatal(err)
	}
	var entries []roster.Relay
	for i := range 200 {
		entries = append(entries, roster.Relay{ID: identity.ID{byte(i)}, Volunteer: strconv.Itoa(i), Capacity: 1e12, Free: 1e12, Uplink: 125e6})
	}
	opts := Options{Log: slog.New(slog.DiscardHandler), Progress: progress.New(func(string) {})}
	admitted := &statement.Admitted{Offer: statement.Offer{Geometry: g, Copies: 3}}
	u := newUpload(opts, admitted, nil, roster.New(entries), nil)
	u.placer = newPlacer(g, 3, u.roster, rand.New(rand.NewPCG(seed, 1)))
	for _, entry := range entries {
		u.relays[entry.ID] = &relay{Relay: entry, holdings: map[int]*holding{}, unsigned: map[int]*holding{}}
	}
	u.open, u.roundTrip = u.stripes, 150*time.Millisecond
	u.open[0].roots, u.open[0].rooted = &signed.Message{}, u.clock
	return &model{upload: u, reaches: func(_, _ *relay) bool { return true }, signs: func(*relay) bool { return true }}
}

// run returns how long it takes until every lot has its copies.
func (m *model) run(t *testing.T, limit time.Duration) time.Duration {
	t.Helper()
	for s := m.stripes[0]; !s.done(); m.clock += tick {
		if m.clock > limit {
			t.Fatalf("after %v and %d puts, some lot still lacks its copies", limit, m.puts)
		}
		m.judgeLag(tick)
		m.rescueLots()
		m.dismissSpares(s)
		if err := m.place(time.Unix(0, int64(m.clock))); err != nil {
			t.Fatal(err)
		}
		for _, l := range s.lots {
			m.swarm(l)
			m.send(l)
		}
	}
	return m.clock
}

// swarm lets each holder copy one row, or sign.
func (m *model) swarm(l *lot) {
	for _, h := range l.holdings {
		if h.reserved = true; h.rows.Len() == l.rows && m.signs(h.relay) {
			h.sign()
		}
		for _, peer := range l.holdings {
			if rows := slices.Collect(peer.rows.Without(h.rows).All()); len(rows) > 0 && m.reaches(peer.relay, h.relay) {
				rows, row := h.rows, rows[0]
				rows.Add(row)
				h.have(rows)
				break
			}
		}
	}
}

// send puts the first row that the sender would.
func (m *model) send(l *lot) {
	for row := range delivery.FirstRows(l.rows).Without(l.settled()).All() {
		if h := m.entry(&parcel{piece: piece{lot: l.index, row: row, sealed: make([]byte, 1)}}, time.Time{}); h != nil {
			m.received(h, row)
			h.acked = delivery.RowSet{}
			m.puts++
		}
		return
	}
}

func (m *model) once() int { return m.g.Rows() * m.g.Width() }

func TestHealthyHoldersGetEachPieceOnceAndNoSpare(t *testing.T) {
	m := newModel(t, 1)
	m.run(t, time.Minute)
	for l := range m.openLots() {
		if len(l.holdings) != 3 {
			t.Errorf("lot %d has %d holders", l.index, len(l.holdings))
		}
	}
	if m.puts != m.once() {
		t.Errorf("%d puts for %d pieces", m.puts, m.once())
	}
}

// One relay in ten reaches only half of the others, and one in twenty never signs.
func TestHalfReachableHoldersCostSeconds(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(t, seed)
		m.reaches = func(from, to *relay) bool {
			a, b := uint64(from.ID[0]), uint64(to.ID[0])
			return a%10 != 0 && b%10 != 0 || rand.NewPCG(seed+a*b, a+b).Uint64()%2 == 0
		}
		m.signs = func(r *relay) bool { return r.ID[0]%20 != 1 }
		if m.run(t, 4*stallTime); m.puts > m.once()*11/10 {
			t.Errorf("seed %d: %d puts for %d pieces", seed, m.puts, m.once())
		}
	}
}

// The first holder of a row passes it to nobody. Each spare copies the other
// rows, which must not make the lot seem to move.
func TestSparesDoNotHideARowThatOneHolderKeeps(t *testing.T) {
	m := newModel(t, 1)
	if err := m.place(time.Now()); err != nil {
		t.Fatal(err)
	}
	l := m.lot(0)
	keeper := l.holdings[0]
	for row := range l.rows {
		m.received(keeper, row)
	}
	m.received(l.holdings[1], 0)
	m.reaches = func(from, _ *relay) bool { return from != keeper.relay }
	m.run(t, 2*stallTime)
}

func TestSendEndsWhereNoRelayReachesAnother(t *testing.T) {
	m := newModel(t, 1)
	m.reaches = func(_, _ *relay) bool { return false }
	if m.run(t, 10*time.Minute); m.puts > 4*m.once() {
		t.Errorf("%d puts for 3 copies of %d pieces", m.puts, m.once())
	}
}

func TestSendEndsWhereHalfOfTheRelaysNeverSign(t *testing.T) {
	m := newModel(t, 1)
	m.signs = func(r *relay) bool { return r.ID[0]%2 == 0 }
	m.run(t, 10*time.Minute)
}

// Where every disk stands still, more holders would only fill more disks.
func TestAStallOfAllGetsFewSpares(t *testing.T) {
	m := newModel(t, 1)
	m.signs = func(*relay) bool { return m.clock > 2*stallTime }
	m.run(t, time.Minute)
	holdings := 0
	for l := range m.openLots() {
		holdings += len(l.holdings)
	}
	if spares := holdings - 3*m.g.Lots(); spares > maxRescues*maxSpares {
		t.Errorf("%d spares", spares)
	}
}

// The row is sent again as soon as its holder is written off, long before a rescue.
func TestARowThatOneHolderKeepsIsSentAgainEarly(t *testing.T) {
	m := newModel(t, 1)
	if err := m.place(time.Now()); err != nil {
		t.Fatal(err)
	}
	keeper := m.lot(0).holdings[0]
	m.received(keeper, 0)
	m.reaches = func(from, _ *relay) bool { return from != keeper.relay }
	m.run(t, stallTime*3/4)
}
