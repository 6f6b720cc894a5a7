package sending

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// socketBytes returns what a running client has written, nearly all of it to sockets.
func socketBytes(t *testing.T, p *cluster.Process) int64 {
	t.Helper()
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.PID()))
	if err != nil {
		select {
		case <-p.Done():
			t.Fatalf("the command has ended: %v", p.Wait().Err())
		default:
			t.Skip("needs Linux's counters of a process's writes:", err)
		}
	}
	return ct.Must(strconv.ParseInt(string(regexp.MustCompile(`wchar: (\d+)`).FindSubmatch(counters)[1]), 10, 64))(t)
}

// sendUntil starts a send, and returns when it has sent that many bytes.
func sendUntil(t *testing.T, user *cluster.User, bytes int64, args []string) *cluster.Process {
	t.Helper()
	p := user.Start(t.Context(), args...)
	awaitSent(t, p, bytes)
	return p
}

func awaitSent(t *testing.T, p *cluster.Process, bytes int64) {
	t.Helper()
	for socketBytes(t, p) < bytes {
		time.Sleep(2 * time.Millisecond)
	}
}

// slowly leaves a test on a loaded machine some seconds in which to stop a send of 60 MB halfway.
const slowly = "4MB"

func sendArgs(path, limit string) []string {
	return []string{"send", "--json", path, "--to", "bob", "--limit", limit, "--timeout", "2m"}
}

func wantCopies(t *testing.T, user *cluster.User, delivery string) {
	t.Helper()
	if custody := ct.Must(user.Custody(t.Context(), delivery))(t); custody.MinCopies < 3 {
		t.Fatalf("after the handoff a lot has %d copies", custody.MinCopies)
	}
}

func TestSendReplacesHoldersThatDieAndFreeze(t *testing.T) {
	t.Parallel()
	const size = 200_000_000
	c := ct.Start(t, cluster.Options{})
	path, want := ct.Package(t, 0, size, 1)
	p := sendUntil(t, c.User("alice"), size/2, sendArgs(path, "50MB"))
	victims := c.Fullest(2)
	ct.Check(t, victims[0].Kill())
	ct.Check(t, victims[1].Pause())
	sent := ct.Must(cluster.Last[cluster.Transfer](p.Wait()))(t)
	if sent.SentBytes > size*5/4 {
		t.Errorf("the sender uploaded %d bytes for %d: the other holders should have filled the gaps", sent.SentBytes, size)
	}
	ct.Check(t, victims[1].Kill())
	wantCopies(t, c.User("alice"), sent.Delivery)
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}

func TestSendResumesWithLittleSentTwice(t *testing.T) {
	t.Parallel()
	resumeWithLittleSentTwice(t, 8)
}

// Among this many relays, most copies count only by the first run's placements.
func TestSendResumesOnTheRelaysThatItChose(t *testing.T) {
	t.Parallel()
	resumeWithLittleSentTwice(t, 48)
}

func resumeWithLittleSentTwice(t *testing.T, relays int) {
	const size = 1 << 30
	c := ct.Start(t, cluster.Options{Relays: relays})
	alice := c.User("alice")
	path, want := ct.Package(t, 0, size, 2)
	args := sendArgs(path, "300MB")
	p := sendUntil(t, alice, size/100, args)
	ct.Fails(t, alice.Run(t.Context(), args...), 1, strconv.Itoa(p.PID()))
	awaitSent(t, p, size*6/10)
	ct.Check(t, p.Signal(cluster.Pause))
	first := socketBytes(t, p)
	p.Kill()
	begun := ct.Must(alice.Sent(t.Context()))(t)
	sent := ct.Must(cluster.Last[cluster.Transfer](alice.Run(t.Context(), args...)))(t)
	if len(begun) != 1 || begun[0].Delivery != sent.Delivery || begun[0].State != "uploading" {
		t.Errorf("the send began as %v, and ended as %s", begun, sent.Delivery)
	}
	shape := ct.Must(geometry.PlanAmong(relays, 1000, size))(t)
	t.Logf("the runs sent %d and %d bytes, in rows of %d with %d of data", first, sent.SentBytes, shape.Width(), shape.Data)
	if twice := first + sent.SentBytes - size*int64(shape.Width())/int64(shape.Data); twice > 64<<20 {
		t.Errorf("%d bytes travelled twice", twice)
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}

func TestRelaysThatAllRestartKeepWhatWasSent(t *testing.T) {
	t.Parallel()
	const size = 60_000_000
	c := ct.Start(t, cluster.Options{})
	path, want := ct.Package(t, 0, size, 4)
	p := sendUntil(t, c.User("alice"), size*3/4, sendArgs(path, slowly))
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill())
	}
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Start())
	}
	sent := ct.Must(cluster.Last[cluster.Transfer](p.Wait()))(t)
	t.Logf("it sent %.3f times its package", float64(sent.SentBytes)/size)
	if sent.SentBytes > size*3/2 { // with all that it had sent before, it is 1.8 times
		t.Errorf("the sender uploaded %d bytes for %d", sent.SentBytes, size)
	}
	wantCopies(t, c.User("alice"), sent.Delivery)
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}

func TestSendSurvivesKillsAtAnyMoment(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	alice, rng := c.User("alice"), rand.New(rand.NewPCG(3, 3))
	for round := range uint64(6) {
		path, want := ct.Package(t, 20, 1+rng.Int64N(30_000_000), round)
		var run cluster.Result
		for life := 5 * time.Millisecond; ; life += time.Duration(rng.Int64N(int64(life) / 2)) {
			p := alice.Start(t.Context(), sendArgs(path, "200MB")...)
			select {
			case <-p.Done():
			case <-time.After(life):
			}
			if run = p.Kill(); run.Code != -1 {
				break
			}
		}
		sent := ct.Must(cluster.Last[cluster.Transfer](run))(t)
		wantCopies(t, alice, sent.Delivery)
		ct.Receive(t, c.User("bob"), sent.Delivery, want)
	}
	for _, delivery := range ct.Must(alice.Sent(t.Context()))(t) {
		if delivery.State == "uploading" {
			t.Errorf("a killed run left delivery %s behind", delivery.Delivery)
		}
	}
}

// flipFirstByte changes a file and puts its modification time back.
func flipFirstByte(t *testing.T, path string) {
	t.Helper()
	info, file := ct.Must(os.Stat(path))(t), ct.Must(os.OpenFile(path, os.O_RDWR, 0))(t)
	first := []byte{0}
	ct.Must(file.ReadAt(first, 0))(t)
	ct.Must(file.WriteAt([]byte{^first[0]}, 0))(t)
	ct.Check(t, file.Close())
	ct.Check(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestSendNeverMixesVersionsOfTheSource(t *testing.T) {
	t.Parallel()
	const size = 400 << 20 // more than the sender reads ahead
	c := ct.Start(t, cluster.Options{})
	alice := c.User("alice")
	for name, change := range map[string]func(path string){
		"append":    func(path string) { ct.Check(t, os.Truncate(path, size+1)) },
		"truncate":  func(path string) { ct.Check(t, os.Truncate(path, size-1)) },
		"delete":    func(path string) { ct.Check(t, os.Remove(path)) },
		"overwrite": func(path string) { flipFirstByte(t, path) },
	} {
		path, _ := ct.Package(t, 0, size, 4)
		p := sendUntil(t, alice, 10<<20, sendArgs(path, "200MB"))
		ct.Check(t, p.Signal(cluster.Pause))
		change(path)
		ct.Check(t, p.Signal(cluster.Resume))
		t.Log(name)
		ct.Fails(t, p.Wait(), 5)
		ct.Check(t, os.RemoveAll(path))
	}
	for _, delivery := range ct.Must(alice.Sent(t.Context()))(t) {
		if delivery.Root != "" {
			t.Errorf("a changed source was sealed: %+v", delivery)
		}
	}
}

func TestSendResumesOnlyTheSameBytes(t *testing.T) {
	t.Parallel()
	const size = 60 << 20
	c := ct.Start(t, cluster.Options{})
	alice := c.User("alice")
	for flips := 1; flips <= 2; flips++ { // two flips leave the file touched, but as it was
		path, _ := ct.Package(t, 0, size, 5)
		p := sendUntil(t, alice, 1<<20, sendArgs(path, slowly))
		var begun string
		ct.Eventually(t, time.Minute, func() error {
			for _, delivery := range ct.Must(alice.Sent(t.Context()))(t) {
				if delivery.State == "uploading" {
					begun = delivery.Delivery
				}
			}
			return ct.Want("an upload is on record", begun != "", true)
		})
		awaitSent(t, p, size/2)
		p.Kill()
		for range flips {
			flipFirstByte(t, path)
		}
		sent := ct.Must(cluster.Last[cluster.Transfer](alice.Run(t.Context(), sendArgs(path, "40MB")...)))(t)
		ct.Check(t, ct.Want("the delivery is the same", sent.Delivery == begun, flips == 2))
		if flips == 1 {
			ct.Check(t, ct.Want("the earlier delivery", ct.Must(alice.Status(t.Context(), begun))(t).State, "cancelled"))
		}
		ct.Receive(t, c.User("bob"), sent.Delivery, ct.Must(sample.Describe(path))(t))
	}
}

// At this time scale the relays give up unsigned lots long before the record
// nodes give up the upload, which they do after 72 s.
func TestSendOutlastsSleep(t *testing.T) {
	t.Parallel()
	const size = 60 << 20
	c := ct.Start(t, cluster.Options{TimeScale: 3600})
	alice := c.User("alice")
	path, want := ct.Package(t, 0, size, 6)
	other, wantOther := ct.Package(t, 0, size, 6)
	napper := sendUntil(t, alice, size/2, sendArgs(path, slowly))
	ct.Check(t, napper.Signal(cluster.Pause))
	nap := time.After(47 * time.Second)
	sleeper := sendUntil(t, alice, size/2, sendArgs(other, slowly))
	ct.Check(t, sleeper.Signal(cluster.Pause))

	<-nap
	ct.Check(t, napper.Signal(cluster.Resume))
	sent := ct.Must(cluster.Last[cluster.Transfer](napper.Wait()))(t)
	ct.Check(t, ct.Want("a new delivery was started", strings.Contains(napper.Stderr(), "starting a new"), false))
	wantCopies(t, alice, sent.Delivery)
	ct.Receive(t, c.User("bob"), sent.Delivery, want)

	ct.Eventually(t, 3*time.Minute, func() error {
		deliveries := ct.Must(alice.Sent(t.Context()))(t)
		return ct.Want("the sleeper's upload is dropped", deliveries[0].State == "expired" || deliveries[1].State == "expired", true)
	})
	ct.Check(t, sleeper.Signal(cluster.Resume))
	sent = ct.Must(cluster.Last[cluster.Transfer](sleeper.Wait()))(t)
	ct.Check(t, ct.Want("a new delivery was started", strings.Contains(sleeper.Stderr(), "starting a new"), true))
	ct.Receive(t, c.User("bob"), sent.Delivery, wantOther)
}
