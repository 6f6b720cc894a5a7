package fetch

import (
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// A holder that garbles its refusals admits its loss in some, and evades in others.
func TestMixedRefusalsDoNotRestartTheWait(t *testing.T) {
	p, holders, now := &piece{}, []*relay{{}, {}, {}}, time.Unix(1e9, 0)
	p.note(holders[0], network.Peer{}, errWrongBytes, now)
	p.note(holders[1], network.Peer{}, errWrongBytes, now)
	for end := now.Add(2 * leastEvasion); now.Before(end); now = now.Add(time.Second) {
		p.note(holders[2], network.Peer{}, wire.Unknown.Refuse(""), now)
		p.note(holders[2], network.Peer{}, wire.Unavailable.Refuse(""), now)
	}
	if got := p.outlook(holders, network.Timers{}, now); got != doubtful {
		t.Errorf("the outlook is %d", got)
	}
}
