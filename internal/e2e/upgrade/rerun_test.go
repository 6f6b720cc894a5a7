package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The release does not note its --exclude, so this build can't tell other patterns from changed files.
func TestAnotherExcludeCancelsNoUploadOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Format: 2})
	alice, before := c.User("alice"), *c.User("alice")
	before.Binary = buildRelease(t, format2Additions)
	source, _ := ct.Package(t, 3, 5e6, 1)
	ct.Check(t, os.WriteFile(filepath.Join(source, "notes.tmp"), []byte("notes"), 0o600))
	running := before.Start(t.Context(), "send", source, "--to", "bob", "--limit", "100kB")
	var first string
	ct.Eventually(t, time.Minute, func() error {
		sent := ct.Must(alice.Sent(t.Context()))(t)
		if len(sent) == 0 || len(sent[0].Recipients) == 0 {
			return errors.New("no upload is on record")
		}
		first = sent[0].Delivery
		return nil
	})
	ct.Check(t, running.Signal(os.Interrupt))
	running.Wait()

	other := alice.Run(t.Context(), "send", source, "--to", "bob", "--exclude", "*.tmp")
	ct.Check(t, errors.Join(other.Err(), ct.Want("the first upload", ct.Must(alice.Status(t.Context(), first))(t).State, "uploading"),
		ct.Want("it names the way to cancel", strings.Contains(other.Stderr, "baton cancel "+first[:12]), true)))
	resumed := ct.Must(cluster.Last[struct{ Delivery string }](alice.JSON(t.Context(), "send", source, "--to", "bob")))(t)
	ct.Check(t, ct.Want("the delivery of the first command", resumed.Delivery, first))
}
