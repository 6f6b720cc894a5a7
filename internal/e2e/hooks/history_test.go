package hooks

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/mailtest"
)

// story returns a user's log, a line for each entry.
func (d desk) story(user *cluster.User, args ...string) string {
	d.t.Helper()
	run := user.JSON(d.t.Context(), append([]string{"log"}, args...)...)
	var lines []string
	for _, e := range ct.Must(cluster.Lines[baton.LogEntry](run))(d.t) {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(e.ByMember, e.Kind, e.RecipientName, e.Source, e.Clock)), " "))
	}
	return strings.Join(lines, "\n")
}

func TestTheLogSaysWhoDidWhatAndWhoseWordThatIs(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d := newDesk(t)
		id := d.send(6, "--to", "bob", "--title", "=Reel 1")
		later := func(args ...string) cluster.Result {
			time.Sleep(10 * time.Second)
			run := d.alice.JSON(t.Context(), args...)
			ct.Check(t, run.Err())
			return run
		}
		link := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](later("add", id, "--to-link", "North")))(t).Links[0].Link
		d.receive(d.carol, link)
		later("revoke", id, "--to", "bob")
		later("add", id, "--to", "dave")
		later("watch", "--sent", "--once", "--overdue", "5s")
		later("expire", id, "--expires", "30d")
		later("expire", id, "--keep", "2d")
		later("cancel", id)
		ct.Check(t, ct.Want("Alice's log", d.story(d.alice), `alice offered record signer
alice added bob record signer
alice handed_off record record_nodes
alice added North record signer
carol link_used North record signer
carol collected record signer
carol signed record record_nodes
alice revoked bob record signer
alice added dave record signer
overdue dave local local
alice terms_changed record record_nodes
alice terms_changed record local
alice cancelled record local`))
		ct.Check(t, ct.Want("its end", d.story(d.alice, id[:8], "--since", "5s"), "alice cancelled record local"))
		if seen := d.carol.JSON(t.Context(), "log").Stdout; !strings.Contains(seen, `"signed"`) || strings.Contains(seen, d.bob.ID) {
			t.Errorf("Carol's log is %s", seen)
		}
		rows := ct.Must(csv.NewReader(strings.NewReader(d.alice.Run(t.Context(), "log", "--csv").Stdout)).ReadAll())(t)
		ct.Check(t, errors.Join(ct.Want("the table's rows", len(rows), 14), has(rows[1], "'=Reel 1"), has(rows[12], "172800")))

		// Another home with the same key has only the record.
		ct.Check(t, os.RemoveAll(filepath.Join(d.alice.Home, "work", "events")))
		ct.Check(t, endsWith(strings.Split(d.story(d.alice), "\n"), "alice cancelled record unknown"))
		if said := d.alice.Run(t.Context(), "log", "--since", "1s").Stderr; !strings.Contains(said, "time is not known") {
			t.Errorf("a log that leaves out undated edits says %q", said)
		}
		ct.Fails(t, d.alice.JSON(t.Context(), "log", "--csv"), 2)
		ct.Fails(t, d.bob.Run(t.Context(), "log", d.send(7, "--to", "carol")), 3)
	})
}

func TestOneWatchFollowsAllThatASenderSent(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d, heard := newDesk(t), make(chan string, 99)
		old := d.send(5, "--to", "bob", "--title", "Old")
		d.receive(d.bob, old)
		client := ct.Client(t, d.alice)
		start := func() func() {
			return background(d.alice.Context(t.Context()), func(ctx context.Context) {
				hear := func(_ context.Context, e baton.Event) error {
					if e.Recipient != nil {
						e.Unsigned = append(e.Unsigned, *e.Recipient)
					}
					heard <- strings.TrimSpace(fmt.Sprintln(e.Title, e.Kind, baton.Names(e.Unsigned)))
					return nil
				}
				if err := client.WatchSent(ctx, baton.WatchSentOptions{Overdue: 3 * time.Minute, Hooks: baton.Hooks{Func: hear}}); err != nil {
					t.Error(err)
				}
			})
		}
		expect := func(after time.Duration, want string) {
			t.Helper()
			var got []string
			for time.Sleep(after); len(heard) > 0; {
				got = append(got, <-heard)
			}
			ct.Check(t, ct.Want("the events", strings.Join(got, "; "), want))
		}
		const look = 2 * baton.DefaultEvery
		stop := start()
		defer func() { stop() }()
		expect(look, "")
		reel := d.send(6, "--to", "bob,carol", "--title", "Reel")
		expect(look, "Reel handed_off")
		d.receive(d.bob, reel)
		expect(look, "Reel collected bob; Reel signed bob")
		expect(3*time.Minute, "Reel overdue carol")

		stop()
		d.do(d.alice, "add", reel, "--to", "dave")
		d.do(d.alice, "add", old, "--to", "carol")
		d.receive(d.carol, old)
		d.do(d.alice, "watch", "--sent", "--once") // which uses up no event of the hook's
		stop = start()
		expect(look, "Old collected carol; Old signed carol; Old delivered")
		expect(3*time.Minute, "Reel overdue carol, dave")
		d.do(d.alice, "cancel", reel)
		expect(look, "Reel cancelled")
	})
}

func TestListsShowTitlesAndWhoHasNotSigned(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d := newDesk(t)
		d.receive(d.bob, d.send(5, "--to", "bob", "--title", "Done"))
		d.do(d.alice, "cancel", d.send(6, "--to", "dave", "--title", "Dropped"))
		id := d.send(7, "--to", "bob,carol", "--title", "Awaited")
		d.receive(d.bob, id)
		line := func(user *cluster.User, at, of int, args ...string) []string {
			t.Helper()
			lines := slices.Collect(strings.Lines(user.Run(t.Context(), args...).Stdout))
			if len(lines) <= at || of > 0 && len(lines) != of {
				t.Fatalf("%v prints %q", args, lines)
			}
			return strings.Fields(lines[at])
		}
		unsigned, inbox := line(d.alice, 1, 2, "sent", "--unsigned"), line(d.carol, 1, 2, "inbox")
		ct.Check(t, errors.Join(
			has(unsigned[:1], "Awaited"), has(unsigned, "carol"), ct.Want("whether Bob is named", slices.Contains(unsigned, "bob"), false),
			has(inbox[:1], "Awaited"), has(inbox, "alice"), endsWith(inbox, id[:12]),
			has(line(d.bob, 1, 3, "inbox"), "Done"), has(line(d.alice, 0, 0, "status", id), "Awaited"),
		))
		mine := ct.Must(cluster.Last[struct {
			baton.Status
			Title string
		}](d.carol.JSON(t.Context(), "status", id)))(t)
		ct.Check(t, errors.Join(ct.Want("the title", mine.Title, "Awaited"), ct.Want("whether listing collects the key", mine.Recipients[0].Collected, false)))
	})
}

func TestAMailNamesTheLateHouse(t *testing.T) {
	t.Parallel()
	d, server := newDesk(t), mailtest.Start(t, nil, false)
	id := d.send(6, "--to", "bob", "--to-link", "Nörth Post", "--title", "Final grade")
	d.receive(d.bob, id)
	watch := []string{
		"watch", "--sent", "--once", "--overdue", "1ms", "--mail", "desk@example.org", "--mail", "boss@example.org", "--mail-events", "overdue",
		"--smtp", "smtp://" + mailtest.User + "@" + server.Addr, "--smtp-password-file", d.path("password"),
	}
	ct.Check(t, os.WriteFile(d.path("password"), []byte("wrong\n"), 0o600))
	ct.Eventually(t, time.Minute, func() error { return ct.Want("the exit code", d.alice.Run(t.Context(), watch...).Code, 1) })
	ct.Fails(t, d.alice.Run(t.Context(), watch...), 1, "535")
	ct.Check(t, os.WriteFile(d.path("password"), []byte(mailtest.Password+"\r\n"), 0o600))
	d.do(d.alice, watch...)
	d.do(d.alice, watch...)
	if mails := server.Take(); len(mails) != 1 || mails[0].Subject != "baton: overdue: Final grade (Nörth Post)" || len(mails[0].To) != 2 || !strings.Contains(mails[0].Text, id) {
		t.Errorf("the mails are %+v", mails)
	}
	for said, flags := range map[string][]string{
		"no event": {"--mail-events", "late"}, `no event "received"`: {"--mail-events", "received"},
		"needs a server": {"--smtp", server.Addr}, "nobody": {"--mail", "nobody"}, "receives nothing": {"--out", d.dir},
		"must not hold the password": {"--smtp", "smtp://a:b@" + server.Addr}, "no webhook": {"--webhook-secret-file", d.path("password")},
	} {
		ct.Fails(t, d.alice.Run(t.Context(), slices.Concat(watch, flags)...), 2, said)
	}
}
