package seeded

import (
	"strings"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/engine/machine"
	"baton/internal/engine/upload"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// A placementWatch counts the lots that relays refuse an upload for want of a placement.
type placementWatch struct {
	machine.Machine
	refused *int
}

func (w placementWatch) Step(now time.Time, event machine.Event, out *machine.Effects) {
	w.Machine.Step(now, event, out)
	for _, effect := range out.List {
		if note, ok := effect.(upload.Note); ok && strings.Contains(note.Why.Error(), "no placement") {
			*w.refused++
		}
	}
}

// Each time that a relay is out of reach, it may sign for lots that the sender then no longer counts on.
// It keeps only a few placements to name those, and refuses all new lots once it has run out of them.
func TestARelayThatIsOftenOutOfReachNeverLacksAPlacement(t *testing.T) {
	t.Parallel()
	const outages = 40
	for name, outage := range map[string]func(net *Network, relay int){
		"during one run": func(net *Network, relay int) {
			net.strike(workload.Fault{Kind: workload.CutOff, Node: relay, For: 30 * time.Second})
		},
		"as the send resumes": func(net *Network, relay int) {
			net.strike(workload.Fault{Kind: workload.CutOff, Node: relay, For: 7 * time.Second})
			net.Transfers[0].Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refused := 0
			s := Scenario{
				work: func(seed uint64) workload.Workload {
					line := workload.Line{Mbit: 1}
					d := single(1500*line.PayloadRate(), line)
					d.Geometry = &geometry.Geometry{ListingBytes: listingBytes, ContentBytes: d.Bytes, PieceBytes: 64 << 10, Data: 4, Parity: 1, StripeRows: 4}
					return plain(seed, 6, 1, d)
				},
				prepare: func(net *Network) {
					net.Wrap = func(_ *world.Node, m machine.Machine) machine.Machine { return placementWatch{m, &refused} }
					for i := range outages {
						net.Transfers[0].at(float64(i+1)/(outages+4), func() { outage(net, i%2) })
					}
				},
			}
			if result := s.Run(0, nil); result.Broken != nil || refused > 0 {
				t.Errorf("%d lots were refused, and the run ended with %v", refused, result.Broken)
			}
		})
	}
}
