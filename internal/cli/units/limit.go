package units

import (
	"fmt"
	"regexp"
	"strings"

	"baton/internal/core/pace"
)

// A Limit is a rate, rates for parts of the day, or both: 9-18=20Mbit,200Mbit.
type Limit pace.Limit

var decimalComma = regexp.MustCompile(`=\s*[1-9]\d*,\d+\s*[a-zA-Z]`)

// Set implements pflag.Value. A second call adds to the hours.
func (l *Limit) Set(text string) error {
	plain := 0
	for part := range strings.SplitSeq(text, ",") {
		var rate Rate
		hours, amount, isHourly := strings.Cut(part, "=")
		if !isHourly {
			amount, plain = part, plain+1
		}
		if plain > 1 || decimalComma.MatchString(text) {
			return fmt.Errorf("%.40q is not a limit such as 200Mbit, 2.5MB or 9-18=20Mbit,200Mbit", text)
		} else if err := rate.Set(amount); err != nil {
			return err
		} else if isHourly {
			l.Hourly = append(l.Hourly, pace.Hourly{Hours: strings.TrimSpace(hours), Rate: int64(rate)})
		} else {
			l.Rate = int64(rate)
		}
	}
	return pace.Limit(*l).Check()
}

// String rounds the rates for people to read.
func (l Limit) String() string {
	var parts []string
	for _, h := range l.Hourly {
		parts = append(parts, h.Hours+"="+Rate(h.Rate).String())
	}
	return strings.Join(append(parts, Rate(l.Rate).String()), ",")
}

// Type implements pflag.Value.
func (Limit) Type() string { return "RATE" }
