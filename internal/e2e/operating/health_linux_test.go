package operating

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

const healing = 2 * time.Minute

type verdicts struct {
	RecordsUp int `json:"records_up"`
	Lost      int `json:"lost_deliveries"`
	Unknown   int `json:"unknown_deliveries"`
}

func awaitVerdicts(t *testing.T, c *cluster.Cluster, code int, want verdicts) {
	t.Helper()
	ct.Eventually(t, healing, func() error {
		run := c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir)
		exit := ct.Want("the exit code", run.Code, code)
		run.Code = 0
		got, err := cluster.Last[verdicts](run)
		return errors.Join(exit, err, ct.Want("the status", got, want))
	})
}

// watchMetrics restarts node with metrics, and returns what waits until a path has a phrase.
func watchMetrics(t *testing.T, node *cluster.Node) (await func(path, phrase string)) {
	addr := ct.Must(front.SpareAddr(t.Context()))(t)
	node.Command = append(node.Command, "--metrics", addr)
	ct.Check(t, node.Restart(t.Context()))
	return func(path, phrase string) {
		t.Helper()
		ct.Eventually(t, healing, func() error {
			response, err := http.DefaultClient.Do(ct.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addr+path, nil))(t))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return errors.Join(err, ct.Want(path+" saying "+phrase, strings.Contains(string(body), phrase), true))
		})
	}
}

func TestARecordNodeThatCannotWriteIsNeitherUpNorHealthy(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	node := c.Records()[0]
	await := watchMetrics(t, node)
	await("/healthz", "ok")
	limitFiles := func(bytes uint64) {
		ct.Check(t, unix.Prlimit(node.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limitFiles(0)
	path, _ := ct.Package(t, 0, 1000, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	await("/healthz", "can't write")
	await("/metrics", "baton_record_ready 0")
	awaitVerdicts(t, c, 0, verdicts{RecordsUp: 4})
	ct.Fails(t, c.Operator().Run(t.Context(), "doctor", "--dir", node.Dir), 1)

	limitFiles(unix.RLIM_INFINITY)
	await("/healthz", "ok")
	awaitVerdicts(t, c, 0, verdicts{RecordsUp: 5})
}

func TestADeliveryOnWhichNoKeeperReportsIsUnknown(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	await := watchMetrics(t, c.Records()[0])
	path, _ := ct.Package(t, 0, 1000, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	holders := c.Relays()
	for _, relay := range holders {
		ct.Check(t, relay.Kill())
	}
	awaitVerdicts(t, c, 75, verdicts{RecordsUp: 5, Unknown: 1})
	await("/metrics", "baton_roster_unknown_deliveries 1")

	ct.Must(c.AddRelays(t.Context(), 2))(t)
	awaitVerdicts(t, c, 0, verdicts{RecordsUp: 5, Lost: 1})
	ct.Check(t, holders[0].Restart(t.Context()))
	awaitVerdicts(t, c, 0, verdicts{RecordsUp: 5})
}

func TestANodeWhoseLogIsNotReadWorksAndStops(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	pipe := filepath.Join(t.TempDir(), "log")
	ct.Check(t, unix.Mkfifo(pipe, 0o600))
	log := ct.Must(os.OpenFile(pipe, os.O_RDWR, 0))(t)
	defer log.Close()
	nodes := []*cluster.Node{c.Records()[0], c.Relays()[0]}
	for _, node := range nodes {
		node.Command = append([]string{"sh", "-c", `exec "$@" 2>"$0"`, pipe}, node.Command...)
		ct.Check(t, node.Restart(t.Context()))
	}
	awaitVerdicts(t, c, 0, verdicts{RecordsUp: 5})
	filler := ct.Must(unix.Open(pipe, unix.O_WRONLY|unix.O_NONBLOCK, 0))(t)
	defer unix.Close(filler)
	for err := error(nil); err == nil; {
		_, err = unix.Write(filler, []byte{'\n'})
	}
	ct.Check(t, c.Records()[1].Kill()) // so that every quorum needs the first

	alice := c.User("alice")
	path, _ := ct.Package(t, 0, 1000, 1)
	for range 2 {
		id := ct.Must(alice.Send(t.Context(), path, "bob", "--again", "--timeout", "1m"))(t).Delivery
		ct.Check(t, alice.Run(t.Context(), "cancel", id, "--timeout", "1m").Err())
		ct.Eventually(t, healing, func() error { return ct.Want("lots", len(nodes[1].SignedLots()), 0) })
	}
	for _, node := range nodes {
		ct.Check(t, node.Signal(syscall.SIGTERM))
		ct.Eventually(t, healing, func() error { return ct.Want(node.Name+" running", node.Alive(), false) })
	}
}
