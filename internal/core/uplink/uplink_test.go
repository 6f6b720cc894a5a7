package uplink

import (
	"slices"
	"testing"
	"time"
)

const mbit = 125_000

var start = time.Unix(2e9, 0)

func tested(rates ...int64) (r Record) {
	for hour, rate := range rates {
		r = r.With(Test{start.Add(time.Duration(hour) * time.Hour), rate * mbit})
	}
	return r
}

func TestTheLowerSpeedCounts(t *testing.T) {
	for _, c := range []struct {
		name           string
		record         Record
		declared, want int64
	}{
		{"nothing is known", Record{}, 0, 20},
		{"it is untested", Record{}, 80, 80},
		{"it is slower", tested(19), 80, 19},
		{"it is faster", tested(500), 80, 80},
		{"only headers are missing", tested(75), 80, 80},
		{"nothing is declared", tested(500), 0, 500},
		{"a busy evening", tested(100, 30), 0, 100},
		{"a small change", tested(100, 110), 0, 100},
		{"it has recovered", tested(19, 78), 80, 80},
		{"it stays slow", tested(append([]int64{100}, slices.Repeat([]int64{30}, 37)...)...), 0, 30},
	} {
		if got := c.record.Counted(c.declared * mbit); got != c.want*mbit {
			t.Errorf("%s: %d Mbit/s count, want %d", c.name, got/mbit, c.want)
		}
	}
}

func TestOnlyADoubtBringsATestOfADeclaredLine(t *testing.T) {
	for _, c := range []struct {
		name   string
		limit  int64
		lately Traffic
		want   bool
	}{
		{"it is idle", 0, Traffic{}, false},
		{"its recipients are slow", 0, Traffic{Carried: 5 * mbit}, false},
		{"the household fills the line", 0, Traffic{Carried: 1000, Queued: true}, false},
		{"it is full at its speed", 0, Traffic{Carried: 75 * mbit, Queued: true}, false},
		{"it keeps to its limit", 20 * mbit, Traffic{Carried: 19 * mbit, Queued: true}, false},
		{"it is full far below its speed", 0, Traffic{Carried: 19 * mbit, Queued: true}, true},
	} {
		if got := (Record{}).Due(start, 80*mbit, c.limit, c.lately); got != c.want {
			t.Errorf("%s: a test is due: %v", c.name, got)
		}
	}
}

func TestAMeasuredLineIsTestedEverMoreRarely(t *testing.T) {
	var r Record
	var hours []int
	for hour := range 100 {
		if now := start.Add(time.Duration(hour) * time.Hour); r.Due(now, 0, 0, Traffic{}) {
			r, hours = r.With(Test{now, 50 * mbit}), append(hours, hour)
		}
	}
	if want := []int{0, 1, 2, 4, 8, 16, 32, 56, 80}; !slices.Equal(hours, want) {
		t.Errorf("the tests came in the hours %v, want %v", hours, want)
	}
	faster := Traffic{Carried: 90 * mbit}
	if last := start.Add(80 * time.Hour); r.Due(last.Add(time.Minute), 0, 0, faster) || !r.Due(last.Add(time.Hour), 0, 0, faster) {
		t.Error("faster traffic must bring a test, and no sooner than after an hour")
	}
}

func TestADeclaredSpeedThatIsNeverReachedIsTestedDaily(t *testing.T) {
	busy := Traffic{For: time.Hour, Moved: 1e9, Best: 40 * mbit, Volunteers: 16}
	for _, c := range []struct {
		name   string
		record Record
		change func(*Traffic)
		want   bool
	}{
		{"no queue shows", Record{}, func(*Traffic) {}, true},
		{"it has just started", Record{}, func(l *Traffic) { l.For -= time.Minute }, false},
		{"it has moved little", Record{}, func(l *Traffic) { l.Moved-- }, false},
		{"it has reached its speed", Record{}, func(l *Traffic) { l.Best = 64 * mbit }, false},
		{"it has few peers", Record{}, func(l *Traffic) { l.Volunteers-- }, false},
		{"a test of yesterday confirmed it", tested(78), func(*Traffic) {}, true},
		{"a test of today confirmed it", tested(78, 78), func(*Traffic) {}, false},
	} {
		lately := busy
		c.change(&lately)
		if got := c.record.Due(start.Add(24*time.Hour), 80*mbit, 0, lately); got != c.want {
			t.Errorf("%s: a test is due: %v", c.name, got)
		}
	}
}

func TestALowTestHoldsBackNoSending(t *testing.T) {
	for _, c := range []struct{ measured, declared, want int64 }{{1, 0, 20}, {1, 50, 50}, {500, 0, 500}, {500, 50, 50}} {
		if got := tested(c.measured).Pace(c.declared * mbit); got != c.want*mbit {
			t.Errorf("%+v: the relay goes by %d Mbit/s", c, got/mbit)
		}
	}
}
