package autosend

// This file holds a card until a person consents.

import (
	"fmt"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A heldError says that a card waits for a person.
type heldError struct{ hold }

func (e *heldError) Error() string { return e.Text }

// Effect says what a person's consent does to a card that is held for r.
func (r Reason) Effect() string {
	switch r {
	case LostFiles:
		return "sends a correction without those files"
	case ByHand, Excluded:
		return "sends it with those files"
	case Lost:
		return "sends it again"
	case Expired, SameFiles:
		return "sends it as a new delivery"
	case KeyChanged:
		return "sends it to the ids that your contacts have now"
	default:
		return "sends it all the same"
	}
}

func (r *run) holding(name string, h hold) error {
	return fault.WithHint(fault.Local.Wrap(&heldError{h}),
		"`baton autosend "+printable.Argument(r.Dir)+" --allow "+printable.Argument(name)+"` "+h.Reason.Effect())
}

// unlessAllowed holds the card, or returns nil if a person has consented to just this.
func (t *try) unlessAllowed(reason Reason, text string) error {
	h := hold{reason, text, t.stamp, digest.Sum("autosend hold", fmt.Appendf(nil, "%q %d %s %q", t.path, t.note.Turn, reason, text), t.stamp[:]).String()[:32]}
	if t.ledger.allows(h.Token) {
		return nil
	} else if t.note.Hold != nil && *t.note.Hold == h {
		return t.holding(t.name, h)
	}
	// The event comes first: a run that finds this hold noted does not tell of it.
	held := t.holding(t.name, h)
	t.tell(t.name, Event{Kind: Held, Reason: reason, Err: held}, h.Token)
	if err := t.edit(func(n *cardNote) { n.Hold = &h }); err != nil {
		return err
	}
	return held
}
