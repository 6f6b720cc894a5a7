package allowance

import "time"

// Has reports whether now is within h, in now's time zone.
func (h Hours) Has(now time.Time) bool {
	opens, _ := h.next(now)
	return h.AllDay() || !opens.After(now)
}
