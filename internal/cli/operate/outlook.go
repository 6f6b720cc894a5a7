package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
)

// shownInDanger is how many deliveries in danger the text names. The JSON has them all.
const shownInDanger = 10

// An outlook says what has struck the network, and what that means for senders.
type outlook struct {
	Shock     *shock          `json:"shock,omitempty"`
	Admission *admissionState `json:"admission,omitempty"`
	InDanger  []inDanger      `json:"in_danger,omitempty"`

	onOldRelays int64 // see [wire.Outlook]
}

type shock struct {
	Left       int   `json:"left"`
	Of         int   `json:"of"`
	AgoSeconds int64 `json:"ago_seconds"`
}

type admissionState struct {
	Admitted int64 `json:"admitted"`
	Limit    int64 `json:"limit"`
	Braked   bool  `json:"braked"`
	Bearable int64 `json:"bearable,omitempty"` // see [wire.Outlook]
}

type inDanger struct {
	Delivery delivery.ID       `json:"delivery"`
	Sender   identity.ID       `json:"sender"`
	Custody  placement.Verdict `json:"custody"`
}

// askOutlook asks the record nodes that are up.
func askOutlook(ctx context.Context, n *network.Network, key *identity.Key, records []recordStatus) outlook {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout/2)
	defer cancel()
	client := transport.NewUserClient(key, new(transport.Line), n)
	defer client.Close()
	var answers []wire.Outlook
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, peer := range n.Records {
		if !slices.ContainsFunc(records, func(r recordStatus) bool { return r.ID == peer.ID && r.Up }) {
			continue
		}
		group.Go(func() {
			if answer, err := transport.Do(ctx, client, peer, wire.RecordOutlook, wire.None{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	group.Wait()
	return agreedOutlook(answers, n.Faulty)
}

// agreedOutlook keeps only what more than the faulty number of nodes say, so that liars can't make up a trouble.
func agreedOutlook(answers []wire.Outlook, faulty int) (o outlook) {
	if len(answers) <= faulty {
		return o
	}
	attested := func(figure func(wire.Outlook) int64) wire.Outlook {
		slices.SortFunc(answers, func(a, b wire.Outlook) int { return cmp.Compare(figure(b), figure(a)) })
		return answers[faulty]
	}
	if a := attested(func(a wire.Outlook) int64 { return int64(a.Left) }); a.Left > 0 {
		o.Shock = &shock{a.Left, a.Of, int64(a.Ago / time.Second)}
	}
	fullest := attested(func(a wire.Outlook) int64 { return a.Admitted - a.Limit })
	o.Admission = &admissionState{Admitted: fullest.Admitted, Limit: fullest.Limit, Bearable: fullest.Bearable}

	o.onOldRelays = attested(func(a wire.Outlook) int64 { return a.OnOldRelays }).OnOldRelays

	braked, named := 0, map[wire.Troubled]int{}
	var troubled []wire.Troubled
	for _, a := range answers {
		if a.Braked {
			braked++
		}
		own := map[delivery.ID]bool{}
		for _, t := range a.Troubled {
			if !own[t.Delivery] {
				own[t.Delivery] = true
				if named[t]++; named[t] == faulty+1 {
					troubled = append(troubled, t)
				}
			}
		}
	}
	o.Admission.Braked = braked > faulty
	slices.SortFunc(troubled, wire.ByTrouble)
	for _, t := range troubled {
		if !slices.ContainsFunc(o.InDanger, func(d inDanger) bool { return d.Delivery == t.Delivery }) { // the worse verdict came first
			o.InDanger = append(o.InDanger, inDanger{t.Delivery, t.Sender, t.Verdict})
		}
	}
	return o
}

// lines returns a line for a shock, one for a limit that bears no churn, and one for each reason for which new sends wait.
func (o outlook) lines() string {
	var text strings.Builder
	if s := o.Shock; s != nil {
		ago := (time.Duration(s.AgoSeconds) * time.Second).Round(time.Minute)
		fmt.Fprintf(&text, "Shock     %d of %d relays left within an hour, %s ago\n", s.Left, s.Of, units.Duration(max(ago, time.Minute)))
	}
	if a := o.Admission; a != nil && a.Bearable > 0 {
		fmt.Fprintf(&text, "Churn     the limit of %s counts on the four best volunteers to stay; if relays come and go, only %s is safe\n",
			units.Size(a.Limit), units.Size(a.Bearable))
	}
	if a := o.Admission; a != nil && a.Admitted > a.Limit {
		fmt.Fprintf(&text, "Sends     in three copies wait: deliveries take %s, which is %s more than the relays can safely keep repaired\n",
			units.Size(a.Admitted), units.Size(a.Admitted-a.Limit))
	}
	if o.Admission != nil && o.Admission.Braked {
		text.WriteString("Sends     wait until repair has caught up\n")
	}
	return text.String()
}

// table names the deliveries that are in most danger.
func (o outlook) table() string {
	if len(o.InDanger) == 0 {
		return ""
	}
	shown := o.InDanger[:min(len(o.InDanger), shownInDanger)]
	text := "\n" + output.Table(shown, []string{"IN DANGER", "SENDER", "CUSTODY"}, func(d inDanger) []string {
		return []string{d.Delivery.Short(), d.Sender.Short(), string(d.Custody)}
	})
	if more := len(o.InDanger) - len(shown); more > 0 {
		text += fmt.Sprintf("and %d more, which --json lists\n", more)
	}
	return text
}
