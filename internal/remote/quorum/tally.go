package quorum

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

// A tally turns the nodes' refusals into one error. It believes a refusal only
// from more nodes than may lie or be left out of a quorum.
type tally struct {
	net       *network.Network
	delivery  delivery.ID
	good      int
	back      int // of those that failed, how many serve again, so that the next try can do without a silent one
	heard     []identity.ID
	errs      []error
	unreached []network.Peer  // the nodes whose calls failed with no reply
	refusals  []*wire.Refusal // those that are more than temporary trouble
	released  bool            // a refusal proved it
}

func (t *tally) count(node network.Peer, err error) {
	if t.heard = append(t.heard, node.ID); err == nil {
		t.good++
		return
	}
	t.errs = append(t.errs, err)
	if chain.Unanswered(err) {
		t.unreached = append(t.unreached, node)
	}
	refusal, ok := errors.AsType[*wire.Refusal](err)
	if errors.Is(err, transport.ErrBusy) {
		refusal, ok = ErrOverloaded, true
	}
	if !ok || refusal.Code == wire.Unavailable {
		return
	}
	t.refusals = append(t.refusals, refusal)
	t.released = t.released || refusal.Code == wire.Released && refusal.Release.Check(t.net, t.delivery) == nil
}

func (t *tally) spare() int { return len(t.net.Records) - t.net.Quorum() }

// settling reports whether the nodes that are still silent are worth only a short wait.
// Those that could decide a split vote get their whole time, since the caller may give up.
func (t *tally) settling() bool {
	return t.hopeless() || t.good+t.back >= t.net.Quorum() || t.good+len(t.refusals) >= t.net.Quorum() && !t.split()
}

// split reports whether a quorum has answered, and only nodes that can never agree keep it from being one.
func (t *tally) split() bool {
	against := 0
	for _, refusal := range t.refusals {
		if refusal.Code == wire.Conflict || refusal.Code == wire.Released {
			against++
		}
	}
	return t.good < t.net.Quorum() && t.good+against >= t.net.Quorum()
}

func (t *tally) hopeless() bool { return len(t.errs) > t.spare() }

// verdict returns the error on which enough nodes agree, or nil.
func (t *tally) verdict() error {
	if t.released {
		return ErrReleased
	}
	votes := map[wire.Code]int{}
	for _, refusal := range t.refusals {
		if votes[refusal.Code]++; votes[refusal.Code] > max(t.spare(), t.net.Faulty) {
			return t.explain(t.joined(refusal))
		}
	}
	return nil
}

// joined returns refusal with all the reasons that nodes gave for its code, so that a liar's reason is never the
// only one shown.
func (t *tally) joined(refusal *wire.Refusal) *wire.Refusal {
	var reasons []string
	all := *refusal
	for _, other := range t.refusals {
		if other.Code == refusal.Code && !slices.Contains(reasons, other.Reason) {
			reasons, all.Spent = append(reasons, other.Reason), all.Spent || other.Spent
		}
		all.Ending = all.Ending || other.Ending
	}
	all.Reason = strings.Join(reasons, "; another record node says: ")
	return &all
}

// shortfall says what became of each node that did not agree.
func (t *tally) shortfall(what string) string {
	var causes []string
	for _, node := range t.net.Records {
		if !slices.Contains(t.heard, node.ID) {
			causes = append(causes, transport.Blame(node, errors.New("no answer yet")).Error())
		}
	}
	shut := 0
	for _, err := range t.errs {
		if obstacle := transport.OnTheWay(err); obstacle == nil {
			causes = append(causes, err.Error())
		} else if shut++; shut > t.spare() { // it alone leaves no quorum
			return what + ": " + obstacle.Error()
		} else if shut == 1 {
			causes = slices.Insert(causes, 0, obstacle.Error())
		}
	}
	const mostShown = 3
	return fmt.Sprintf("%s: no quorum: %d of the %d record nodes needed agreed (%s)",
		what, t.good, t.net.Quorum(), strings.Join(causes[:min(len(causes), mostShown)], "; "))
}

func (t *tally) explain(refusal *wire.Refusal) error {
	switch refusal.Code {
	case wire.Conflict:
		if refusal.Spent {
			return fmt.Errorf("%w: %s", errSpent, refusal.Reason)
		} else if refusal.Ending {
			return fmt.Errorf("%w: %s", ErrEnding, refusal.Reason)
		}
		return fmt.Errorf("%w: %s", ErrRefused, refusal.Reason)
	case wire.Released: // by an earlier epoch
		return ErrReleased
	case wire.Withdrawn:
		return ErrWithdrawn
	case wire.Short:
		short := record.Uncredited{Err: fmt.Errorf("%w: %s", ErrShort, refusal.Reason)}
		for _, other := range t.refusals {
			short.Relays = append(short.Relays, other.Unlisted...)
		}
		return fault.Later.Wrap(short)
	case wire.Full, wire.Busy:
		return hinted(withTurn(fault.Later.Wrap(reason{refusal}), t.refusals), refusal)
	case wire.TooLarge:
		return hinted(fault.Local.Wrap(reason{refusal}), refusal)
	case wire.Unknown:
		return notFound(t.delivery)
	case wire.Malformed:
		return fault.Integrity.Errorf("the record nodes reject it: %s", refusal.Reason)
	default:
		return fault.Other.Errorf("%w: %s", ErrRefused, refusal.Reason)
	}
}

// failure returns why there was no quorum.
func (t *tally) failure(what string) error {
	if err := t.verdict(); err != nil {
		return err
	}
	for _, refusal := range t.refusals {
		if refusal.Code == wire.Full || refusal.Code == wire.Short {
			return t.explain(refusal.Code.Refuse(t.shortfall(what))) // temporary trouble either way
		}
	}
	for _, err := range t.errs {
		if errors.Is(err, transport.ErrProxyRefused) {
			return err
		}
	}
	if older := slices.DeleteFunc(slices.Clone(t.errs), func(err error) bool { return !errors.Is(err, transport.ErrOlder) }); len(older) > t.spare() {
		return fault.Later.Errorf("%s: %w", what, older[0])
	}
	if t.split() {
		return fault.Later.Errorf("%w: %s", ErrSplit, t.shortfall(what))
	}
	// The causes are shown but not wrapped, so that a single node can't decide the error's class.
	err := fault.WithHint(fault.Later.Errorf("%s", t.shortfall(what)), t.sharedHint())
	if t.good == 0 && !slices.ContainsFunc(t.errs, func(err error) bool { return !chain.Unanswered(err) }) {
		return chain.CutOff(err)
	}
	return err
}

// sharedHint returns the hint for a failure on the way to the nodes, if that alone leaves no quorum.
func (t *tally) sharedHint() string {
	nodes := map[string]int{}
	for _, err := range t.errs {
		if hint := fault.Hint(err); hint != "" {
			if nodes[hint]++; nodes[hint] > t.spare() {
				return hint
			}
		}
	}
	return ""
}

func hinted(err error, refusal *wire.Refusal) error {
	const maxHintBytes = 256
	return fault.WithHint(err, printable.Text(refusal.Hint[:min(len(refusal.Hint), maxHintBytes)]))
}

// A reason shows a refusal without its code.
type reason struct{ refusal *wire.Refusal }

func (r reason) Error() string { return r.refusal.Reason }
func (r reason) Unwrap() error { return r.refusal }
