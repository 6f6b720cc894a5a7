package views

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A truth is how a delivery stands, for every view of it to agree with.
type truth struct {
	state  string
	signed string // as "1 of 2"
	houses string // each name with its standing, sorted
}

// A story is one delivery and its sender.
type story struct {
	*testing.T
	*cluster.Cluster
	alice *cluster.User
	id    string
}

func (s story) do(user *cluster.User, verb string, args ...string) result {
	s.Helper()
	return run(s.T, user, append([]string{verb, s.id}, args...)...)
}

func (s story) says(args ...string) string {
	s.Helper()
	said := s.alice.Run(s.Context(), args...)
	ct.Check(s.T, said.Err())
	return strings.Join(strings.Fields(said.Stdout), " ")
}

// report returns the page, and the table's rows by their columns' names.
func (s story) report() (page string, rows []map[string]string) {
	s.Helper()
	dir := s.TempDir()
	s.do(s.alice, "report", "--out", filepath.Join(dir, "r.html"))
	table := ct.Must(csv.NewReader(bytes.NewReader(ct.Must(os.ReadFile(filepath.Join(dir, "r.csv")))(s.T))).ReadAll())(s.T)
	for _, cells := range table[1:] {
		row := map[string]string{}
		for i, column := range table[0] {
			row[column] = cells[i]
		}
		rows = append(rows, row)
	}
	return string(ct.Must(os.ReadFile(filepath.Join(dir, "r.html")))(s.T)), rows
}

func has(what, text, phrase string) error {
	if !strings.Contains(text, phrase) {
		return fmt.Errorf("%s lacks %q: %.900s", what, phrase, text)
	}
	return nil
}

func sorted(houses []string) string { return strings.Join(slices.Sorted(slices.Values(houses)), " ") }

func truthOf(s baton.Status) truth {
	var houses []string
	for _, r := range s.Recipients {
		houses = append(houses, r.Name+":"+string(r.Standing))
	}
	complete, named := s.Signed()
	return truth{string(s.Standing), fmt.Sprintf("%d of %d", complete, named), sorted(houses)}
}

// expect compares the report, its table, the commands' text and JSON, a proof and the Go package. listed is
// what a list adds to the state.
func (s story) expect(want truth, listed ...string) {
	s.Helper()
	page, rows := s.report()
	var houses []string
	for _, row := range rows {
		ct.Check(s.T, errors.Join(
			ct.Want("the table's state", row["delivery_state"], want.state),
			ct.Want("a time of signing for "+row["recipient_name"], row["signed_utc"] != "", row["recipient_state"] == "complete")))
		if row["recipient_kind"] != "team_member" {
			houses = append(houses, row["recipient_name"]+":"+row["recipient_state"])
		}
	}
	proof, status := filepath.Join(s.TempDir(), "proof"), s.says("status", s.id)
	ct.Check(s.T, errors.Join(
		ct.Want("the table", sorted(houses), want.houses),
		has("the report", page, want.signed+" recipient"),
		ct.Want("the report's headline of Delivered", strings.Contains(page, "<strong>Delivered."), want.state == "delivered"),
		has("status", status, "state "+want.state),
		has("sent", s.says("sent"), strings.Join(append([]string{want.state}, listed...), ", ")+" "+want.signed),
		has("proof", s.says("proof", s.id, "--out", proof), "as "+want.state),
		has("verify", s.says("verify", proof, "--network", s.NetworkFile), "state "+want.state)))
	for house := range strings.FieldsSeq(want.houses) {
		ct.Check(s.T, has("status", status, strings.Replace(house, ":", " ", 1)))
	}
	client := ct.Must(baton.Open(s.alice.Home))(s.T)
	defer client.Close()
	ct.Check(s.T, ct.Want("the Go package", truthOf(ct.Must(client.Status(s.Context(), s.id))(s.T)), want))
	for _, args := range [][]string{{"status", s.id}, {"sent"}} {
		ct.Check(s.T, ct.Want("the JSON of "+args[0], truthOf(ct.Must(cluster.Last[baton.Status](s.alice.JSON(s.Context(), args...)))(s.T)), want))
	}
}

func TestEveryViewAgreesOnHowRecipientsStand(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, Users: []string{"alice", "bob", "carol"}})
	alice, bob, carol := c.User("alice"), c.User("bob"), c.User("carol")
	receive := func(t *testing.T, user *cluster.User, what string) {
		run(t, user, "receive", what, "--out", t.TempDir())
	}

	t.Run("a stranger signs for a link", func(t *testing.T) {
		sent := run(t, alice, "send", file(t, "reel", "take one"), "--to-link", "North")
		s := story{t, c, alice, sent.Delivery}
		s.expect(truth{"in_custody", "0 of 1", "North:waiting"})
		stranger := &cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "home")}
		receive(t, stranger, sent.Links[0].Link)
		s.expect(truth{"delivered", "1 of 1", "North:complete"})
		s.do(alice, "revoke", "--to", "North")
		s.expect(truth{"in_custody", "0 of 0", "North:revoked"})
		_, rows := s.report()
		ct.Check(t, ct.Want("what the stranger took", rows[0]["percent"], "100"))
		ct.Check(t, has("the stranger's inbox", stranger.Run(t.Context(), "inbox").Stdout, "revoked"))

		again := s.do(alice, "add", "--to-link", "North")
		s.expect(truth{"in_custody", "0 of 1", "North:revoked North:waiting"})
		receive(t, bob, again.Links[0].Link)
		s.expect(truth{"delivered", "1 of 1", "North:complete North:revoked"})
		script, told := hook(t)
		s.do(alice, "status", "--wait", "--exec", script)
		ct.Check(t, ct.Want("the events", told(), "handed_off collected revoked collected signed delivered"))
		s.do(alice, "cancel")
		s.expect(truth{"delivered", "1 of 1", "North:complete North:revoked"}, "deleted")
	})

	t.Run("two of a team sign", func(t *testing.T) {
		s := story{t, c, alice, run(t, alice, "send", file(t, "reel", "take two"), "--to-any", "Lab=bob,carol").Delivery}
		receive(t, bob, s.id)
		receive(t, carol, s.id)
		page, rows := s.report()
		table, status := fmt.Sprint(rows), s.says("status", s.id)
		for name, member := range map[string]*cluster.User{"bob": bob, "carol": carol} {
			ct.Check(t, errors.Join(has("the table", table, member.ID), has("the report", page, name+"</bdi> signed"), has("status", status, name)))
		}
		script, told := hook(t)
		s.do(alice, "status", "--wait", "--exec", script)
		ct.Check(t, ct.Want("the events", told(), "handed_off collected signed collected signed delivered"))
		s.expect(truth{"delivered", "1 of 1", "Lab:complete"})
	})

	t.Run("the only one of a team who signed is revoked", func(t *testing.T) {
		s := story{t, c, alice, run(t, alice, "send", file(t, "reel", "take three"), "--to-any", "Lab=bob,carol").Delivery}
		receive(t, bob, s.id)
		s.do(alice, "revoke", "--to", "bob")
		s.expect(truth{"in_custody", "0 of 1", "Lab:waiting"})
		_, rows := s.report()
		ct.Check(t, errors.Join(has("the table", fmt.Sprint(rows), bob.ID), has("status", s.says("status", s.id), "bob is revoked, has the files")))
		s.do(alice, "cancel")
		ct.Eventually(t, stepTimeout, func() error { return has("status", s.says("status", s.id), "released") })
		s.expect(truth{"cancelled", "0 of 1", "Lab:waiting"})
	})
}
