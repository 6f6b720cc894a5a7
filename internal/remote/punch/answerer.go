package punch

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"golang.org/x/time/rate"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/system/cache"
)

// These are the most punches a second that a relay begins through each middle relay, with bursts of twice as many.
// Each middle relay has its own limits, so that a lying middle relay can't use up the limits of the others.
const (
	addressRate = 8  // toward one address
	senderRate  = 64 // for the recipients of one sender
)

// failingAfter is how many punches in a row must fail before an earlier success no longer counts.
const failingAfter = 30

var (
	errNoOutside = wire.Unavailable.Refuse("the relay does not know its own address")
	errHopeless  = wire.Unavailable.Refuse("a router on the way changes ports")
	errTooFast   = errors.New("too many punches")
)

// Admit returns who pays for a caller's punches, if the caller may fetch now.
type Admit func(ctx context.Context, from identity.ID, request wire.PunchRequest) (share.Account, error)

// Config is what an [Answerer] needs of its relay.
type Config struct {
	Network *network.Network
	Admit   Admit
	// Punch is [transport.Rendezvous.AnswerPunch].
	Punch func(ctx context.Context, hole transport.Hole, callback wire.CallbackRequest, listen bool) error
	// Listens says that the volunteer allows inbound connections.
	Listens bool
}

// An Answerer is an outbound-only relay's part in punches. It is safe for concurrent use.
type Answerer struct {
	config  Config
	secret  string
	permits *cache.Map[wire.Permit, Grant]

	mu      sync.Mutex
	outside transport.Outside
	rates   *cache.Map[rateKey, *rate.Limiter]
	counts  wire.PunchStatus
	misses  int // since the last punch that worked
}

// A Grant is what a permit stands for.
type Grant struct {
	Payer share.Account

	caller  identity.ID
	request wire.PunchRequest
}

type rateKey struct {
	middle  string
	account share.Account
}

// NewAnswerer returns an Answerer that gives no permit until [Answerer.SetOutside].
func NewAnswerer(config Config) *Answerer {
	return &Answerer{
		config: config, secret: rand.Text(),
		permits: cache.New[wire.Permit, Grant](maxPermits), rates: cache.New[rateKey, *rate.Limiter](maxPermits),
	}
}

// SetOutside says how the relay is seen. The zero value means that it does not know.
func (a *Answerer) SetOutside(outside transport.Outside) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.outside = outside
}

// Serve answers [wire.Punch]. It refuses at once where no punch could work.
func (a *Answerer) Serve(ctx context.Context, from identity.ID, request wire.PunchRequest) (none wire.PunchReply, _ error) {
	payer, err := a.config.Admit(ctx, from, request)
	if err != nil {
		return none, err
	}
	if err := a.config.Network.CheckIP(ipOf(request.IP)); err != nil {
		return none, wire.Forbidden.Refuse(err.Error())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !a.outside.IP.IsValid():
		return none, errNoOutside
	case !a.outside.Steady, !request.Steady && !a.config.Listens:
		return none, errHopeless
	}
	// A caller that asks again replaces its own permit, and so can't push out those of others.
	permit := wire.Permit(digest.Sum("punch permit", []byte(a.secret), from[:], request.Delivery[:]))
	a.permits.Add(permit, Grant{payer, from, request})
	return wire.PunchReply{Permit: permit, IP: a.outside.IP.As16()}, nil
}

// Granted reports whether a callback request asks for a punch, by a permit of this relay.
func (a *Answerer) Granted(callback wire.CallbackRequest) (Grant, bool) {
	return a.permits.Get(wire.Permit(callback.Caller))
}

// Answer punches for a callback request that came through a middle relay, if its caller may still fetch.
func (a *Answerer) Answer(ctx context.Context, middle string, callback wire.CallbackRequest, grant Grant) error {
	if _, err := a.config.Admit(ctx, grant.caller, grant.request); err != nil {
		return err
	}
	ip := ipOf(grant.request.IP)
	if !a.allow(middle, share.Address(transport.Site(ip)), addressRate) || !a.allow(middle, grant.Payer, senderRate) {
		return errTooFast
	}
	err := a.config.Punch(ctx, transport.Hole{Middle: middle, IP: ip}, callback, a.config.Listens)
	if err == nil || errors.Is(err, transport.ErrNoCrossing) && grant.request.Steady { // other failures are not the fault of this relay's router
		a.count(err == nil)
	}
	return err
}

func (a *Answerer) allow(middle string, account share.Account, perSecond int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := rateKey{middle, account}
	limiter, ok := a.rates.Get(key)
	if !ok {
		limiter = rate.NewLimiter(rate.Limit(perSecond), 2*perSecond)
		a.rates.Add(key, limiter)
	}
	return limiter.Allow()
}

func (a *Answerer) count(worked bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.counts.Tried++
	if a.misses++; worked {
		a.counts.Worked++
		a.misses = 0
	}
}

// Status says whether punching works for this relay.
func (a *Answerer) Status() wire.PunchStatus {
	a.mu.Lock()
	defer a.mu.Unlock()
	status := a.counts
	switch {
	case !a.outside.IP.IsValid():
		status.State = wire.PunchUnknown
	case !a.outside.Steady:
		status.State = wire.PunchImpossible
	case status.Tried == 0:
		status.State = wire.PunchUntried
	case status.Worked > 0 && a.misses < failingAfter:
		status.State = wire.PunchWorks
	default:
		status.State = wire.PunchFails
	}
	return status
}
