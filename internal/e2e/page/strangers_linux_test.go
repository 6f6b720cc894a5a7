package page

// This file has the main job as houses with no account meet it. It is told once, and
// played twice by the people in people_linux_test.go: with the commands, and on the page.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/squid"
	"baton/internal/lab/kit/wine"
)

func TestFiveStrangersSignWithTheCommands(t *testing.T) {
	if mayPlayStrangers(t) {
		playStrangers(t, func(user *cluster.User) person { return typist{t, user} })
	}
}

func TestFiveStrangersSignOnThePage(t *testing.T) {
	if mayPlayStrangers(t) {
		b := openBrowser(t)
		playStrangers(t, func(user *cluster.User) person { return &clicker{tab: b, user: user} })
	}
}

func mayPlayStrangers(t *testing.T) bool {
	t.Parallel()
	return squid.Isolated(t)
}

const reelTitle, reelNote, reelBytes = "Reel 1, final", "Grade it by Friday", 3e6

// A workplace is a person at a computer.
type workplace struct {
	person
	user       *cluster.User
	typed, out string // the folder for downloads, as the person types it and as the test finds it
}

func playStrangers(t *testing.T, seat func(*cluster.User) person) {
	c := squid.Start(t, cluster.Options{Relays: 4, Records: 4})
	windows := wine.Start(t) // after that, which hides what is in /run
	onWindows := windows.Install(t)
	at := func(user *cluster.User) workplace {
		out := t.TempDir()
		return workplace{seat(user), user, out, out}
	}
	stranger := func(env ...string) workplace {
		return at(&cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "home"), Env: env})
	}
	studio, names := at(c.User("alice")), []string{"Astray", "North", "Proxied", "South", "Windows"}
	houses := map[string]workplace{
		"Astray": stranger(), "North": stranger(), "Proxied": stranger(squid.Env()...), "South": stranger(),
		"Windows": {seat(onWindows), onWindows, `C:\From the studio`, windows.Outside(`C:\From the studio`)},
	}
	reel, want := makeReel(t)
	messages := studio.send(reel, names)
	id := result[baton.Status](t, studio.user, "sent").Delivery.String()
	lines := func() []baton.Recipient { return result[baton.Status](t, studio.user, "status", id).Recipients }

	// One message reaches the wrong person, who looks. The studio replaces that link.
	finder, lost := stranger(), messages["Astray"]
	finder.look(lost)
	messages["Astray"] = studio.replace(id, "Astray")
	finder.isRefused(lost, "revoked")

	signers := []string{fmt.Sprint("Astray ", baton.Revoked, " ", baton.ID{})}
	for _, name := range names {
		house, before := houses[name], standingOf(lines())
		house.look(messages[name])
		ct.Check(t, ct.Want("the record after "+name+" has looked", standingOf(lines()), before))
		house.sign(messages[name], house.typed)
		ct.Check(t, want.Check(filepath.Join(house.out, filepath.Base(reel))))
		signers = append(signers, fmt.Sprint(name, " ", baton.Complete, " ", idOf(t, house.user)))
	}
	finder.isRefused(messages["North"], "used by someone else")
	proved := verified(t, c, id)
	ct.Check(t, ct.Want("the state in the proof", proved.State, baton.Delivered))
	ct.Check(t, ct.Want("who has signed in the proof", standingOf(proved.Recipients), fmt.Sprint(slices.Sorted(slices.Values(signers)))))

	// The house behind the proxy sends its work back.
	grade, want := ct.Package(t, 3, 1e6, 2)
	message := studio.request("Proxied")
	houses["Proxied"].sendBack(message, grade)
	finder.isRefused(message, "used by someone else")
	id = result[baton.Request](t, studio.user, "requests").Delivery.String()
	studio.receive(id, studio.typed)
	ct.Check(t, want.Check(filepath.Join(studio.out, filepath.Base(grade))))
	if proved = verified(t, c, id); proved.State != baton.Delivered || proved.Request.Name != "Proxied" || proved.From != idOf(t, houses["Proxied"].user) {
		t.Errorf("the proof of the work shows %+v", proved)
	}
	houses["Proxied"].leave()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the proxy has carried the reel", squid.Carried(t) > reelBytes, true) })
}

// makeReel gives its files a time that Windows can hold, in steps of 100 ns.
func makeReel(t *testing.T) (string, sample.Manifest) {
	reel, files := ct.Package(t, 6, reelBytes, 1)
	for name := range files {
		ct.Check(t, os.Chtimes(filepath.Join(reel, name), time.Time{}, time.Unix(1e9, 123456700)))
	}
	return reel, ct.Must(sample.Describe(reel))(t)
}

func result[T any](t *testing.T, user *cluster.User, args ...string) T {
	t.Helper()
	return ct.Must(cluster.Last[T](user.JSON(t.Context(), patiently(args...)...)))(t)
}

// patiently keeps a query from giving up on a busy machine.
func patiently(args ...string) []string { return append(args, "--timeout", stepTimeout.String()) }

func idOf(t *testing.T, user *cluster.User) baton.ID {
	t.Helper()
	return result[struct{ ID baton.ID }](t, user, "id").ID
}

func standingOf(recipients []baton.Recipient) string {
	var lines []string
	for _, r := range recipients {
		lines = append(lines, fmt.Sprint(r.Name, " ", r.State, " ", r.Owner))
	}
	return fmt.Sprint(slices.Sorted(slices.Values(lines)))
}

// verified returns what the studio's proof shows to someone else.
func verified(t *testing.T, c *cluster.Cluster, id string) baton.Status {
	t.Helper()
	proof := filepath.Join(t.TempDir(), "proof")
	result[baton.Status](t, c.User("alice"), "proof", id, "--out", proof)
	return result[baton.Status](t, c.User("bob"), "verify", proof, "--network", c.NetworkFile)
}
