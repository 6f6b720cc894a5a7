package roster

// An HourSet is some of the day's 24 hours, in UTC.
type HourSet uint32

// With returns s and one more hour.
func (s HourSet) With(hour int) HourSet { return s | 1<<hour }

// Has reports whether an hour is in s.
func (s HourSet) Has(hour int) bool { return s&(1<<hour) != 0 }
