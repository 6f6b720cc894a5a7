package versions_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestACorrectionOfSeveralPathsGoesToTheEarlierRecipients(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		send := []string{"send", filepath.Join(s.reel, frame(1)), filepath.Join(s.reel, frame(2)), "--name", "Pack"}
		v1 := result[baton.Handoff](s, s.alice, append(send, "--to", "bob")...)
		s.write(filepath.Join(s.reel, frame(2)), "corrected")
		v2 := result[baton.Handoff](s, s.alice, append(send, "--replaces", v1.Delivery.String())...)
		got := result[baton.Receipt](s, s.bob, "receive", v2.Delivery.String(), "--out", s.TempDir())
		equal(s, "the corrected file", s.files(filepath.Join(got.Path, frame(2)))[""], "corrected")
	})
}

func TestACorrectionIsNoMoreOpenThanWhatItReplaces(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		c.Case("a link that the correction names", func(c console.Console) {
			protections := func(sent handoff) [2]bool {
				return [2]bool{sent.Links[0].Passphrase != "", !sent.Links[0].Lapses.IsZero()}
			}
			v1 := sendFresh(c, "1", "--to bob --to-link North --link-passphrase --link-expires 1h").id
			v2 := sendFresh(c, "2", "--to carol --to-link North --replaces", v1)
			console.Equal(c, "its passphrase and limit", protections(v2), [2]bool{true, true})
			c.Says(c.Do("alice send ./2/film --to carol --to-link North --replaces", v1), v2.Links[0].Passphrase)
			v3 := sendFresh(c, "3", "--to carol --replaces", v2.id).id
			v4 := sendFresh(c, "4", "--to-link North --link-expires 0 --replaces", v3)
			console.Equal(c, "those after a version without it, and with a flag", protections(v4), [2]bool{true, false})
		})
		c.Case("empty flags", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob --title Heading --note Embargo").id
			ct.Fails(c, c.Try("alice send ./1/film --to= --replaces", v1), 2, "--to is empty")
			ct.Fails(c, c.Try("alice send ./1/film --to , --to-link North --replaces", v1), 2, "--to is empty")
			for _, flag := range []string{"--exclude=", "--to-file=", "--volunteers="} {
				ct.Fails(c, c.Try("alice send ./1/film", flag, "--replaces", v1), 2)
			}
			_, err := ct.Client(c.T, c.User("alice")).Send(c.User("alice").Context(c.Context()), baton.SendOptions{Paths: []string{c.Path("1/film")}, Replaces: v1, To: baton.Who{People: []string{""}}})
			c.Says(fmt.Sprint(err), "names nobody")
			shown := c.Do("bob show", sendFresh(c, "2", "--note= --replaces", v1).id)
			c.Says(shown, "Heading")
			c.Omits(shown, "Embargo")
		})
	})
}

var namedPath = regexp.MustCompile(`(?m)^  (.+): is (new|now a copy|what an earlier version left out)`)

// asksAbout checks that a correction and its dry run are refused, and name just these paths.
func asksAbout(c console.Console, args string, paths ...string) {
	c.Helper()
	for _, flag := range []string{"--dry-run", ""} {
		run := c.Try("alice send", args, flag)
		ct.Fails(c, run, 2, "to send them, add --exclude", "--no-exclude")
		var named []string
		for _, line := range namedPath.FindAllStringSubmatch(run.Stderr, -1) {
			named = append(named, line[1])
		}
		console.Equal(c, "the paths in question", fmt.Sprint(named), fmt.Sprint(slices.Sorted(slices.Values(paths))))
	}
}

func TestACorrectionLeavesOutWhatWasLeftOut(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		send := func(folder string, flags ...string) (id, files string) {
			c.Write(folder+"/film", 1000)
			id = console.Last[baton.Handoff](c, "alice send ./"+folder, strings.Join(flags, " ")).Delivery.String()
			return id, c.Do("bob show", id)
		}
		for _, name := range []string{"reel/pay.private", "reel/office/fees", "recut/reel/pay.private", "recut/reel/office/fees"} {
			c.Write(name, 10)
		}
		v1, _ := send("reel", "--to bob --exclude *.private --exclude reel/office/fees")
		c.Says(c.Try("alice send ./reel --dry-run --replaces", v1).Stderr, `leaving out "*.private"`)
		ct.Check(c, os.MkdirAll(c.Path("bare/reel/office"), 0o700))
		v2, _ := send("bare/reel", "--replaces", v1) // in which the patterns match nothing
		v3, files := send("recut/reel", "--replaces", v2)
		c.Omits(files, "pay.private")
		c.Omits(files, "fees")

		notes := ct.Must(filepath.Glob(filepath.Join(c.User("alice").Home, "*", "*", v3, "excluded.*")))(c)
		ct.Check(c, os.Remove(notes[0])) // an earlier release kept only their hash
		ct.Fails(c, c.Try("alice send ./recut/reel --replaces", v3), 2, "--no-exclude")
		_, files = send("recut/reel", "--no-exclude --replaces", v3)
		c.Says(files, "pay.private")
	})
}

func TestAPatternWithASlashIsInheritedOnlyForTheSamePaths(t *testing.T) {
	// If again is set, the correction must be refused until it has that pattern.
	story := func(first, second, again string) func(console.Console) {
		return func(c console.Console) {
			for _, folder := range []string{"job/reel", "job/recut", "job/job"} {
				c.Write(folder+"/film", 10)
			}
			c.Write("job/notes", 10)
			c.Write("job/reel/office/fees", 10)
			v1 := console.Last[baton.Handoff](c, "alice send --to bob", first).Delivery.String()
			if again != "" {
				ct.Fails(c, c.Try("alice send --replaces", v1, second), 2, "office", "--no-exclude")
				second += " --exclude " + again
			}
			if strings.HasPrefix(first, "./job ") { // a folder inside it lacks most of the files
				second += " --again"
			}
			files := c.Do("bob show", console.Last[baton.Handoff](c, "alice send --replaces", v1, second).Delivery.String())
			c.Says(files, "film")
			c.Omits(files, "fees")
		}
	}
	const pack = "./job/reel ./job/notes --name Pack --exclude Pack/reel/office"
	playEach(t, map[string]func(console.Console){
		"a second path":                story("./job/reel --exclude reel/office", "./job/reel ./job/notes --name Pack", "reel/office"),
		"a second path under its name": story("./job/reel --exclude office/fees", "./job/reel ./job/notes --name reel", "fees"),
		"the folder above":             story("./job/reel --exclude office/fees", "./job", "reel/office"),
		"the folder inside":            story("./job --exclude job/reel/office", "./job/reel", "office"),
		"a namesake inside":            story("./job --exclude reel/office", "./job/job", "office"),
		"another name":                 story("./job/reel --exclude office/fees", "./job/recut", "office"),
		"another name of a part":       story(pack, "./job/recut ./job/notes --name Pack", "office"),
		"one more part and a new name": story(pack, "./job/recut ./job/notes ./job/reel --name Box", "reel/office"),
		"a new name":                   story(pack, "./job/notes ./job/reel --name Box", ""),
	})
}

func TestAnInheritedPatternDoesNotMissFilesThatHaveMoved(t *testing.T) {
	t.Run("in the next version", func(t *testing.T) { playMoves(t, false) })
	t.Run("after a version without them, beside a new folder in their old place", func(t *testing.T) { playMoves(t, true) })
}

func playMoves(t *testing.T, later bool) {
	// The folder office/fees moves to the path to, or is deleted. Either way the correction has a changed file.
	story := func(pattern, to string) func(console.Console) {
		return func(c console.Console) {
			c.Write("reel/script.pdf", 10)
			c.Write("reel/office/fees/pay.pdf", 10)
			c.Write("reel/lab/fees/rates", 10)
			v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude", pattern).Delivery.String()
			ct.Check(c, os.RemoveAll(c.Path("reel/office/fees")))
			c.Write("reel/script.pdf", 11)
			if later {
				v1 = console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1).Delivery.String()
			}
			again := ""
			if to != "" {
				if later {
					c.Write("reel/office/fees/pay.pdf", 0)
				}
				c.Write("reel/"+to+"/pay.pdf", 10)
				asked := []string{"reel/" + to + "/pay.pdf"}
				if later && pattern != "office/fees" && pattern != "*/fees" && pattern != "office/*" { // they leave the folder itself in
					asked = append(asked, "reel/office/fees")
				}
				asksAbout(c, "./reel --replaces "+v1, asked...)
				again = "--no-exclude --exclude pay.pdf"
			}
			files := c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1, again).Delivery.String())
			c.Says(files, "script.pdf")
			c.Omits(files, "pay.pdf")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a folder":                    story("office/fees", "admin/fees"),
		"all in a folder":             story("office/fees/*", "old/office/fees"),
		"files of a kind":             story("**/fees/*.pdf", "wages"),
		"one of two folders":          story("*/fees", "done/office/fees"),
		"all at a depth":              story("office/*", "admin/fees"),
		"into a folder that was sent": story("office/fees/*", "lab/fees"),
		"another spelling":            story("office/fees", "office/Fees"),
		"deleted files":               story("office/fees/*.pdf", ""),
		"a deleted folder":            story("office/fees/*", ""),
	})
}

func TestFlagsProtectInheritedLinks(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		v2 := sendFresh(c, "2", "--link-passphrase --replaces", sendFresh(c, "1", "--to-link North").id)
		console.Equal(c, "whether the link has a passphrase", v2.Links[0].Passphrase != "", true)
	})
}

func TestACorrectionDoesNotSendWhatWasLeftOutUnderANewName(t *testing.T) {
	move := func(c console.Console, from, to string) { ct.Check(c, os.Rename(c.Path(from), c.Path(to))) }
	// change returns the version to replace, and the path for which that is refused, or "".
	story := func(change func(c console.Console, v1 string) (latest, refused string)) func(console.Console) {
		return func(c console.Console) {
			for _, name := range []string{"script.pdf", "budget.xls", "day1/private/pay.pdf"} {
				c.Write("reel/"+name, 10)
			}
			latest, refused := change(c, console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude private --exclude budget.xls").Delivery.String())
			if refused != "" {
				ct.Fails(c, c.Try("alice send ./reel --replaces", latest), 2, refused, "--no-exclude")
				return
			}
			c.Omits(c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --replaces", latest).Delivery.String()), "pay.pdf")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a folder whose old name is in use again": story(func(c console.Console, v1 string) (string, string) {
			move(c, "reel/day1/private", "reel/day1/old")
			c.Write("reel/day1/private/new.pdf", 10)
			return v1, "reel/day1/old"
		}),
		"a folder that was copied and deleted": story(func(c console.Console, v1 string) (string, string) {
			c.Write("reel/papers/pay.pdf", 10)
			ct.Check(c, os.RemoveAll(c.Path("reel/day1/private")))
			return v1, "reel/papers"
		}),
		"a folder that was away for a version": story(func(c console.Console, v1 string) (string, string) {
			move(c, "reel/day1/private", "away")
			c.Write("reel/script.pdf", 11)
			v2 := console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1).Delivery.String()
			move(c, "away", "reel/papers")
			return v2, "reel/papers"
		}),
		"a file in the place of one that was sent": story(func(c console.Console, v1 string) (string, string) {
			move(c, "reel/budget.xls", "reel/script.pdf")
			return v1, "reel/script.pdf"
		}),
		"a file that was away for a version, in the place of one that was sent": story(func(c console.Console, v1 string) (string, string) {
			move(c, "reel/budget.xls", "away")
			c.Write("reel/script.pdf", 11)
			v2 := console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1).Delivery.String()
			move(c, "away", "reel/script.pdf")
			return v2, "reel/script.pdf: is what an earlier version left out"
		}),
		"a folder that is still left out": story(func(c console.Console, v1 string) (string, string) {
			move(c, "reel/day1/private", "reel/private")
			ct.Check(c, os.Remove(c.Path("reel/budget.xls")))
			c.Write("saved", 11) // it may get the deleted file's inode
			move(c, "saved", "reel/script.pdf")
			return v1, ""
		}),
	})
}

func TestAFileThatWasSentDoesNotCountAsLeftOut(t *testing.T) {
	playEach(t, map[string]func(console.Console){"with an excluded hard link": func(c console.Console) {
		c.Write("reel/logo", 10)
		c.Write("reel/notes", 9)
		ct.Check(c, os.Link(c.Path("reel/logo"), c.Path("reel/logo.bak")))
		latest := console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude logo.bak").Delivery.String()
		for size := range 2 {
			c.Write("reel/notes", 10+size)
			latest = console.Last[baton.Handoff](c, "alice send ./reel --replaces", latest).Delivery.String()
		}
		c.Omits(c.Do("bob show", latest), "logo.bak")
	}})
}
