package wire

import "baton/internal/core/printable"

// Printable returns a peer's refusal with text that is short and safe to show.
func (r *Refusal) Printable() *Refusal {
	safe := *r
	safe.Code, safe.Reason = Code(Shown(string(r.Code))), Shown(r.Reason)
	return &safe
}

// Shown returns a peer's text, cut short and safe to show.
func Shown(text string) string {
	const mostBytes = 512
	return printable.Text(text[:min(len(text), mostBytes)])
}
