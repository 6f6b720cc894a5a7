// Package share charges what a relay has to whoever uses it: lots and space to
// the sender's invite, and repairs to the volunteer who orders them. Nobody gets more
// than a share, and repair keeps a part that nobody else can take.
//
// Nothing here has a clock or does I/O, and nothing is safe for concurrent use.
package share

import (
	"net/netip"

	"baton/internal/core/identity"
)

// An Account is who is charged. Keys cost nothing, so none is an account by itself.
type Account struct {
	sender    identity.ID
	volunteer string
	address   netip.Prefix
}

// Sender returns the account of the invite that admitted a sender. Its offers and
// their recipients share it.
func Sender(id identity.ID) Account { return Account{sender: id} }

// Volunteer returns the account that all of a volunteer's relays share.
func Volunteer(name string) Account { return Account{volunteer: name} }

// Address returns the account of callers that have shown nothing but where they are.
func Address(source netip.Prefix) Account { return Account{address: source} }

// smallShares is how many accounts, each at its limit, it takes to fill a pool's
// last quarter.
const smallShares = 32

// A Pool is a resource that can't be taken back. Three quarters go to whoever comes
// first, so a relay with one user serves it fully. The rest is for accounts that
// hold next to nothing: one item, or a [smallShares]th of that quarter.
type Pool struct {
	size, used int64
	held       map[Account]int64
}

// NewPool returns an unused pool.
func NewPool(size int64) *Pool { return &Pool{size: size, held: map[Account]int64{}} }

// Fits reports whether a may take cost more.
func (p *Pool) Fits(a Account, cost int64) bool { return fits(p.size, p.used, p.held[a], cost) }

// Room returns how many items of cost 1 a may take.
func (p *Pool) Room(a Account) int64 {
	small := max(1, p.size/4/smallShares) - p.held[a]
	return max(0, p.size-p.size/4-p.used, min(small, p.size-p.used))
}

func fits(size, used, held, cost int64) bool { return fitsBeside(size/4, size, used, held, cost) }

// fitsBeside is a [Pool]'s rule, with so much of size kept for the accounts that hold next to nothing.
func fitsBeside(kept, size, used, held, cost int64) bool {
	small := held == 0 || held+cost <= kept/smallShares
	return used+cost <= size-kept || small && used+cost <= size
}

// Add charges cost to a, whether or not it fits. A negative cost gives back.
func (p *Pool) Add(a Account, cost int64) {
	if cost == 0 {
		return
	}
	p.used += cost
	if p.held[a] += cost; p.held[a] == 0 {
		delete(p.held, a)
	}
}

// Held returns what a is charged.
func (p *Pool) Held(a Account) int64 { return p.held[a] }

// Used returns what all are charged.
func (p *Pool) Used() int64 { return p.used }

// Size returns what there is.
func (p *Pool) Size() int64 { return p.size }

// repairPart says that one part in so many of a table, of bandwidth or of a buffer is reserved for repair.
const repairPart = 8

func forUsers(size int64) int64 { return size - size/repairPart }

// A Split is a [Pool] of which a part is kept for repair. Users take only from
// the rest, and repair from all that is free.
type Split struct{ users, repair *Pool }

// NewSplit returns an unused resource, of which repair keeps an eighth.
func NewSplit(size int64) *Split { return &Split{NewPool(forUsers(size)), NewPool(size)} }

// Fits reports whether a may take cost more.
func (s *Split) Fits(a Account, forRepair bool, cost int64) bool {
	if forRepair {
		return fits(s.repair.size-s.users.used, s.repair.used, s.repair.held[a], cost)
	}
	// What repair holds beyond its own part is not there for users.
	return fits(min(s.users.size, s.repair.size-s.repair.used), s.users.used, s.users.held[a], cost)
}

// Add charges cost to a, whether or not it fits. A negative cost gives back.
func (s *Split) Add(a Account, forRepair bool, cost int64) {
	if forRepair {
		s.repair.Add(a, cost)
	} else {
		s.users.Add(a, cost)
	}
}

// Held returns what a is charged.
func (s *Split) Held(a Account) int64 { return s.users.held[a] + s.repair.held[a] }

// ByUsers returns what all are charged, apart from repair.
func (s *Split) ByUsers() int64 { return s.users.used }
