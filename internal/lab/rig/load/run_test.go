package load

import (
	"testing"
	"time"
)

// A recipient's inbox lists a delivery from its certificate on, which may be long before the send ends.
func TestADeliveryIsRuinedOnlyOnceItsSendHasEnded(t *testing.T) {
	j := &job{to: []string{"bo"}, turns: map[string]turn{"bo": {at: time.Minute}}}
	r := &Run{deliveries: map[string]*delivery{"d": {id: "d", job: j}}, over: map[*job]bool{}}
	r.Over = time.Minute
	if got := r.Unfetched(); got != "" {
		t.Errorf("while its sender runs, %q is offered", got)
	}
	r.over[j] = true
	if got := r.Unfetched(); got != "d" {
		t.Errorf("after the send, %q is offered", got)
	}
}
