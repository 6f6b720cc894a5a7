package allowance

import (
	"fmt"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Hours are the part of each day in which a relay works, by the clock on its
// volunteer's wall. They may pass midnight. The zero value is all day.
type Hours struct{ from, to time.Duration }

// Set reads hours such as 22-8 or 22:30-07:15, or "all". It implements pflag.Value.
func (h *Hours) Set(text string) error {
	if text == "all" || text == "" {
		*h = Hours{}
		return nil
	}
	first, second, _ := strings.Cut(text, "-")
	from, fromOK := timeOfDay(first)
	to, toOK := timeOfDay(second)
	switch {
	case !fromOK || !toOK:
		return fmt.Errorf("%.40q is not a part of the day such as 22-8 or 22:30-07:15, or all", text)
	case from == 0 && to == day:
		*h = Hours{}
	case from%day == to%day:
		return fmt.Errorf("%.40q ends when it begins; for the whole day, say all", text)
	default:
		*h = Hours{from % day, to % day}
	}
	return nil
}

func timeOfDay(text string) (time.Duration, bool) {
	if text == "24" || text == "24:00" {
		return day, true
	}
	const layout = "15:04:05"
	t, err := time.Parse(layout[:min(len(layout), 2+3*strings.Count(text, ":"))], text)
	return t.Sub(time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC)), err == nil
}

func (h Hours) String() string {
	if h.AllDay() {
		return "all"
	}
	text := func(d time.Duration) string {
		return strings.TrimSuffix(time.Time{}.Add(d).Format(time.TimeOnly), ":00")
	}
	return text(h.from) + "-" + text(h.to)
}

// Type implements pflag.Value.
func (Hours) Type() string { return "FROM-TO" }

// MarshalText implements encoding.TextMarshaler.
func (h Hours) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hours) UnmarshalText(text []byte) error { return h.Set(string(text)) }

// AllDay reports whether h is no limit.
func (h Hours) AllDay() bool { return h.from == h.to }

func (h Hours) length() time.Duration { return day - (h.from-h.to+day)%day }

// next returns the working period that now is in, or else the coming one, in now's time zone.
func (h Hours) next(now time.Time) (opens, closes time.Time) {
	at := func(days int, d time.Duration) time.Time {
		return onTheWall(time.Date(now.Year(), now.Month(), now.Day()+days, 0, 0, int(d.Seconds()), 0, time.UTC), now.Location())
	}
	for days := -1; !closes.After(now); days++ {
		opens, closes = at(days, h.from), at(days, h.from+h.length())
	}
	return opens, closes
}

// onTheWall returns the moment at which the clocks in zone show the time that wall shows in UTC, or at which they
// skip that time for daylight saving.
func onTheWall(wall time.Time, zone *time.Location) time.Time {
	t := time.Date(wall.Year(), wall.Month(), wall.Day(), wall.Hour(), wall.Minute(), wall.Second(), 0, zone)
	_, offset := t.Zone()
	switch start, end := t.ZoneBounds(); t.Add(time.Duration(offset) * time.Second).Compare(wall) {
	case -1:
		return end
	case 1:
		return start
	}
	return t
}

// In describes h in the time zone of now. It is "" for all day.
func (h Hours) In(now time.Time) string {
	if h.AllDay() {
		return ""
	}
	return fmt.Sprintf("%s, time zone %s (%s)", h, now.Location(), now.Format("UTC-07:00"))
}
