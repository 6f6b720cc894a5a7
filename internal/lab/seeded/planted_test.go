package seeded

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/engine/download"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/engine/upload"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// A bug lies between a machine and its host. It rewrites what one tells the other.
type bug struct {
	in     string // the start of the names of the nodes that have it
	event  func(machine.Event) machine.Event
	effect func(*world.Node, machine.Effect) []machine.Effect
	caught string
	limit  time.Duration // for a run that would otherwise go on for long, or 0
}

type buggy struct {
	bug
	node  *world.Node
	inner machine.Machine
}

func (b buggy) Step(now time.Time, event machine.Event, out *machine.Effects) {
	if b.event != nil {
		if event = b.event(event); event == nil {
			return
		}
	}
	b.inner.Step(now, event, out)
	if b.effect != nil {
		asked := slices.Clone(out.List)
		out.List = out.List[:0]
		for _, effect := range asked {
			out.List = append(out.List, b.effect(b.node, effect)...)
		}
	}
}

// instead replaces each effect of one type.
func instead[E machine.Effect](do func(*world.Node, E) []machine.Effect) func(*world.Node, machine.Effect) []machine.Effect {
	return func(n *world.Node, effect machine.Effect) []machine.Effect {
		if e, is := effect.(E); is {
			return do(n, e)
		}
		return []machine.Effect{effect}
	}
}

// skipped has a machine take a job for done.
func skipped[J machine.Effect](result func(J) machine.Event) func(*world.Node, machine.Effect) []machine.Effect {
	return instead(func(n *world.Node, job J) []machine.Effect {
		n.Tell(result(job))
		return nil
	})
}

func effects(list ...machine.Effect) []machine.Effect { return list }

var bugs = map[string]bug{
	"upload ends before its certificate is written": {
		in: "send", caught: "no certificate on record",
		effect: skipped(func(upload.Certify) machine.Event { return upload.Certified{} }),
	},
	"upload checks no receipt": {
		in: "send", caught: "fresh receipts",
		effect: skipped(func(j upload.Verify) machine.Event { return upload.Verified{Relay: j.Relay, Lots: j.Roll.Lots} }),
	},
	"upload gives out roots before the grant is written": {
		in: "send", caught: "not on record",
		effect: skipped(func(upload.Confirm) machine.Event { return upload.Confirmed{} }),
	},
	"upload sends a row that is not encoded yet": {
		in: "send", caught: "holds other bytes",
		effect: instead(func(_ *world.Node, j upload.Encode) []machine.Effect {
			j.Into = slices.Clone(j.Into)
			j.Into[0] = 0
			return effects(j)
		}),
	},
	"upload loses the results of its checks": {
		in: "send", caught: "did not end", limit: 30 * time.Second,
		event: func(e machine.Event) machine.Event {
			if _, is := e.(upload.Verified); is {
				return nil
			}
			return e
		},
	},
	"hold signs before it syncs": {
		in: "relay", caught: "not synced",
		effect: skipped(func(j hold.Commit) machine.Event { return hold.Committed{Lot: j.Lot} }),
	},
	"hold counts a piece that it never wrote": {
		in: "relay", caught: "rows are written",
		effect: skipped(func(j hold.Write) machine.Event { return hold.Written{Buffer: j.Buffer} }),
	},
	"hold drops a lot that it has signed for": {
		in: "relay", caught: "which it has signed for",
		effect: instead(func(_ *world.Node, j hold.Read) []machine.Effect { return effects(j, hold.Drop{Lot: j.Range.Lot}) }),
	},
	"hold loses one buffer in fifty": {
		in: "relay", caught: "in buffers",
		effect: instead(func(_ *world.Node, e machine.Return) []machine.Effect {
			if e.Buffer%50 == 0 {
				return nil
			}
			return effects(e)
		}),
	},
	"hold serves the start of a piece for any range": {
		in: "relay", caught: "holds other bytes",
		effect: instead(func(_ *world.Node, e machine.SendData) []machine.Effect {
			e.At = 0
			return effects(e)
		}),
	},
	"hold takes no order to mend": {
		in: "relay", caught: "still short",
		event: func(e machine.Event) machine.Event {
			if _, is := e.(hold.Order); is {
				return nil
			}
			return e
		},
	},
	"download checks no hash": {
		in: "receive", caught: "missing or wrong",
		effect: instead(func(_ *world.Node, j download.Take) []machine.Effect {
			if j.Hash != nil {
				expected[j.Buffer], j.Hash = *j.Hash, nil
			}
			return effects(j)
		}),
		event: func(e machine.Event) machine.Event {
			if taken, is := e.(download.Taken); is && taken.Hash == (digest.Hash{1}) {
				taken.Hash = expected[taken.Buffer]
				return taken
			}
			return e
		},
	},
	"download returns a buffer that a job still uses": {
		in: "receive", caught: "not lent",
		effect: instead(func(_ *world.Node, j download.Take) []machine.Effect {
			return effects(j, machine.Return{Buffer: j.Buffer})
		}),
	},
	"download decrypts before it has collected": {
		in: "receive", caught: "before its collection",
		effect: skipped(func(download.Collect) machine.Event { return download.Collected{} }),
	},
	"download signs before it syncs": {
		in: "receive", caught: "not synced",
		effect: skipped(func(download.Commit) machine.Event { return download.Committed{} }),
	},
	"download ends before its receipt is written": {
		in: "receive", caught: "no receipt on record",
		effect: skipped(func(download.Sign) machine.Event { return download.Ended{} }),
	},
}

// expected has the hash that the last job on each buffer was to check.
var expected = map[machine.Buffer]digest.Hash{}

func TestPlantedBugsAreCaught(t *testing.T) {
	long.Only(t)
	for name, b := range bugs {
		t.Run(name, func(t *testing.T) {
			scenario := randomFaults
			scenario.limit = cmp.Or(b.limit, scenario.limit)
			for seed := range uint64(quickSeeds) {
				result := scenario.Run(seed, func(net *Network) error {
					net.Wrap = func(n *world.Node, m machine.Machine) machine.Machine {
						if strings.HasPrefix(n.Name, b.in) {
							return buggy{b, n, m}
						}
						return m
					}
					return nil
				})
				if result.Broken != nil && strings.Contains(result.Broken.Error(), b.caught) {
					if b.limit > 0 && scenario.Run(seed, nil).Broken != nil {
						continue // it needs longer with no bug too
					}
					t.Logf("seed %d: %v", seed, result.Broken)
					return
				}
			}
			t.Errorf("no seed broke the promise %q", b.caught)
		})
	}
}
