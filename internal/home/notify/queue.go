package notify

import (
	"slices"

	"baton/internal/system/wait"
)

// A letter is a message that one hook has yet to take.
type letter struct {
	entry
	failed  bool // it waits for its repeat
	running bool
}

// A queue holds in memory the messages that a hook has yet to take.
type queue struct {
	Hook
	wake    wait.Signal
	letters []*letter // oldest first
	through int64     // the highest number that the hook has taken
	moved   bool      // the cursor on disk is behind
}

func (q *queue) cursor() cursor {
	c := cursor{Through: q.through, Target: targetOf(q.Hook)}
	for _, l := range q.letters {
		if l.Number <= q.through {
			c.Open = append(c.Open, l.Number)
		}
		if l.Taken {
			c.Taken = append(c.Taken, l.Number)
		}
	}
	return c
}

// finish takes l off the queue, unless it has overtaken a letter of its subject. It is then sent again after that
// one, so that the hook's last message about the subject is the latest.
func (q *queue) finish(l *letter) {
	if l.Taken = true; !q.overtakes(l) {
		q.letters = slices.DeleteFunc(q.letters, func(other *letter) bool { return other == l })
	}
	q.through, q.moved = max(q.through, l.Number), true
	q.wake.Raise()
}

func (q *queue) overtakes(l *letter) bool {
	return slices.ContainsFunc(q.letters[:slices.Index(q.letters, l)], func(earlier *letter) bool {
		return subjectOf(earlier.ID) == subjectOf(l.ID)
	})
}

// rests reports whether the hook has taken l, and l only waits to follow the repeat of a letter that it has overtaken.
func (q *queue) rests(l *letter) bool { return l.Taken && q.overtakes(l) }

// due returns the letters that the hook is to be told of next.
func (q *queue) due() []*letter {
	return slices.DeleteFunc(slices.Clone(q.letters), func(l *letter) bool { return l.failed || l.running || q.rests(l) })
}
