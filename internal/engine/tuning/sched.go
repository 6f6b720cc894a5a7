package tuning

import "time"

// Flows and their windows.
const (
	// FirstWindow is what a new flow may owe. A connection sends this much in its
	// first two round trips, so slow start never waits for a request.
	FirstWindow = 48 << 10
	// WindowTrips is how many unloaded round trips of its rate a flow owes: one on the
	// path, one with which TCP can double, and one behind a lost packet.
	WindowTrips = 3
	// Slack is added to those trips, for queues, disks and busy cores.
	Slack = 200 * time.Millisecond
	// SlowFlow and FastFlow bound the bytes a second that the line has for each busy flow.
	// The first is under what CUBIC carries at 250 ms with 2% loss. The second
	// spreads a fast line over enough relays, whatever their own queues seem to say.
	SlowFlow = 30e3
	FastFlow = 200e3
	// PullSpread and PutSpread lower that second bound on a fast line, from n flows to so many times
	// the root of n: the spare flows only cover the others' ups and downs. Puts need more, since
	// each piece goes to another relay, on a flow that has to gather speed.
	PullSpread = 2.0
	PutSpread  = 6.0
	// LastSpread stands for PullSpread near the end of a download from far holders. More flows than that
	// hide no more slow holders. They only cut the pieces smaller, and each needs a handshake.
	LastSpread = 2 * PullSpread
	// Lately is how long an idle connection is still expected to be used again. A holder's next piece begins well within it.
	Lately = 5 * time.Second
	// Lasting is the time left above which that lower bound holds, and gauges are checked. A check costs
	// up to half a second, and near the end many flows hide a slow holder.
	Lasting = time.Minute
	// LeastFlows keep a slow line full while some of their peers are slow or frozen.
	LeastFlows = 6
	// MostFlows fill 200 Mbit/s of the slowest, and bound sockets and their memory.
	MostFlows = 512
	// OpeningBytes of a transfer earn one flow before the line's rate is known. A large
	// transfer is likely on a fast line, and loses little if it is not.
	OpeningBytes = 3 << 20
	OpeningFlows = 192
	// OpeningPuts bounds the bytes of the pieces that a sender begins before it knows its line. They fill the
	// first round trips of a fast line, and are done in half a minute on a line of 7 Mbit/s.
	OpeningPuts = 24 << 20
	// Gain and Fade scale the places for each pong that met no queue, and for each that
	// did. They balance where the line is idle for one pong in 24.
	Gain = 1.12
	Fade = 0.995
	// GaugeTrust is how long pongs that all show a queue are believed before the rate checks them.
	// A line that is just full has a pong without one every second or two.
	GaugeTrust = 5 * time.Second
	// TrialStep is how long that check measures a rate. Rates over so long differ by RateNoise by chance.
	TrialStep = 3 * time.Second
	RateNoise = 1.05
	// FullRateDrift raises the rate that the line is taken to have each time that it spares a check.
	// So one is made every two minutes or so, in case the line has become faster.
	FullRateDrift = 1.003
	// Jitter is how much a round trip varies with no queue on its path.
	Jitter = 4 * time.Millisecond
	// PaceStep is how much of its rate repair may move at once. A few such steps that
	// meet on a volunteer's line delay nobody noticeably.
	PaceStep = 5 * time.Millisecond
	// Memory is how much busy time a rate looks back on: a few far round trips.
	Memory = time.Second
)

// Lateness and signs of life.
const (
	// WasteShare bounds the bytes that are moved twice on a prediction, as a share of the
	// transfer. With those for work that is overdue, and handshakes, waste stays under 5%.
	WasteShare = 0.015
	// RepeatShare bounds the bytes that a sender puts again while no holder has failed.
	// With parity, padding and frames it then uploads under 1.12 times a large package.
	RepeatShare = 0.0075
	// AnswerTimeout is how long an answer may take beyond its round trips and the line's
	// backlog. It covers a packet that is lost twice. It also spaces pings.
	AnswerTimeout = 2 * time.Second
	// Stall is how long a peer that answers pings may give nothing of what it owes, and the
	// longest rest or silence between pings. A saturated relay serves each peer well within it.
	Stall = 30 * time.Second
	// PingShare bounds the share of a busy line that pings take.
	PingShare = 0.005
	// PingsLeft is how many times a peer that owes nothing would be pinged in the time that is left.
	PingsLeft = 20
	// Review is how often predictions are renewed: about half of a far round trip.
	Review = 100 * time.Millisecond
)

// Hole punching.
const (
	// Punches is how many peers are tried at one time, and how many tries must fail before all are expected to.
	Punches = 16
	// BytesForAPunch of a transfer pay for one try, whose handshakes are a five-hundredth of that.
	BytesForAPunch = 4 << 20
	// PunchRetry is the first rest of a peer to which a punch has failed. Each further one is four times as long.
	PunchRetry = 5 * time.Second
)
