package autosend

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/core/delivery"
	"baton/internal/home"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/treetest"
	"baton/internal/role/account"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

const every = 10 * time.Second

// idleRun returns a run that has had its first look at cards which are all sent.
func idleRun(tb testing.TB, cards, files int) *run {
	r := &run{cards: map[string]*card{}, Config: Config{
		Account: &account.Account{Home: &home.Home{Dir: tb.TempDir()}, Progress: progress.From(tb.Context())},
		Dir:     tb.TempDir(), Every: every, Timeout: time.Minute,
		To: func() (none sender.Addressees, _ error) { return none, nil },
	}}
	for n := range cards {
		card := treetest.Files{fmt.Sprintf("A%04d/._C0.mxf", n): "a Mac's note, which a scan reads"}
		for file := range files {
			card[fmt.Sprintf("A%04d/C%d.mxf", n, file)] = ""
		}
		treetest.Write(tb, r.Dir, card)
	}
	treetest.Must(tb, r.open())
	treetest.Must(tb, r.look(tb.Context(), true))
	for name, c := range r.cards {
		r.ledger.cards[fileOf(name)] = cardNote{Name: []byte(name), Turn: 1, Delivery: delivery.ID{1}, Stamp: c.glance.Stamp, Arrived: true}
	}
	return r
}

// rest does what [Run] does at each look, and returns the card that then needs a try.
func (r *run) rest(tb testing.TB) *card {
	treetest.Must(tb, r.look(tb.Context(), false))
	r.nextLook()
	return r.next()
}

func TestAnIdleLookIsBoundedAndOpensNoFile(t *testing.T) {
	const files = 10
	cards := long.Or(1000, 400)
	r := idleRun(t, cards, files)
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	treetest.Must(t, err)
	defer unix.Close(events)
	for _, c := range r.cards {
		if _, err := unix.InotifyAddWatch(events, c.path, unix.IN_OPEN); err != nil {
			t.Skip(err)
		}
	}
	if c := r.rest(t); c != nil {
		t.Fatalf("%s needs a try", c.name)
	}
	buffer := make([]byte, 1<<20)
	n, err := unix.Read(events, buffer)
	treetest.Must(t, err)
	glances := 0
	for event := buffer[:n]; len(event) > 0; event = event[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(event[12:]):] {
		if glances++; binary.NativeEndian.Uint32(event[4:])&unix.IN_ISDIR == 0 {
			t.Fatal("a file was opened")
		}
	}
	if most := entriesPerSecond*int(every.Seconds())/(files+cardEntries) + 1; glances > most {
		t.Errorf("%d of %d cards were looked at, and %d may be", glances, cards, most)
	}

	treetest.Must(t, os.WriteFile(filepath.Join(r.Dir, "A0123", "late.wav"), nil, 0o600))
	for range 10 * cards / glances {
		if c := r.rest(t); c != nil {
			return
		}
	}
	t.Error("a late file is not found")
}

// BenchmarkIdle reports the share of a core that the looks at 1,000 cards take.
func BenchmarkIdle(b *testing.B) {
	for _, files := range []int{1, 100} {
		b.Run(fmt.Sprint(files, "-files"), func(b *testing.B) {
			cpu := func() time.Duration {
				var usage unix.Rusage
				treetest.Must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
				return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			}
			r := idleRun(b, 1000, files)
			before := cpu()
			for b.Loop() {
				r.rest(b)
			}
			b.ReportMetric(100*float64(cpu()-before)/float64(time.Duration(b.N)*every), "%core")
		})
	}
}
