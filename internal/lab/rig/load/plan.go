// Package load runs many real clients by a seeded plan, and notes all that they
// do in a history. Machines that share the plan and a start time need no other
// channel than baton: recipients learn of deliveries from their inboxes.
package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// Traffic is all that a plan is drawn from.
type Traffic struct {
	Seed       uint64
	Users      []string // everyone's id, in one order on all machines
	Deliveries int
	Houses     int           // further deliveries, each to a team and a link; their senders and teams must be local
	Restricted int           // further deliveries, which only some relays may hold
	Series     int           // further packages, each sent in several versions; all users must be local
	Bait       bool          // one further delivery is kept, for [Run.AskAfter]
	Over       time.Duration // in which the sends start
	Largest    int64         // bytes of a package, roughly
	Copies     int
	Kills      float64 // the share of transfers that are killed and run again
	// Varied has some users work through the page or the Go package, repeat a send, widen, or wait with a hook.
	Varied bool
	// Large, if not 0, is the size of one further package, whose send lasts long enough for relays to build its parity.
	Large int64
	// Slow gives large transfers a rate limit, so that faults meet them under way.
	Slow bool
	// Overloaded lets a send give up once the network has refused it for a while.
	Overloaded bool
}

// A job is one planned delivery. Its size is unique, so that a line of an inbox names it.
type job struct {
	bytes   int64
	files   int
	striped bool // it is cut into several stripes, whatever its size
	limit   int64
	keep    time.Duration
	expires time.Duration

	restricted, bait bool
	variety

	from   string
	send   turn
	to     []string
	guests []string        // the new homes that race for its link. Those in to are then a team
	turns  map[string]turn // of each recipient, also one who is added later

	edit, target string // a change after the handoff, and whom it concerns
	editAfter    time.Duration
	amended      bool // both its terms are changed as well, by two commands at once
}

// outlasts reports whether j is still kept when the run ends.
func (j *job) outlasts() bool { return j.keep > briefly && j.edit != history.Cancel }

// A turn is one user's transfer.
type turn struct {
	at    time.Duration   // not before this long after the start
	kills []time.Duration // how long each run lasts that is cut short
	way   string
}

const (
	smallestBytes = 1000
	// A large transfer with a limit takes about this long.
	slowTransfer = 3 * time.Second
	// forever outlasts any run.
	forever = 6 * time.Hour
	// briefly is a time to keep that ends within a run.
	briefly = 8 * time.Second
)

type drawer func(random *rand.Rand, index int) *job

func (t Traffic) plan() []*job {
	random := rand.New(rand.NewPCG(t.Seed, 'l'))
	var jobs []*job
	draws := slices.Concat(
		slices.Repeat([]drawer{t.draw}, t.Deliveries),
		slices.Repeat([]drawer{t.drawHouses}, t.Houses),
		slices.Repeat([]drawer{t.drawRestricted}, t.Restricted))
	if t.Bait {
		draws = append(draws, t.drawBait)
	}
	for i, draw := range draws {
		j := draw(random, i)
		for slices.ContainsFunc(jobs, func(other *job) bool { return other.bytes == j.bytes }) {
			j.bytes++
		}
		if j.keep == 0 && j.edit == "" && i%5 == 2 {
			j.keep = briefly
		}
		j.amended = j.outlasts()
		jobs = append(jobs, j)
	}
	return t.vary(jobs)
}

// draw makes every fifteenth job large, with every other user as a recipient.
func (t Traffic) draw(random *rand.Rand, index int) *job {
	users := slices.Clone(t.Users)
	random.Shuffle(len(users), func(a, b int) { users[a], users[b] = users[b], users[a] })
	j := &job{from: users[0], files: 1, striped: index%6 == 1, turns: map[string]turn{}}
	others := users[1:]

	recipients := min(1+int(random.ExpFloat64()*0.8), len(others))
	j.bytes = logUniform(random, smallestBytes, max(smallestBytes, t.Largest/10))
	if index%15 == 3 {
		recipients, j.bytes = min(len(others), 12), logUniform(random, t.Largest/2, t.Largest)
	} else if j.striped {
		j.bytes = logUniform(random, max(stripedBytes, t.Largest/40), max(stripedBytes, t.Largest/10))
	}
	if t.Slow && j.bytes > t.Largest/20 {
		j.limit = max(j.bytes/int64(slowTransfer.Seconds()), 400_000)
	}
	if random.IntN(3) == 0 {
		j.files = 2 + random.IntN(20)
	}
	if random.IntN(6) == 0 {
		j.keep = forever
	}
	if random.IntN(4) == 0 {
		j.expires = forever
	}
	j.to = others[:recipients]
	j.send = t.turn(random, j, time.Duration(random.Float64()*0.9*float64(t.Over)))
	t.drawEdit(random, j, others[recipients:])
	for _, user := range others[:min(recipients+1, len(others))] {
		at := j.send.at + time.Duration(random.ExpFloat64()*float64(t.Over)/10)
		if random.IntN(6) == 0 {
			at = t.Over // this one comes when all is over
		}
		j.turns[user] = t.turn(random, j, min(at, t.Over))
	}
	return j
}

// drawEdit times a change so that it often races with the release.
func (t Traffic) drawEdit(random *rand.Rand, j *job, unnamed []string) {
	j.editAfter = time.Duration(random.ExpFloat64() * float64(t.Over) / 40)
	switch n := random.IntN(30); {
	case n < 5 && len(unnamed) > 0:
		j.edit, j.target = history.Add, unnamed[0]
	case n == 5 || n == 6:
		j.edit, j.target = history.Revoke, j.to[0]
	case n == 7:
		j.edit = history.Cancel
	}
}

func (t Traffic) turn(random *rand.Rand, j *job, at time.Duration) turn {
	longest := 600 * time.Millisecond
	if j.limit > 0 || !t.Slow && j.bytes > 50e6 {
		longest = slowTransfer
	}
	drawn := turn{at: at}
	for len(drawn.kills) < 3 && random.Float64() < t.Kills {
		drawn.kills = append(drawn.kills, time.Duration(logUniform(random, int64(longest/20), int64(longest))))
	}
	return drawn
}

func logUniform(random *rand.Rand, least, most int64) int64 {
	return int64(float64(least) * math.Pow(float64(most)/float64(least), random.Float64()))
}
