package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/admission"
	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/disk"
)

const (
	// askTimeout is the timeout of a call for a view, not counting the time that its bytes take.
	askTimeout = time.Minute
	// linger is how long a fetch waits for more views when it has enough of them but they leave a doubt.
	linger = 300 * time.Millisecond
)

// ErrOutsider means that the caller is not a member, or is no longer one.
var ErrOutsider = errors.New("the record nodes don't show the roster")

var errNoAnswer = errors.New("no answer in time")

// A Survey is what the record nodes say of the roster at one moment.
type Survey struct {
	Roster      *roster.Roster
	Settled     bool              // a relay that Roster lacks has left; if not, the nodes may only have yet to hear from it
	Nodes       []Answer          // in the order of the network's file
	Backlog     wire.Backlog      // the median of the answers
	Unknown     int               // likewise, of the deliveries that may be lost, since holders are silent
	Promised    admission.Promise // likewise, of what handed-off deliveries take on relays
	Checked     *custody.Overview // likewise; nil if too few nodes say what their verdicts rest on
	ClockOffset time.Duration     // of this machine from most record nodes; see [ClockWarning]
	Time        Reading           // of most record nodes
}

// An Answer is one record node's part in a [Survey].
type Answer struct {
	Peer        network.Peer
	Err         error // if not nil, the rest is zero
	View        roster.View
	Settled     bool
	Backlog     wire.Backlog
	Unknown     int
	Checked     *custody.Overview
	RoundTrip   time.Duration // with the handshake, if there was one
	ClockOffset time.Duration // of this machine from the node
}

// Fetch returns a fresh roster, without waiting for a minority of the record
// nodes. It asks only for what changed since cacheFile, which it then updates;
// "" is no cache. If too few answer, the error is of class [fault.Later].
func Fetch(ctx context.Context, net *network.Network, client *transport.Client, cacheFile string) (*roster.Roster, error) {
	survey, err := Ask(ctx, net, client, cacheFile)
	if err != nil {
		return nil, err
	}
	return survey.Roster, nil
}

// Ask is like [Fetch], but returns all that was learned, even with an error.
func Ask(ctx context.Context, net *network.Network, client *transport.Client, cacheFile string) (Survey, error) {
	survey, cache, err := AskFirst(ctx, net, client, cacheFile)
	cache()
	return survey, err
}

// AskFirst is like [Ask], for a caller in a hurry, who updates cacheFile by calling cache.
func AskFirst(ctx context.Context, net *network.Network, client *transport.Client, cacheFile string) (_ Survey, cache func(), _ error) {
	v := loadViews(net, cacheFile)
	before := v.merged
	survey, err := v.survey(ctx, client, true)
	if err != nil && v.net.Newest() != v.net {
		return AskFirst(ctx, net, client, cacheFile)
	} else if err != nil && len(v.opinions()) <= v.net.Faulty {
		new(chain.Seeker).Start(ctx, client, v.net)
	}
	return survey, func() {
		if cacheFile != "" && v.merged != before {
			_ = disk.WriteFile(cacheFile, v.encode(), 0o600) // a full disk only makes the next fetch longer
		}
	}, err
}

// AskAll is like [Ask], with no cache, and waits for every record node until ctx ends.
func AskAll(ctx context.Context, net *network.Network, client *transport.Client) (Survey, error) {
	return loadViews(net, "").survey(ctx, client, false)
}

type outcome struct {
	index int
	reply wire.WatchReply
	err   error
}

func (v *views) survey(ctx context.Context, client *transport.Client, hurry bool) (Survey, error) {
	began := time.Now()
	outcomes, stop := v.askEach(ctx, client)
	defer stop()
	survey := Survey{Nodes: make([]Answer, len(v.sources))}
	for i, s := range v.sources {
		survey.Nodes[i] = Answer{Peer: s.peer, Err: transport.Blame(s.peer, errNoAnswer)}
	}
	var timeout <-chan time.Time
	for waiting, failed := len(v.sources), 0; waiting > 0; waiting-- {
		var o outcome
		select {
		case o = <-outcomes:
		case <-v.net.Retired():
			return v.conclude(survey)
		case <-timeout:
			return v.conclude(survey)
		}
		if survey.Nodes[o.index] = v.sources[o.index].answer(o, time.Since(began)); o.err != nil {
			failed++
		}
		if hurry && (v.decided() || len(v.sources)-failed <= 2*v.net.Faulty) {
			break
		}
		if hurry && timeout == nil && v.enough() {
			timeout = time.After(linger)
		}
	}
	return v.conclude(survey)
}

// askEach calls every record node. After stop, calls that are under way get a
// moment to end, which keeps their connections for the caller's next call.
func (v *views) askEach(ctx context.Context, client *transport.Client) (outcomes <-chan outcome, stop func()) {
	ctx, cancel := transport.WhileMoving(ctx, askTimeout)
	results := make(chan outcome, len(v.sources))
	for i, s := range v.sources {
		request := wire.WatchRequest{From: s.at}
		go func() {
			reply, err := chain.Do(ctx, client, v.net, s.peer, wire.Watch, request)
			_ = v.net.TakePresentGateways(reply.Gateways) // one node may lie, and the next fetch brings the list again
			results <- outcome{i, reply, err}
		}()
	}
	return results, func() { time.AfterFunc(time.Second, cancel) }
}

func (s *nodeView) answer(o outcome, took time.Duration) Answer {
	if o.err == nil {
		_, err := s.take(s.at, o.reply)
		o.err = transport.Blame(s.peer, err)
	}
	if o.err != nil {
		return Answer{Peer: s.peer, Err: o.err}
	}
	return Answer{Peer: s.peer, View: s.view, Settled: s.settled, Backlog: o.reply.Backlog, Unknown: o.reply.Unknown, Checked: o.reply.Checked, RoundTrip: took, ClockOffset: s.clock.offset()}
}

// decided reports whether more views would add little: enough are settled, or
// enough agree on which relays are up.
func (v *views) decided() bool {
	opinions := v.opinions()
	if len(opinions) <= 2*v.net.Faulty {
		return false
	}
	if roster.SettledCount(opinions) > 2*v.net.Faulty {
		return true
	}
	agreed := len(roster.Merge(roster.New(nil), opinions, v.net.Faulty).Relays())
	return agreed > 0 && !slices.ContainsFunc(opinions, func(o roster.Opinion) bool { return len(o.View) != agreed })
}

// turnedAway returns an error if more nodes call the asker an outsider than may
// lie, or lag behind its join.
func (v *views) turnedAway(survey Survey) error {
	refusals := slices.DeleteFunc(slices.Clone(survey.Nodes), func(a Answer) bool { return !wire.Forbidden.Has(a.Err) })
	if len(refusals) <= max(v.net.Faulty, len(v.sources)-v.net.Quorum()) {
		return nil
	}
	refusal, _ := errors.AsType[*wire.Refusal](refusals[len(refusals)-1].Err)
	return fault.Other.Errorf("%w: %s", ErrOutsider, refusal.Reason)
}

func (v *views) conclude(survey Survey) (Survey, error) {
	v.merge()
	survey.Roster, survey.Promised, survey.Time = v.merged, v.promised, v.clock()
	survey.ClockOffset = survey.Time.offset()
	if !v.enough() {
		if err := v.turnedAway(survey); err != nil {
			return survey, err
		}
		failed := slices.IndexFunc(survey.Nodes, func(a Answer) bool { return a.Err != nil && !errors.Is(a.Err, errNoAnswer) })
		cause := errNoAnswer
		if failed >= 0 {
			cause = survey.Nodes[failed].Err
		}
		class := fault.Later
		if errors.Is(cause, transport.ErrProxyRefused) {
			class = fault.Other
		}
		err := class.Errorf("%d of the %d record nodes answered, and the roster needs %d: %w",
			len(v.opinions()), len(v.sources), 2*v.net.Faulty+1, cause)
		if !slices.ContainsFunc(survey.Nodes, func(a Answer) bool { return !chain.Unanswered(a.Err) }) {
			err = chain.CutOff(err)
		}
		return survey, err
	}
	survey.Settled = roster.SettledCount(v.opinions()) > 2*v.net.Faulty
	var backlogs []wire.Backlog
	var unknown []int
	var overviews []custody.Overview
	for _, answer := range survey.Nodes {
		if answer.Err == nil {
			backlogs, unknown = append(backlogs, answer.Backlog), append(unknown, answer.Unknown)
		}
		if answer.Checked != nil {
			overviews = append(overviews, *answer.Checked)
		}
	}
	if len(overviews) > 2*v.net.Faulty {
		survey.Checked = new(custody.MedianOverview(overviews))
	}
	slices.Sort(unknown)
	survey.Backlog, survey.Unknown = wire.MedianBacklog(backlogs), unknown[len(unknown)/2]
	return survey, nil
}
