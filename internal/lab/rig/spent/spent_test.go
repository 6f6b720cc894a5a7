package spent

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestProgressNamesPhasesAndWaits(t *testing.T) {
	var shown progress
	var log string
	for _, c := range []struct{ more, phase, waiting string }{
		{"scanning\n", "scanning", ""},
		{"delivery abc\nwarning: a file is open\n", "scanning", ""},
		{"uploading 5%, 1 MB of 20 MB, 1.5 MB/s, 13s left\ncollec", "uploading", ""},
		{"ting the relays' receipts (waiting: 3 relays (of 9))\n", "collecting the relays' receipts", "3 relays (of 9)"},
		{"time=2026 level=DEBUG msg=\"a relay falls out\"\nreceiving 99%, 19 MB of 20 MB (waiting: holders)\n", "receiving", "holders"},
	} {
		log += c.more
		if shown.follow(log); shown.phase != c.phase || shown.waiting != c.waiting {
			t.Errorf("after %q it is at %+v", c.more, shown)
		}
	}
}

// user has a line of 100 bytes a second, and a package that needs 10 s of it.
func user(role Role, host string, began float64, samples ...Sample) Process {
	end := began
	for i := range samples {
		end += samples[i].Seconds
		samples[i].End = end
	}
	return Process{Role: role, Host: host, Up: 100, Down: 100, Samples: samples, Trip: &Trip{Bytes: 1000, Needs: 10, Began: began, End: end}}
}

func TestTheTableAccountsForEverySecond(t *testing.T) {
	run := Run{Name: "made-up", Floors: []Floor{{Cores: 2, Core: 250, Read: 500, Write: 80}}, Faults: []float64{1, 99}}
	run.Processes = []Process{user(Sender, "s", 0,
		Sample{Seconds: 2, Phase: "scanning", CPU: 2},
		Sample{Seconds: 12, Phase: "uploading", Sent: 1100, Busy: 0.95},
		Sample{Seconds: 6, Phase: "collecting", OnDisk: 0.5})}
	for range 9 {
		run.Processes = append(run.Processes, user(Recipient, "quick", 20, Sample{Seconds: 20, Phase: "receiving", Received: 1000}))
	}
	run.Processes = append(run.Processes, user(Recipient, "slow", 20, Sample{Seconds: 20, Phase: "receiving", Received: 1000}, Sample{Seconds: 5, Phase: "syncing", OnDisk: 1, Stolen: 0.5}))
	run.Processes = append(run.Processes, Process{Role: Reachable, Up: 200, Stored: []float64{5, 15, 30}}, Process{Role: OutboundOnly, Up: 800, Stored: []float64{30}})
	file := filepath.Join(t.TempDir(), "spent.json.gz")
	if err := run.Save(file); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(file)
	if err != nil {
		t.Fatal(err)
	}
	table := loaded.Table(10)
	for _, want := range []string{
		"took **45.0 s, and the limit is 22.5 s: 2.00 times**. It met 1 faults", // the sender's line, and then the recipients' disks
		"takes 10.0 s on the uplinks of all 2, and 50.0 s on those of the 1 holders",
		"| holders | storing lots, from the first to the last | 1 | 15.0 |",
		"| recipients | **all** | 10 | 40.0 | 40.0 | 45.0 | 5.0 |",
		"| senders | 55.0% | 15.0% | 15.0% | 15.0% | collecting 15.0% |",
		"| recipients | 50.0% | 0.0% | 0.0% | 50.0% | receiving 50.0% |",
		"| recipients: slow | 0 | 2.500 | 0.0 | 0.0 | 5.0 | 10.0 | on disk, +5.0 s | 0 | 1.00, 1.00 | 10% |",
	} {
		if !strings.Contains(table, want) {
			t.Errorf("the table lacks %q:\n%s", want, table)
		}
	}
}
