package units

import (
	"fmt"
	"time"
)

// A Deadline is typed as a [Duration], or as a local date with or without a time. A date alone is its last second.
type Deadline struct {
	In Duration
	At time.Time
}

// Set implements pflag.Value.
func (d *Deadline) Set(text string) error {
	*d = Deadline{}
	if day, err := time.ParseInLocation(time.DateOnly, text, time.Local); err == nil {
		d.At = day.AddDate(0, 0, 1).Add(-time.Second)
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04"} {
		if at, err := time.ParseInLocation(layout, text, time.Local); err == nil && !at.IsZero() {
			d.At = at
			return nil
		}
	}
	if err := d.In.Set(text); err != nil {
		return fmt.Errorf("%w, nor a date such as 2027-01-31 or '2027-01-31 18:00'", err)
	}
	return nil
}

func (d Deadline) String() string {
	if d.At.IsZero() {
		return d.In.String()
	}
	return d.At.Format(time.RFC3339)
}

// Type implements pflag.Value.
func (Deadline) Type() string { return "DURATION|DATE" }
