package output

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"baton/internal/cli/units"
	"baton/internal/system/progress"
)

const hostile = "a\r\x1b[2J\u202e\u0085\x7f\U000e0001b"

func TestTextCannotActOnATerminal(t *testing.T) {
	var out strings.Builder
	if err := (Printer{Out: &out}).Result("x", nil, hostile+"\n"+`already \n escaped`); err != nil {
		t.Fatal(err)
	}
	if want := `a\r\x1b[2J\u202e\u0085\x7f\U000e0001b` + "\n" + `already \n escaped` + "\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func TestJSONKeepsPathsExactAndApart(t *testing.T) {
	paths := []string{hostile, "\xfe", "\xff", `\xfe`, "é\n"}
	var items []Path
	for _, path := range paths {
		items = append(items, NewPath(path))
	}
	var out strings.Builder
	if err := List(Printer{Out: &out, JSON: true}, "entry", items, nil, nil); err != nil {
		t.Fatal(err)
	}
	if Safe(out.String()) != out.String() {
		t.Errorf("the JSON has raw control characters: %q", out.String())
	}
	for i, line := range strings.Split(strings.TrimSuffix(out.String(), "\n"), "\n") {
		var got struct {
			Type string
			Path
		}
		if err := json.Unmarshal([]byte(line), &got); err != nil {
			t.Fatal(err)
		}
		if got.Raw == nil {
			got.Raw = []byte(got.Path.Path)
		}
		if got.Type != "entry" || string(got.Raw) != paths[i] {
			t.Errorf("%q is written as %s", paths[i], line)
		}
	}
}

func TestLogOfAnHourIsSparseButTellsOfTrouble(t *testing.T) {
	var log progressLog
	var lines []string
	const ticks = int64(time.Hour / refreshEvery)
	for tick := range ticks {
		state := progress.Snapshot{Delivery: "abc", Phase: "uploading", Done: tick * 1e6, Total: ticks * 1e6}
		if tick > 5010 && tick < 5020 {
			state.Waiting = "a relay\nis down"
		}
		lines = append(lines, log.lines(state, time.Unix(0, tick*int64(refreshEvery)))...)
	}
	all := strings.Join(lines, "\n")
	if len(lines) > 75 || lines[0] != "delivery abc" || !strings.Contains(all, "(waiting: a relay; is down)") || !strings.Contains(all, "5.0 MB/s") {
		t.Errorf("the log is:\n%s", all)
	}
}

func TestBarFitsAndIsNeverFullEarly(t *testing.T) {
	state := progress.Snapshot{Phase: "receiving", Done: 16e12 - 1, Total: 16e12}
	var pace meter
	pace.observe(state, time.Unix(0, 0))
	if got, want := barLine(state, &pace, 40), "receiving [=================== ] 99%,..."; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheTimeLeftIncludesWhatIsStillToBeRead(t *testing.T) {
	for want, states := range map[string][2]progress.Snapshot{
		"1.0 MB/s, " + units.Duration(20*time.Second).String(): {{Total: 10e6, Unread: 10e6}, {Done: 1e6, Total: 10e6, Unread: 10e6}},
		"1.0 MB/s, " + units.Duration(10*time.Second).String(): {{Total: 10e6, Unread: 10e6}, {Done: 1e6, Total: 10e6, Unread: 9e6}},
		"2.0 MB/s, " + units.Duration(5*time.Second).String():  {{Done: 10e6 - 1, Total: 10e6, Unread: 10e6}, {Done: 10e6 - 1, Total: 10e6, Unread: 8e6}},
	} {
		var pace meter
		pace.observe(states[0], time.Unix(0, 0))
		pace.observe(states[1], time.Unix(1, 0))
		if got := figures(states[1], &pace); !strings.HasSuffix(got, want+" left") {
			t.Errorf("got %q, want %q left", got, want)
		}
	}
}
