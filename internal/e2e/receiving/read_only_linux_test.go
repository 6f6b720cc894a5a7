package receiving

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAnIndexersAttributeDoesNotFailAReceiveOfReadOnlyFiles(t *testing.T) {
	const unprivileged = "BATON_TEST_UNPRIVILEGED"
	if os.Geteuid() == 0 && os.Getenv(unprivileged) == "" { // root obeys modes only once it has dropped its privileges
		t.Parallel()
		ct.NeedPrograms(t, "setpriv")
		ct.Reserve(t, 9)
		again := exec.CommandContext(t.Context(), "setpriv", "--bounding-set", "-all", "--inh-caps", "-all",
			ct.Must(os.Executable())(t), "-test.run", "^"+t.Name()+"$", "-test.timeout", "10m")
		again.Env = append(os.Environ(), unprivileged+"=1")
		if said, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, said)
		}
		return
	}
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		for i := range 20 {
			name := fmt.Sprintf("film/clip%02d", i)
			c.Write(name, 1e6)
			ct.Check(c, os.Chmod(c.Path(name), 0o444))
		}
		console.Equal(c, "whether modes bind this test", errors.Is(os.Truncate(c.Path("film/clip00"), 1e6), os.ErrPermission), true)
		id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
		receive := c.Start("bob receive --out ./in --limit 5MB --timeout 60s", id)
		var clip string
		for want := c.Read("film/clip02"); clip == ""; {
			time.Sleep(50 * time.Millisecond)
			c.Runs(receive)
			for _, path := range c.Glob("in/.baton-*/tree/film/clip02") {
				if got, _ := os.ReadFile(path); string(got) == want {
					clip = path
				}
			}
		}
		synctest.Wait() // so that the receive never sees the file while it is writable
		mode := ct.Must(os.Stat(clip))(c).Mode()
		err := errors.Join(os.Chmod(clip, 0o600), unix.Setxattr(clip, "user.indexed", []byte("1"), 0), os.Chmod(clip, mode))
		if errors.Is(err, errors.ErrUnsupported) {
			ct.Need(c, fmt.Errorf("the temporary folder keeps no attributes: %w", err))
		}
		ct.Check(c, err)
		ct.Check(c, c.Finish(receive, time.Minute).Err())
		c.Same("in/film", "film")
	})
}
