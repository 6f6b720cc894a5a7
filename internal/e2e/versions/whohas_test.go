package versions_test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAStrangerIsNotCreditedWithTheReceiptOfTheHouseWhoseLinkHeTook(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1, stranger, house := s.send("--to", "bob", "--to-link", "Q Lab"), s.guest(), s.guest()
		s.receive(stranger, v1.Links[0].Secret, s.TempDir())
		s.render(frame(1))
		v2 := s.send("--replaces", v1.id)
		key := s.status(s.alice, v1.id).Signers[0].ID.String()
		s.edit("revoke", v2.id, "--to", key)
		s.edit("add", v2.id, "--to-link", "Q Lab")
		links := ct.Must(ct.Client(s.T, s.alice).Links(s.alice.Context(s.Context()), v2.id))(s)
		s.receive(house, links[0].Secret, s.TempDir())
		s.render(frame(2))
		v3 := s.send("--replaces", v2.id)
		s.receive(house, v3.id, s.TempDir())

		table := regexp.MustCompile(`(?m)^1 .*  Q Lab \(revoked\)\n2 +\w+ +\w+ *\n3 .*  Q Lab$`)
		for _, id := range []string{v1.id, v2.id, v3.id} {
			if said := s.alice.Run(s.Context(), "status", id).Stdout; !table.MatchString(said) {
				s.Errorf("the status is\n%s", said)
			}
			report := filepath.Join(s.TempDir(), "report")
			s.edit("report", id, "--out", report+".html")
			page := string(ct.Must(os.ReadFile(report + ".html"))(s))
			equal(s, "the revoked in the report", strings.Count(page, "<bdi>Q Lab</bdi> (revoked)"), 1)
			rows := ct.Must(csv.NewReader(strings.NewReader(string(ct.Must(os.ReadFile(report + ".csv"))(s)))).ReadAll())(s)
			for _, row := range rows {
				if row[slices.Index(rows[0], "recipient_id")] == key {
					equal(s, "the stranger's version in the CSV", row[slices.Index(rows[0], "recipient_has_version")], "1")
				}
			}
		}

		log := ct.Must(ct.Client(s.T, s.alice).Log(s.alice.Context(s.Context()), baton.LogOptions{Delivery: v2.id}))(s)
		revocation := log[slices.IndexFunc(log, func(e baton.LogEntry) bool { return e.Kind == baton.EventRevoked })]
		equal(s, "who is revoked, in the log", revocation.RecipientName, "Q Lab")
	})
}
