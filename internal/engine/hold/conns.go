package hold

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// These bound what callers can make a relay remember.
const (
	maxRequests     = 1 << 16 // wants, parked frames and the jobs that answer callers
	maxPeerRequests = 4096    // a sender's recipients share its account
	maxConnRequests = 1024
	maxFollows      = 1 << 17
	maxTickets      = 16 // on a connection
	// A request for a job costs as much as this many wants, and so does a list of as many lots.
	jobCost = 16
	// A relay that the roster lacks is believed for this long after the record nodes knew it.
	locatedTime = time.Minute
)

var (
	errBusy      = &wire.Refusal{Code: wire.Busy, Reason: "the relay is busy", RetryAfter: 500 * time.Millisecond}
	errStranger  = wire.Forbidden.Refuse("only the sender, its recipients and relays on the roster may ask")
	errTicket    = wire.Forbidden.Refuse("the ticket is not the sender's for this caller")
	errNotSender = wire.Forbidden.Refuse("only a delivery's sender places its lots and calls its roll")
)

// ErrBarred is the answer to a key for which [Config.Bars] is true.
var ErrBarred = wire.Forbidden.Refuse("the sender has revoked this key, or the network has withdrawn it")

func (m *Machine) barring(c *conn, id delivery.ID) *wire.Refusal {
	if m.Bars != nil && m.Bars(id, c.peer) {
		return ErrBarred
	}
	return nil
}

// callers is the state of the connections that others have dialled.
type callers struct {
	conns     map[machine.Conn]*conn
	parked    []*conn
	locating  map[identity.ID]bool
	followers map[frame.Lot][]*conn // oldest first
	requests  *share.Pool
	askedBy   map[identity.ID]int
	follows   *share.Pool
}

func newCallers() callers {
	return callers{
		conns: map[machine.Conn]*conn{}, locating: map[identity.ID]bool{}, followers: map[frame.Lot][]*conn{},
		requests: share.NewPool(maxRequests), askedBy: map[identity.ID]int{}, follows: share.NewPool(maxFollows),
	}
}

type conn struct {
	id      machine.Conn
	peer    identity.ID
	spliced bool // it passes a middle relay
	closed  bool
	heard   time.Time
	tickets []ticket

	located  time.Time // when the record nodes last answered about the peer
	isRelay  bool      // the record nodes said that it is a relay
	parked   []frame.Frame
	requests int
	jobs     []share.Account // who pays for each job that will answer on it

	follows map[frame.Lot]share.Account
	sends   []*deliveryLots // the deliveries that it has reserved or called the roll for
	acked   int64
	ackedAt time.Time
	passed  *signed.Message // the roots that it was last given
	serving
}

type ticket struct {
	frame.Ticket
	checked, valid bool
}

// A caller is a peer that may read a delivery.
type caller struct {
	account share.Account
	isRelay bool // it is admitted only as a relay
}

func (m *Machine) send(c *conn, f frame.Frame) {
	if !c.closed {
		m.out.Add(machine.Send{Conn: c.id, Frame: f})
	}
}

// refusing counts a refusal that is about to be given.
func (m *Machine) refusing(refusal *wire.Refusal) *wire.Refusal {
	m.CountRefusal(refusal)
	return refusal
}

func (m *Machine) got(e machine.Got) {
	if e.Conn > 0 {
		m.gotFromHolder(e)
		return
	}
	c := m.conns[e.Conn]
	if c == nil {
		return
	}
	switch f := e.Frame.(type) {
	case frame.Data:
		m.gotData(c, f.Range, e.More)
	case frame.Put:
		m.gotPut(c, f)
	case frame.Reserve:
		m.gotReserve(c, f)
	case frame.Roots:
		m.gotRoots(c, f)
	case frame.Forget:
		m.gotForget(c, f)
	case frame.Ticket:
		m.gotTicket(c, f)
	case frame.Cancel:
		m.cancelPut(c, f.Piece)
		m.cancelParked(c, f.Piece)
		m.cancelWants(c, f.Piece)
	case frame.Want, frame.WantHashes, frame.Follow, frame.Roll:
		m.request(c, f)
	case frame.Build, frame.Scrap, frame.Await:
		m.gotForBuilder(c, f)
	}
}

func (m *Machine) gotTicket(c *conn, t frame.Ticket) {
	switch i := slices.IndexFunc(c.tickets, func(old ticket) bool { return old.Delivery == t.Delivery }); {
	case i >= 0 && c.tickets[i].Ticket == t:
	case i >= 0 || len(c.tickets) == maxTickets:
		m.hangUp(c) // so each false signature costs its author a handshake
	default:
		c.tickets = append(c.tickets, ticket{Ticket: t})
	}
}

func deliveryOf(request frame.Frame) delivery.ID {
	switch f := request.(type) {
	case frame.Want:
		return f.Range.Lot.Delivery
	case frame.WantHashes:
		return f.Lot.Delivery
	case frame.Follow:
		return f.Delivery
	case frame.Roll:
		return f.Delivery
	}
	panic("a frame is no request")
}

// request answers a frame that needs a right to read, or parks it until the caller's right can be judged.
func (m *Machine) request(c *conn, request frame.Frame) {
	if c.closed { // an earlier parked frame may have closed it
		return
	}
	by, refusal, wait := m.admit(c, deliveryOf(request))
	if wait || len(c.parked) > 0 {
		if m.park(c, request) {
			return
		}
		refusal = errBusy
	}
	switch f := request.(type) {
	case frame.Want:
		m.gotWant(c, by, f, refusal)
	case frame.WantHashes:
		m.gotWantHashes(c, by, f, refusal)
	case frame.Follow:
		m.gotFollow(c, by, f, refusal)
	case frame.Roll:
		m.gotRoll(c, f, refusal)
	}
}

// admit lets in the sender, the recipients that it named, and relays on the roster.
// Anyone may learn that the relay has nothing of a delivery.
func (m *Machine) admit(c *conn, id delivery.ID) (by caller, refusal *wire.Refusal, wait bool) {
	s := m.deliveries[id]
	switch {
	case s == nil:
		by, _ = m.asRelay(c)
		return by, m.absence(id), false
	case s.admitted == nil:
		if !s.opening && s.unread == nil {
			s.opening = true
			m.out.Add(Open{Delivery: id})
		}
		return by, s.unread, s.opening
	case !s.admitted.Holders.IsZero() && m.isBarred(c, s):
		return by, ErrRestricted, false
	case c.peer == s.admitted.Sender, s.hasDonor(c):
		return caller{account: s.sender()}, m.barring(c, id), false
	}
	if t := m.ticketFor(c, s); t != nil && (t.valid || m.Vouches != nil && m.Vouches(id, c.peer)) {
		return caller{account: s.sender()}, m.barring(c, id), false
	} else if t != nil {
		return by, errTicket, false
	}
	by, sure := m.asRelay(c)
	if by.isRelay {
		return by, nil, false
	}
	if !sure {
		m.locate(network.Peer{ID: c.peer})
	}
	return by, errStranger, !sure
}

func (m *Machine) ticketFor(c *conn, s *deliveryLots) *ticket {
	for i := range c.tickets {
		if t := &c.tickets[i]; t.Delivery == s.id {
			if !t.checked {
				t.checked, t.valid = true, m.Facts.CheckTicket(s.admitted, c.peer, t.Signature) == nil
			}
			return t
		}
	}
	return nil
}

// asRelay charges a caller to its volunteer. Relays that are not on the roster just now share an account.
func (m *Machine) asRelay(c *conn) (by caller, sure bool) {
	listed, ok := m.Facts.Roster().Get(c.peer)
	lately := c.isRelay && m.now.Sub(c.located) < locatedTime
	return caller{share.Volunteer(listed.Volunteer), ok || lately}, ok || lately || c.located.Equal(m.now)
}

func (m *Machine) locate(peer network.Peer) {
	if !m.locating[peer.ID] && len(m.locating) < maxConnRequests {
		m.locating[peer.ID] = true
		m.out.Add(Locate{Peer: peer})
	}
}

// charge counts a request against its connection, peer and account, if it fits.
func (m *Machine) charge(c *conn, account share.Account, cost int) bool {
	fits := c.requests+cost <= maxConnRequests && m.askedBy[c.peer]+cost <= maxPeerRequests && m.requests.Fits(account, int64(cost))
	if fits {
		m.refund(c, account, -cost)
	}
	return fits
}

func (m *Machine) refund(c *conn, account share.Account, cost int) {
	c.requests -= cost
	if m.askedBy[c.peer] -= cost; m.askedBy[c.peer] == 0 {
		delete(m.askedBy, c.peer)
	}
	m.requests.Add(account, -int64(cost))
}

func parkingCost(request frame.Frame) int {
	switch f := request.(type) {
	case frame.Follow:
		return 1 + f.Lots.Len()/jobCost
	case frame.Roll:
		return 1 + (f.Lots.Len()+len(f.Spots))/jobCost
	}
	return 1
}

// park sets a frame aside until its caller's right to read is known. All parked frames share one account.
func (m *Machine) park(c *conn, request frame.Frame) bool {
	if !m.charge(c, share.Account{}, parkingCost(request)) {
		return false
	}
	if c.parked = append(c.parked, request); len(c.parked) == 1 {
		m.parked = append(m.parked, c)
	}
	return true
}

func (m *Machine) unpark(c *conn) []frame.Frame {
	parked := c.parked
	for _, request := range parked {
		m.refund(c, share.Account{}, parkingCost(request))
	}
	c.parked, m.parked = nil, without(m.parked, c)
	return parked
}

func (m *Machine) cancelParked(c *conn, piece frame.Piece) {
	if len(c.parked) == 0 {
		return
	}
	for _, request := range m.unpark(c) {
		if w, ok := request.(frame.Want); ok && w.Range.Piece == piece {
			m.send(c, frame.Lack{Range: w.Range})
		} else {
			m.request(c, request)
		}
	}
}

// resume retries the parked frames of the connections for which concerns returns true.
func (m *Machine) resume(concerns func(*conn) bool) {
	for _, c := range slices.Clone(m.parked) {
		if concerns(c) {
			for _, request := range m.unpark(c) {
				m.request(c, request)
			}
		}
	}
}

func (m *Machine) known(e Known) {
	s := m.deliveries[e.Delivery]
	if s == nil {
		s = &deliveryLots{}
	}
	if s.opening, s.unread = false, e.Refusal; s.admitted == nil {
		s.admitted = e.Admitted
	}
	m.resume(func(c *conn) bool { return deliveryOf(c.parked[0]) == e.Delivery })
	s.unread = nil
}

func (m *Machine) located(e Located) {
	delete(m.locating, e.Peer.ID)
	m.resume(func(c *conn) bool {
		if c.peer == e.Peer.ID {
			c.located, c.isRelay = m.now, e.Found
		}
		return c.peer == e.Peer.ID || !m.locating[c.peer]
	})
	m.locatedHolder(e)
}

// ask starts a job that answers on c, if its account may have one more.
func (m *Machine) ask(c *conn, account share.Account, job machine.Job) bool {
	if !m.charge(c, account, jobCost) {
		return false
	}
	c.jobs = append(c.jobs, account)
	m.out.Add(job)
	return true
}

func (m *Machine) replied(e Reply) {
	if hashes, ok := e.Frame.(frame.Hashes); ok && e.Conn == 0 {
		m.gotHashes(m.Self, hashes)
	} else if c := m.conns[e.Conn]; c != nil {
		m.refund(c, c.jobs[0], jobCost)
		c.jobs = c.jobs[1:]
		m.send(c, e.Frame)
		m.bury(c)
	}
}

// hangUp closes a connection whose peer breaks the rules, or reads nothing.
func (m *Machine) hangUp(c *conn) {
	m.out.Add(machine.Close{Conn: c.id})
	m.forgetConn(c)
}

func (m *Machine) forgetConn(c *conn) {
	if c == nil || c.closed {
		return
	}
	c.closed = true
	m.unpark(c)
	m.unfollowAll(c)
	m.stopServing(c)
	for _, s := range c.sends {
		m.senderLeft(s, c)
	}
	m.bury(c)
}

// bury forgets a closed connection once its jobs have ended. Until then they are charged.
func (m *Machine) bury(c *conn) {
	if c.closed && len(c.jobs) == 0 {
		delete(m.conns, c.id)
	}
}
