package account

import (
	"context"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/role/recipient"
)

// Custody is what a delivery's holders said just now.
type Custody struct {
	Delivery       delivery.ID       `json:"delivery"`
	Verdict        placement.Verdict `json:"verdict"` // may also be [Uploading] or [Released]
	Text           string            `json:"text"`    // what the verdict means
	Checked        Checked           `json:"checked,omitzero"`
	Lots           int               `json:"lots"`
	Copies         int               `json:"copies"` // the number that the sender asked for
	MinCopies      int               `json:"min_copies"`
	ShortLots      int               `json:"short_lots"`      // lots with fewer copies than Copies
	EndangeredLots int               `json:"endangered_lots"` // short lots with at most one reliable source
	LostLots       int               `json:"lost_lots"`       // endangered lots that can be neither copied nor rebuilt just now
	SilentHolders  int               `json:"silent_holders"`  // holders that the network lists as up, and that gave no answer
	Holders        []Holder          `json:"holders"`
	ByLot          []int             `json:"-"` // each lot's copies
}

// Checked says what a verdict rests on, and when that was checked.
type Checked struct {
	At   time.Time `json:"at"`
	Text string    `json:"text"` // the figures in words
	custody.Checks
}

// The verdicts on a delivery whose relays are not meant to hold all of it.
const (
	Uploading placement.Verdict = "uploading"
	Released  placement.Verdict = "released"
)

// Explain returns what a verdict means for the user, as words that can follow it after a colon.
func Explain(v placement.Verdict) string {
	return map[placement.Verdict]string{
		placement.Safe:       "it has every copy that the sender asked for, as far as was checked",
		placement.Short:      "it can be received, and the relays make the missing copies where there is room",
		placement.Endangered: "it can be received now, but parts of it are down to one copy or to parity; with the files, `baton heal` uploads the parts that have no copy",
		placement.Lost:       custody.LostText,
		Unknown:              custody.UnknownText,
		Uploading:            "the sender has not handed it off yet",
		Released:             "the delivery has ended, and the relays delete it",
	}[v]
}

// Explain is like [Explain], for a verdict that rests on c.
func (c Checked) Explain(v placement.Verdict) string {
	if v == placement.Short && c.Refusing > 0 {
		return "a holder is said to refuse downloads, so a receive depends on the other copies; the relays make more where they can"
	}
	return Explain(v)
}

// A Holder is a relay that has signed for lots.
type Holder struct {
	ID        identity.ID `json:"id"`
	Lots      int         `json:"lots"`
	Addr      string      `json:"addr"`
	Volunteer string      `json:"volunteer"`
	Region    string      `json:"region"`
	Draining  bool        `json:"draining"`
	Overdue   bool        `json:"overdue,omitempty"` // its scrub is far behind, so it counts as no copy
}

// Custody asks a delivery's holders what they hold. Short copies are no error.
func (a *Account) Custody(ctx context.Context, id delivery.ID) (Custody, error) {
	report, err := recipient.Custody(ctx, a.Receiving(id))
	if late := report.Lots > 0 && fault.Later.Has(err); err != nil && !late { // holders that ran out of time count as silent
		return Custody{}, err
	} else if late && report.Verdict != placement.Safe { // the copies that seem missing may be theirs
		report.Verdict = Unknown
	}
	held := custodyOf(id, report)
	if held.Verdict == placement.Safe {
		if text := report.Unborne().Text(); text != "" {
			held.Text += "; but it " + text
		}
	}
	return held, nil
}

func custodyOf(id delivery.ID, report recipient.CustodyReport) Custody {
	c := Custody{Delivery: id, Lots: report.Lots, Copies: report.Wanted, MinCopies: report.MinCopies, Holders: []Holder{}, ByLot: report.Copies}
	c.SilentHolders = report.Silent
	c.ShortLots, c.EndangeredLots, c.LostLots = report.Health.Short, report.Health.Endangered, report.Health.Lost
	for lot := range report.Refused.All() {
		c.ByLot[lot]--
		c.MinCopies, c.ShortLots = min(c.MinCopies, c.ByLot[lot]), min(c.ShortLots+1, c.Lots)
	}
	if !report.Released {
		c.Checked = Checked{time.Now().UTC().Truncate(time.Second), report.Checks.Describe("now"), report.Checks}
	}
	if !report.SilentSince.IsZero() {
		c.Checked.Text += "; relays that may hold it are silent, the last of them since " + report.SilentSince.UTC().Format("2006-01-02 15:04 MST")
	}
	switch c.Verdict = report.Verdict; {
	case report.Released:
		c.Verdict, c.EndangeredLots, c.LostLots = Released, 0, 0
	case !report.HandedOff:
		c.Verdict, c.EndangeredLots, c.LostLots = Uploading, 0, 0
	case c.Verdict == Unknown:
		c.EndangeredLots = 0
	case c.Verdict == placement.Safe && report.Refused.Len() > 0:
		c.Verdict = placement.Short
	}
	c.Text = c.Checked.Explain(c.Verdict)
	for _, h := range report.Holders {
		c.Holders = append(c.Holders, Holder{h.ID, h.Lots, h.Addr, h.Volunteer, h.Region, h.Draining, h.Overdue})
	}
	return c
}
