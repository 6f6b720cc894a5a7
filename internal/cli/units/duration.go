package units

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A Duration is typed like 90s, 12h, 7d or 1d12h, and is never negative.
type Duration time.Duration

const day = 24 * time.Hour

var withDays = regexp.MustCompile(`^(?:(\d+(?:\.\d+)?)d)?([\d.][\d.a-zµ]*)?$`)

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	bad := fmt.Errorf("%.40q is not a duration such as 90s, 12h or 7d", text)
	parts := withDays.FindStringSubmatch(text)
	if parts == nil || text == "" {
		return bad
	}
	days, err := strconv.ParseFloat("0"+parts[1], 64)
	if err != nil {
		return bad
	}
	rest, err := time.ParseDuration(cmp.Or(parts[2], "0"))
	if err != nil || days*float64(day)+float64(rest) >= math.MaxInt64 {
		return bad
	}
	*d = Duration(time.Duration(days*float64(day)) + rest)
	return nil
}

// String returns a form that [Duration.Set] reads back exactly.
func (d Duration) String() string {
	if d == 0 {
		return "0"
	}
	var text string
	if days := time.Duration(d) / day; days > 0 {
		text = fmt.Sprintf("%dd", int64(days))
	}
	if rest := time.Duration(d) % day; rest > 0 {
		text += rest.String()
	}
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}

// Type implements pflag.Value.
func (Duration) Type() string { return "DURATION" }
