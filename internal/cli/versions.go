package cli

import (
	"fmt"
	"strings"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
)

// shownChanges is how many files of each kind a receipt's text names.
const shownChanges = 20

// lineageText says in one line how a delivery relates to its other versions, or returns "".
func lineageText(l baton.Lineage) string {
	if l.Version == 0 {
		return ""
	}
	text := fmt.Sprint(l.Version)
	if l.Replaces != (baton.DeliveryID{}) {
		text += ", which replaces " + l.Replaces.Short()
	}
	if l.ChangesOnly {
		text += "; the relays hold only the changes, so each recipient needs its own copy of that"
	} else if l.BorrowsFrom != (baton.DeliveryID{}) {
		text += "; the relays keep what has not changed as delivery " + l.BorrowsFrom.Short()
	}
	if l.Replaced() {
		text += "; REPLACED by " + l.ReplacedBy.Short()
	}
	return text
}

// stateCell is a delivery's standing in a list. Of the standings that a deleted delivery can have, only "delivered"
// does not imply it.
func stateCell(s baton.Status) string {
	cell := string(s.Standing)
	switch {
	case s.Replaced():
		return cell + ", replaced"
	case s.Version > 0:
		cell += fmt.Sprintf(", version %d", s.Version)
	}
	if s.Standing == baton.Delivered && (s.Released || s.Cancelled) && !s.OnlyLent {
		cell += ", deleted"
	}
	return cell
}

// A sized is a status whose JSON leaves out an unknown size.
type sized struct {
	baton.Status
	Size *int64 `json:"bytes,omitempty"` // takes the place of Bytes
}

func withSize(s baton.Status) sized {
	if !s.HasSize() {
		return sized{Status: s}
	}
	return sized{s, &s.Bytes}
}

func sizeText(s baton.Status) string {
	if !s.HasSize() {
		return "unknown"
	}
	return units.Size(s.Bytes).String()
}

// versionsText says who has which version, or returns "".
func versionsText(s baton.Status) string {
	if len(s.Versions) < 2 {
		return ""
	}
	return "\n" + output.Table(s.Versions, []string{"VERSION", "DELIVERY", "STATE", "LATEST SIGNED FOR BY"}, func(v baton.Edition) []string {
		var names []string
		for _, r := range s.Having(v.Delivery) {
			name := person(r.Name, r.Member, r.ID)
			if r.Revoked {
				name += " (revoked)"
			}
			names = append(names, name)
		}
		return []string{fmt.Sprint(v.Version), v.Delivery.Short(), string(v.Standing), strings.Join(names, ", ")}
	})
}

// inheritedText lists a new version's lineage, recipients and uploaded size, since the command may have inherited
// everything from the earlier version.
func inheritedText(h baton.Handoff) string {
	if h.Version == 0 {
		return ""
	}
	var names []string
	for _, r := range h.To {
		names = append(names, who(r.Name, r.ID.String()))
	}
	return fmt.Sprintf("\nversion   %s\nto        %s\nuploaded  %s", lineageText(h.Lineage), strings.Join(names, ", "), units.Size(h.SentBytes))
}

func changesText(c *baton.Changes) string {
	if c == nil {
		return ""
	}
	var text strings.Builder
	base := "Since delivery " + c.Since.Short()
	if c.InFolder {
		base = "In the folder"
	}
	fmt.Fprintf(&text, "\n\n%s: %d added, %d changed, %d removed.", base, len(c.Added), len(c.Changed), len(c.Removed))
	list := func(how string, paths []string) {
		for _, path := range paths[:min(len(paths), shownChanges)] {
			fmt.Fprintf(&text, "\n  %-8s %s", how, printable.Text(path))
		}
		if more := len(paths) - shownChanges; more > 0 {
			fmt.Fprintf(&text, "\n  %-8s %d more, which --json lists", how, more)
		}
	}
	list("added", c.Added)
	list("changed", c.Changed)
	list("removed", c.Removed)
	return text.String()
}
