package workload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"
)

func named(t *testing.T, name string, seed uint64) Workload {
	t.Helper()
	w, err := Named(name, seed)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryClassIsThereAndThePeakIsHigh(t *testing.T) {
	for name, least := range map[string]int{"full": 100, "small": 6, "machines": 12} {
		for seed := range uint64(20) {
			w := named(t, name, seed)
			var sends, receives [Classes]int
			for _, d := range w.Deliveries {
				sends[ClassOf(d.Sender.Needs(d.Bytes))]++
				for _, r := range d.Recipients {
					receives[ClassOf(r.Needs(d.Bytes))]++
				}
			}
			at, asked := w.Peak()
			if seed == 1 {
				t.Logf("%s: sends %v, receives %v, %.0f GB stored, %.0f Mbit/s at %v, slowest relay %.0f Mbit/s",
					name, sends, receives, float64(w.StoredBytes())/1e9, asked, at, w.Relays[0].Mbit)
			}
			for class := range Classes {
				if min(sends[class], receives[class]) < least {
					t.Errorf("%s, seed %d: %d sends and %d receives need %v", name, seed, sends[class], receives[class], class)
				}
			}
			if asked < w.Uplink()/3 {
				t.Errorf("%s, seed %d: the peak asks for %.0f of %.0f Mbit/s", name, seed, asked, w.Uplink())
			}
			if over := w.Overloaded(); math.Abs(asked/over.Uplink()-3) > 0.01 {
				t.Errorf("%s, seed %d: overload asks for %.2f times the uplink", name, seed, asked/over.Uplink())
			}
		}
	}
}

// Figures of different builds compare only while this holds.
func TestTheWorkloadsStayAsTheyAre(t *testing.T) {
	first, homes, fleet, lasting, slow, rush := sha256.New(), sha256.New(), sha256.New(), sha256.New(), sha256.New(), sha256.New()
	busy, job, crush, fast := sha256.New(), sha256.New(), sha256.New(), sha256.New()
	for _, name := range Names() {
		w, hash := named(t, name, 1), first
		switch {
		case strings.HasSuffix(name, "-homes") || strings.HasPrefix(name, "tiny"):
			hash = homes
		case strings.HasPrefix(name, "fleet"):
			hash = fleet
		case strings.HasPrefix(name, "slow-holders") || name == roomyOverload:
			hash = slow
		case strings.HasPrefix(name, "rush"):
			hash = rush
		case strings.HasPrefix(name, "busy"):
			hash = busy
		case strings.HasPrefix(name, "main-job"):
			hash = job
		case strings.HasPrefix(name, "crush"):
			hash = crush
		case name == tenGigabitName:
			hash = fast
		case w.TimeScale != 0:
			hash = lasting
			fmt.Fprint(hash, w.TimeScale, w.DownOverUp)
		}
		fmt.Fprintf(hash, "%v %v %v %.0f", w.Records, w.Faults, w.Keep, w.Uplink())
		for _, d := range w.Deliveries {
			fmt.Fprint(hash, d.Bytes/1000, d.Sender, d.Recipients)
		}
	}
	if got, want := fmt.Sprintf("%x %x %x %x %x %x %x", first.Sum(nil)[:8], homes.Sum(nil)[:8], fleet.Sum(nil)[:8], lasting.Sum(nil)[:8], slow.Sum(nil)[:8], rush.Sum(nil)[:8], busy.Sum(nil)[:8]), "a2f1aa880f0ded74 ad20758473635a00 31719d487007a0a5 2fbf5b38e521563f f6d552cad3fc14fb 203e81626416b42d 4bbc6ff368f68897"; got != want {
		t.Errorf("the workloads hash to %s, not %s", got, want)
	}
	if got, want := fmt.Sprintf("%x", fast.Sum(nil)[:8]), "31dc14fed609a4bb"; got != want {
		t.Errorf("%s hashes to %s, not %s", tenGigabitName, got, want)
	}
	if got, want := fmt.Sprintf("%x", job.Sum(nil)[:8]), "84154746fb0027eb"; got != want {
		t.Errorf("the main jobs hash to %s, not %s", got, want)
	}
	if got, want := fmt.Sprintf("%x", crush.Sum(nil)[:8]), "00b1c962a9f9ef1a"; got != want {
		t.Errorf("the crushes hash to %s, not %s", got, want)
	}
}
