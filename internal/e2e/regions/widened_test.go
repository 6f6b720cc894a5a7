package regions

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Among more volunteers each counts for fewer lots. So a widening makes lots short that no keeper had doubts about.
func TestKeepersLearnOfAWideningThoughNothingWasShort(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 12})
		list := func(volunteers int) string {
			var names strings.Builder
			for i := range volunteers {
				fmt.Fprintln(&names, "volunteer-"+fmt.Sprint(i))
			}
			file := filepath.Join(t.TempDir(), "volunteers")
			ct.Check(t, os.WriteFile(file, []byte(names.String()), 0o600))
			return file
		}
		alice := c.User("alice")
		path, _ := ct.Package(t, 0, 3e6, 1)
		id := ct.Must(alice.Send(t.Context(), path, "bob", "--volunteers", list(3), "--timeout", "2m"))(t).Delivery
		ct.Check(t, alice.Run(t.Context(), "widen", id, "--volunteers", list(12)).Err())
		awaitCustody(t, alice, id, 3)
	})
}
