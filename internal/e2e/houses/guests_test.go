package houses

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/cli"
	"baton/internal/cli/program"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestALinkWorksWithWhatMailAndChatPutAroundIt(t *testing.T) {
	wrap := func(link, prefix string) string {
		var text strings.Builder
		for part := range slices.Chunk([]byte(link), 72) {
			fmt.Fprintf(&text, "%s%s\r\n", prefix, part)
		}
		return text.String()
	}
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for name, paste := range ct.InOrder(map[string]func(link string) string{
			"wrapped":                           func(link string) string { return wrap(link, "") },
			"invisible characters":              func(link string) string { return "\u00a0" + link[:80] + "\u200b" + link[80:] + "\u00ad" },
			"in a quoted reply":                 func(link string) string { return wrap(link, "> ") },
			"a full stop":                       func(link string) string { return link + "." },
			"angle brackets":                    func(link string) string { return "<" + link + ">" },
			"backticks":                         func(link string) string { return "`" + link + "`" },
			"curly quotes":                      func(link string) string { return "\u201c" + link + "\u201d" },
			"under its name, as send prints it": func(link string) string { return "North Post\n" + link + "\n" },
		}) {
			c.Case(name, func(c console.Console) {
				c.Write("master", 1e5)
				link := console.Last[struct{ Links []struct{ Link string } }](c, "alice send ./master --to-link North").Links[0].Link
				// The console gives a command no standard input.
				receive := cli.Root()
				receive.SetArgs([]string{"receive", "-", "--out", c.Path("in"), "--timeout", "60s"})
				receive.SetIn(strings.NewReader(paste(link)))
				receive.SetOut(c.Output())
				receive.SetErr(c.Output())
				guest := home.WithDir(cluster.NewHost().NewProgram().Context(c.Context()), c.Path("guest"))
				console.Equal(c, "the exit code", program.Embed(guest, receive), 0)
				c.Same("in/master", "master")
			})
		}
	})
}

// The passphrase comes from the environment, so this needs real processes.
func TestAGuestWhoseKeyIsProtectedCanJoin(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	file, want := ct.Package(t, 0, 5, 1)
	sent := c.User("alice").JSON(t.Context(), "send", file, "--to-link", "North", "--copies", "1")
	link := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](sent))(t).Links[0].Link
	passphrase := filepath.Join(t.TempDir(), "passphrase")
	ct.Check(t, os.WriteFile(passphrase, []byte("a long passphrase\n"), 0o600))
	guest := newcomer(t, c)
	guest.Env = append(guest.Env, "BATON_PASSPHRASE_FILE="+passphrase)
	ct.Receive(t, guest, link, want)
	ct.Check(t, guest.Run(t.Context(), "key", "protect").Err())

	invite := c.Operator().Run(t.Context(), "network", "invite", "--dir", c.Dir, "--user", "north")
	ct.Check(t, invite.Err())
	ct.Check(t, guest.Run(t.Context(), "join", strings.TrimSpace(invite.Stdout)).Err())
	if !bytes.Contains(ct.Must(os.ReadFile(filepath.Join(guest.Home, "key")))(t), []byte("BEGIN AGE")) {
		t.Error("the key is no longer protected")
	}
}
