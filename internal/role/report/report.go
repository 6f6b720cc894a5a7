// Package report puts a delivery's record on paper: a printable page that
// carries the proof, and a table for a spreadsheet.
package report

import (
	"bytes"
	"cmp"
	_ "embed" // the page's template
	"encoding/base64"
	"fmt"
	"html/template"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/role/account"
)

// A Report is what a proof shows, with the names that its maker uses.
type Report struct {
	account.Status
	Network *network.Network
	Title   string    // not part of the proof; may be empty
	Made    time.Time // by the maker's clock
	Files   Files     // from the maker's home, and not part of the proof
	proof   []byte
}

// New returns the report of a record that a quorum vouched for.
func New(r *record.Record, net *network.Network, viewer account.Viewer, title string, files Files, now time.Time) Report {
	if r.Signers != nil {
		net = r.Signers
	}
	return Report{viewer.Status(r), net, title, now, files, r.Proof()}
}

// Proof returns the proof that the report rests on.
func (r Report) Proof() []byte { return r.proof }

// HasLinks reports whether some recipient was named by a link.
func (r Report) HasLinks() bool {
	return slices.ContainsFunc(r.Recipients, func(to account.Recipient) bool { return to.Link })
}

// Stem is the name of the report's files, without an extension.
func (r Report) Stem() string { return "delivery-" + r.Delivery.Short() }

// pageStart begins every page.
const pageStart = "<!doctype html>\n<meta charset=\"utf-8\">\n<meta name=\"generator\" content=\"baton report\">\n"

// IsPage reports whether data begins as a report's page does.
func IsPage(data []byte) bool { return bytes.HasPrefix(data, []byte(pageStart)) }

//go:embed report.html
var pageText string

var page = template.Must(template.New("report").Funcs(template.FuncMap{
	"text":     printable.Text,
	"when":     when,
	"outcome":  outcome,
	"called":   called,
	"by":       by,
	"isDeputy": isDeputy,
	"comma":    humanize.Comma,
	"size": func(n int64) string {
		return fmt.Sprintf("%s (%s bytes)", humanize.Bytes(uint64(n)), humanize.Comma(n))
	},
}).Parse(pageStart + pageText))

// HTML returns a page that loads nothing and runs no script.
func (r Report) HTML() ([]byte, error) {
	complete, named := r.Signed()
	var out bytes.Buffer
	err := page.Execute(&out, struct {
		Report
		Complete, Named int
		ProofLink       template.URL
	}{
		r, complete, named,
		template.URL("data:application/octet-stream;base64," + base64.StdEncoding.EncodeToString(r.proof)), //nolint:gosec // base64 can't leave the attribute
	})
	return out.Bytes(), err
}

func when(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format("2006-01-02 15:04:05 UTC")
}

// called returns the best name for a party in a sentence: the network's, the maker's, or its id.
func called(member, name string, id identity.ID) string {
	return printable.Text(cmp.Or(member, name, id.Short()+"…"))
}

func isDeputy(editor account.Party) bool { return editor != account.Party{} }

// by names who has made an edit: a deputy, or for the zero value the sender.
func by(deputy account.Party) string {
	if !isDeputy(deputy) {
		return "the sender"
	}
	return called(deputy.Member, deputy.Name, deputy.ID) + ", a deputy of the sender"
}

func outcome(r account.Recipient) string {
	var text string
	if r.SignedThoughRevoked() {
		return "Revoked by " + by(r.RevokedBy) + ". This key took the package and signed, which does not count. Its receipt is of " + when(r.Time)
	}
	switch r.Standing {
	case record.Complete:
		return "Signed for the whole package"
	case record.Receiving:
		text = fmt.Sprintf("Not signed: %d%% received", r.Percent)
	case record.Failed:
		text = "Not signed: reported a failure"
		if r.Reason != "" {
			text += " (" + r.ReasonText + ")"
		}
	case record.Revoked:
		text = "Revoked by " + by(r.RevokedBy)
	default:
		text = "Not signed"
	}
	if r.Link && !r.Used() {
		return text + "; the link was not used"
	}
	if r.Collected {
		return text + "; has collected the key"
	}
	return text + "; no key collected"
}
