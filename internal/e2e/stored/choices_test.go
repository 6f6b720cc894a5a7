package stored

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

var addChoices = flag.String("add-choices", "", "write testdata/choices/`NAME`.zip with this build; never change or remove one of a release")

// A choicesIndex is stored beside a network in which earlier choices of alice's must go on holding.
type choicesIndex struct {
	// Graded is a correction that has inherited `--exclude private`.
	Graded string
	// Alice has removed her deputy carol, who had begun to revoke bob from Kept, to add him to Barred, and to change
	// the terms of Timed for a second time. The removal restated what was in effect.
	Kept, Barred, Timed string
	Answers             []answer
}

// An answer is the lines of JSON that the release printed for a command.
type answer struct {
	User  string
	Args  []string
	Lines []json.RawMessage
}

var grade = filepath.Join(studio, "grade")

func TestReleasedChoicesHold(t *testing.T) {
	ct.Quick(t)
	if *addChoices != "" {
		t.Run("store", func(t *testing.T) { storeChoices(t, filepath.Join("testdata", "choices", *addChoices+".zip")) })
	}
	archives := ct.Must(filepath.Glob("testdata/choices/*.zip"))(t)
	ct.Check(t, ct.Want("there is stored data", len(archives) > 0, true))
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c, stored := restoreAtDesk[choicesIndex](t, archive, studio)
			alice, bob := c.User("alice"), c.User("bob")
			for _, id := range []string{stored.Graded, stored.Kept, stored.Barred, stored.Timed} {
				awaitCopies(t, alice, id)
			}
			for _, was := range stored.Answers {
				now := ask(t, c, was.User, was.Args...)
				before, after := ct.Must(json.Marshal(was.Lines))(t), ct.Must(json.Marshal(now.Lines))(t)
				if !stillSays(before, after) {
					t.Errorf("%s's %s was\n%s\nand is\n%s", was.User, was.Args, before, after)
				}
			}
			receivesReel(t, bob, stored.Kept)
			ct.Fails(t, bob.Run(t.Context(), "receive", stored.Barred, "--out", t.TempDir(), "--timeout", stepTimeout.String()), 3)
			ct.Check(t, alice.Run(t.Context(), "add", stored.Barred, "--to", "bob").Err())
			receivesReel(t, bob, stored.Barred)
			ct.Check(t, alice.Run(t.Context(), "expire", stored.Timed, "--keep", "1h").Err())
			ct.Check(t, ct.Want("the new term", ct.Must(bob.Status(t.Context(), stored.Timed))(t).KeepSeconds, 3600))

			write(t, filepath.Join(grade, "look"), []byte("the third look"))
			got := ct.Must(bob.Receive(t.Context(), correct(t, alice, grade, stored.Graded).Delivery, t.TempDir()))(t)
			sameFile(t, filepath.Join(got.Path, "look"), filepath.Join(grade, "look"))
			ct.Check(t, ct.Want("the files of the third version", len(ct.Must(os.ReadDir(got.Path))(t)), 1))
		})
	}
}

func ask(t *testing.T, c *cluster.Cluster, user string, args ...string) answer {
	t.Helper()
	result, a := c.User(user).JSON(t.Context(), append(args, "--timeout", stepTimeout.String())...), answer{User: user, Args: args}
	ct.Check(t, result.Err())
	for line := range strings.Lines(result.Stdout) {
		a.Lines = append(a.Lines, json.RawMessage(line))
	}
	return a
}

// stillSays reports whether two JSON values are equal, but for fields that only the later one has, and for
// what was checked just then.
func stillSays(was, now json.RawMessage) bool {
	var fields, fieldsNow map[string]json.RawMessage
	var items, itemsNow []json.RawMessage
	same := true
	switch {
	case json.Unmarshal(was, &fields) == nil && json.Unmarshal(now, &fieldsNow) == nil && fields != nil:
		for name, value := range fields {
			same = same && (name == "checked" || stillSays(value, fieldsNow[name]))
		}
	case json.Unmarshal(was, &items) == nil && json.Unmarshal(now, &itemsNow) == nil && len(items) == len(itemsNow):
		for at := range items {
			same = same && stillSays(items[at], itemsNow[at])
		}
	default:
		return string(was) == string(now)
	}
	return same
}

func storeChoices(t *testing.T, archive string) {
	t.Helper()
	c := startAtDesk(t)
	alice, carol := c.User("alice"), c.User("carol")
	var idx choicesIndex
	write(t, filepath.Join(grade, "look"), []byte("the first look"))
	write(t, filepath.Join(grade, "private", "fees"), []byte("not for bob"))
	first := ct.Must(alice.Send(t.Context(), grade, "bob", "--exclude", "private"))(t).Delivery
	write(t, filepath.Join(grade, "look"), []byte("the second look"))
	idx.Graded = correct(t, alice, grade, first).Delivery

	ct.Check(t, alice.Run(t.Context(), "deputy", "add", "carol").Err())
	send := func(title string, flags ...string) string {
		source := filepath.Join(t.TempDir(), title)
		writeReel(t, source)
		return ct.Must(cluster.Last[cluster.Transfer](alice.JSON(t.Context(), append([]string{"send", source}, flags...)...)))(t).Delivery
	}
	idx.Kept, idx.Barred, idx.Timed = send("kept", "--to", "bob"), send("barred", "--to-link", "North"), send("timed", "--to", "bob")
	ct.Check(t, carol.Run(t.Context(), "expire", idx.Timed, "--keep", "7d").Err())
	beginEdit(t, c, carol, "revoke", idx.Kept, "--to", "bob")
	beginEdit(t, c, carol, "add", idx.Barred, "--to", "bob")
	beginEdit(t, c, carol, "expire", idx.Timed, "--keep", "2d", "--expires", "1d")
	removal := alice.Run(t.Context(), "deputy", "remove", "carol")
	for _, id := range []string{idx.Kept, idx.Barred, idx.Timed} {
		ct.Fails(t, removal, 0, "delivery "+id[:12]+", which is now overruled")
		for _, command := range []string{"status", "log"} {
			idx.Answers = append(idx.Answers, ask(t, c, "alice", command, id))
			if id != idx.Barred {
				idx.Answers = append(idx.Answers, ask(t, c, "bob", command, id))
			}
		}
	}
	storeAtDesk(t, c, archive, idx, studio)
}

// beginEdit runs an edit while two record nodes can't write, so that it gets three votes of the four that it needs.
func beginEdit(t *testing.T, c *cluster.Cluster, deputy *cluster.User, args ...string) {
	t.Helper()
	ct.NeedPrograms(t, "prlimit")
	limitFiles := func(size string) {
		for _, node := range c.Records()[:2] {
			ct.Check(t, exec.CommandContext(t.Context(), "prlimit", "--pid", strconv.Itoa(node.PID()), fmt.Sprintf("--fsize=%s:", size)).Run())
		}
	}
	limitFiles("0")
	defer limitFiles("unlimited")
	ct.Fails(t, deputy.Run(t.Context(), append(args, "--timeout", "3s")...), 75, "gather votes")
}
