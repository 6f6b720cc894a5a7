package operating

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/storage/nodedir"
)

// A pipe that nobody writes to stands in for each file of a disk that hangs.
func TestARelaysCommandsEndWhileItsStoreHangs(t *testing.T) {
	d := newDesk(t)
	d.newRelay("nas", "--capacity 1GB --uplink 100Mbit --outbound-only")
	relay := d.serve("relay run --dir nas --metrics 127.0.0.1:0")
	d.await("relay status --dir nas", "listed")
	for _, name := range []string{nodedir.MarkerFile, "network.json"} {
		pipe := filepath.Join(d.user.Dir, "pipe")
		ct.Check(t, syscall.Mkfifo(pipe, 0o600))
		ct.Check(t, os.Rename(pipe, filepath.Join(d.user.Dir, "nas", "store", name)))
	}
	const cause = "does not answer"
	for line, want := range ct.InOrder(map[string]string{"relay status": cause, "doctor": cause, "relay backup --out saved": "saved"}) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		run := d.user.Run(ctx, strings.Fields(line+" --dir nas")...)
		if cancel(); !strings.Contains(run.Stdout, want) {
			t.Fatalf("%s says %q, %q", line, run.Stdout, run.Stderr)
		}
	}
	awaitPage(t, relay, "/healthz", http.StatusServiceUnavailable, cause)
}
