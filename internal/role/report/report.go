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
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/delivery"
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
	Files   Files
	proof   []byte
}

// New returns the report of a record that a quorum vouched for in proof.
func New(r *record.Record, proof []byte, net *network.Network, viewer account.Viewer, title string, files Files, now time.Time) Report {
	if r.Signers != nil {
		net = r.Signers
	}
	return Report{viewer.Status(r), net, title, now, files, proof}
}

// Proof returns the proof that the report rests on.
func (r Report) Proof() []byte { return r.proof }

// HasLinks reports whether some recipient was named by a link.
func (r Report) HasLinks() bool {
	return slices.ContainsFunc(r.Recipients, func(to account.Recipient) bool { return to.Link })
}

// OtherVersion says which version a recipient has, if that is not this one.
func (r Report) OtherVersion(to account.Recipient) string {
	if number := r.VersionOf(to.Latest); number > 0 && to.Latest != r.Delivery {
		return fmt.Sprintf("Has signed for version %d", number)
	}
	return ""
}

// Having names the houses for which a version is the newest that they have signed for.
func (r Report) Having(version delivery.ID) (names []string) {
	for _, to := range slices.Concat(r.Recipients, r.Others) {
		if to.Latest != version {
			continue
		}
		name := called(to.Member, to.Name, to.ID)
		if to.Link || to.Team != nil {
			name = printable.Text(to.Name)
		}
		if to.Revoked {
			name += " (revoked: key " + to.ID.Short() + "…)"
		}
		names = append(names, name)
	}
	return names
}

// Stem is the name of the report's files, without an extension.
func (r Report) Stem() string { return "delivery-" + r.Delivery.Short() }

// pageStart begins every page.
const pageStart = "<!doctype html>\n<meta charset=\"utf-8\">\n<meta name=\"generator\" content=\"baton report\">\n"

//go:embed report.html
var pageText string

var page = template.Must(template.New("report").Funcs(template.FuncMap{
	"text":    printable.Text,
	"when":    when,
	"outcome": outcome,
	"called":  called,
	"comma":   humanize.Comma,
	"size": func(n int64) string {
		return fmt.Sprintf("%s (%s bytes)", humanize.Bytes(uint64(n)), humanize.Comma(n))
	},
}).Parse(pageStart + pageText))

// HTML returns a page that loads nothing and runs no script.
func (r Report) HTML() ([]byte, error) {
	r.Recipients = byName(r.Recipients)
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

// byName returns houses in the order in which a reader looks for one. The record has them by key.
func byName(houses []account.Recipient) []account.Recipient {
	name := func(r account.Recipient) string { return strings.ToLower(cmp.Or(r.Name, r.Member)) }
	return slices.SortedStableFunc(slices.Values(houses), func(a, b account.Recipient) int { return strings.Compare(name(a), name(b)) })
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

func outcome(r account.Recipient) string {
	var text string
	if r.SignedThoughRevoked() {
		return "Revoked by the sender. This key took the package and signed, which does not count"
	}
	switch r.Standing {
	case record.Complete:
		return "Signed for the whole package"
	case record.Receiving:
		text = fmt.Sprintf("Not signed: %d%% received", r.Percent)
	case record.Failed:
		text = "Not signed: reported a failure"
	case record.Revoked:
		text = "Revoked by the sender"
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
