package houses

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// The guide's first story.
func TestOneCommandDeliversToFortyHouses(t *testing.T) {
	t.Parallel()
	send := []string{"send", "master.mov", "mix", "notes.pdf", "--name", "Reel 1", "--regions", "europe,americas", "--timeout", stepTimeout.String()}
	users, kinds, signers := []string{"desk"}, map[string]string{}, map[string]string{}
	for i := range 30 {
		house := fmt.Sprint("Post ", i)
		send, kinds[house] = append(send, "--to-link", house), "link"
	}
	for i := range 5 {
		team, day, night, contact := fmt.Sprint("Sound ", i), fmt.Sprint("day", i), fmt.Sprint("night", i), fmt.Sprint("grade", i)
		send, users = append(send, "--to-any", team+"="+day+","+night, "--to", contact), append(users, day, night, contact)
		kinds[team], kinds[contact], signers[team], signers[contact] = "team", "person", night, contact
	}
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 4, Users: users})

	files := treetest.Files{"master.mov": strings.Repeat("frame", 300_000), "mix": treetest.Folder, "mix/5.1.wav": "sound", "notes.pdf": "notes"}
	desk := *c.User("desk")
	desk.Dir = treetest.Write(t, t.TempDir(), files)
	sent := run(t, &desk, send...)
	ct.Check(t, os.RemoveAll(desk.Dir))
	desk.Dir = ""

	held := ct.Must(cluster.Last[struct{ Holders []struct{ Region string } }](desk.JSON(t.Context(), "custody", sent.Delivery)))(t)
	if len(held.Holders) < 3 || slices.ContainsFunc(held.Holders, func(h struct{ Region string }) bool { return h.Region != "europe" && h.Region != "americas" }) {
		t.Errorf("it is held by %v", held.Holders)
	}

	var houses errgroup.Group
	houses.SetLimit(4)
	var received []string
	receive := func(house *cluster.User, what string) {
		out := t.TempDir()
		received = append(received, filepath.Join(out, "Reel 1"))
		houses.Go(func() error {
			return house.Run(t.Context(), "receive", what, "--out", out, "--timeout", stepTimeout.String()).Err()
		})
	}
	for _, link := range sent.Links {
		receive(newcomer(t, c), link.Link)
	}
	for _, signer := range signers {
		receive(c.User(signer), sent.Delivery)
	}
	ct.Check(t, houses.Wait())
	for _, path := range received {
		treetest.Expect(t, path, files)
	}

	page := filepath.Join(t.TempDir(), "reel-1.html")
	ct.Check(t, ct.Want("the state", run(t, &desk, "report", sent.Delivery, "--out", page).State, "delivered"))
	printed, table := string(ct.Must(os.ReadFile(page))(t)), ct.Must(os.ReadFile(strings.TrimSuffix(page, "html")+"csv"))(t)
	rows := ct.Must(csv.NewReader(strings.NewReader(string(table))).ReadAll())(t)
	for _, row := range rows[1:] {
		cell := func(column string) string { return row[slices.Index(rows[0], column)] }
		house := cell("recipient_name")
		if cell("recipient_state") != "complete" || cell("recipient_kind") != kinds[house] || cell("recipient_member") != signers[house] || !strings.Contains(printed, house+"<") {
			t.Errorf("the report has %q", row)
		}
		delete(kinds, house)
	}
	if len(kinds) > 0 || !strings.Contains(printed, "americas") {
		t.Errorf("the report lacks the regions, or the houses %v", kinds)
	}
}
