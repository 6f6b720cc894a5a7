package views

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/remote/quorum"
)

func TestAKeptLogIsTheSameAsAFreshOne(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		var ids []string
		for i := range quorum.LongCatalog {
			ids = append(ids, c.Send(fmt.Sprint("note", i), 10, "--to bob"))
		}
		c.Do("alice log")
		for _, change := range []string{"bob receive " + ids[0] + " --out " + c.Path("in"), "alice expire " + ids[1] + " --keep 2h", "alice deputy add carol",
			"alice deputy remove carol", "alice contact add robert " + c.User("bob").ID, "alice contact remove bob", "alice cancel " + ids[2]} {
			before := c.Do("alice log --json")
			c.Do(change)
			time.Sleep(30 * time.Second) // the nodes agree on versions once they have merged
			kept := c.Do("alice log --json")
			files := ct.Must(filepath.Glob(filepath.Join(c.User("alice").Home, "work", "finished", "*", "histories.1")))(t)
			console.Equal(c, "the files of histories", len(files), 1)
			ct.Check(t, os.Remove(files[0]))
			console.Equal(c, "the log after "+change, kept, c.Do("alice log --json"))
			console.Equal(c, "whether the log is as before "+change, kept == before && !strings.Contains(change, "robert"), false)
		}
		checkDamageChangesNothing(t, c, "histories.*", "alice log --json")
		checkDamageChangesNothing(t, c, "statuses.*", "alice sent --json")
	})
}

// checkDamageChangesNothing puts another key in bob's place in one of alice's caches, which command then must not show.
func checkDamageChangesNothing(t *testing.T, c console.Console, cache, command string) {
	const field = `"id":"` // and not in the kept contacts, whose change voids the histories anyway
	bob, other := c.User("bob").ID, c.User("carol").ID
	files := ct.Must(filepath.Glob(filepath.Join(c.User("alice").Home, "work", "finished", "*", cache)))(t)
	console.Equal(c, "the files "+cache, len(files), 1)
	before := strings.Count(c.Do(command), bob)
	sound := ct.Must(os.ReadFile(files[0]))(t)
	console.Equal(c, "whether "+cache+" names bob", bytes.Contains(sound, []byte(field+bob)), true)
	ct.Check(t, os.WriteFile(files[0], bytes.ReplaceAll(sound, []byte(field+bob), []byte(field+other)), 0o600))
	console.Equal(c, "how often it names bob with damaged "+cache, strings.Count(c.Do(command), bob), before)
}
