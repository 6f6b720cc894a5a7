// Package units reads and writes sizes, rates and durations as people type
// them. Each type is a pflag value.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

// A Size is a number of bytes, typed like 500MB, 2TB or 64MiB.
type Size int64

// A Rate is in bytes a second, typed like 200Mbit or 25MB. 0 is no limit.
type Rate int64

// quantity matches a number, a prefix such as M or Mi, and a unit.
var quantity = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?) ?([kmgtp]i?)?([a-z/]*)$`)

// parseQuantity returns text's number times its prefix, and the unit after it.
func parseQuantity(text string) (value float64, unit string, ok bool) {
	parts := quantity.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0, "", false
	}
	value, err := strconv.ParseFloat(parts[1], 64)
	if prefix := strings.ToLower(parts[2]); prefix != "" {
		base := 1000.0
		if len(prefix) == 2 {
			base = 1024
		}
		value *= math.Pow(base, float64(strings.IndexByte("kmgtp", prefix[0])+1))
	}
	return value, parts[3], err == nil && value < math.MaxInt64
}

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	value, unit, ok := parseQuantity(text)
	if !ok || (unit != "" && !strings.EqualFold(unit, "B")) {
		return fmt.Errorf("%.40q is not a size such as 500MB, 2TB or 64MiB", text)
	}
	*s = Size(math.Round(value))
	return nil
}

// String rounds the size for people to read.
func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	return humanize.Bytes(uint64(max(s, 0)))
}

// Type implements pflag.Value.
func (Size) Type() string { return "SIZE" }

// mostLikeMegabits is the highest plain number that is refused as a rate. No call to the record nodes ends in time at that.
const mostLikeMegabits = 10_000

// Set implements pflag.Value. The unit must say whether it counts bits or bytes.
func (r *Rate) Set(text string) error {
	value, unit, ok := parseQuantity(text)
	switch unit = strings.TrimSuffix(unit, "/s"); {
	case !ok, unit == "B", unit == "Bps", value == 0 && unit == "":
	case unit == "bps", strings.EqualFold(unit, "bit"), strings.EqualFold(unit, "bits"):
		value /= 8
	case unit == "b", unit == "" && strings.ContainsFunc(text, unicode.IsLetter):
		parts := quantity.FindStringSubmatch(strings.TrimSpace(text))
		amount := parts[1] + strings.Replace(strings.ToUpper(parts[2]), "I", "i", 1)
		return fmt.Errorf("%.40q could mean bits or bytes: write %sbit for %s, or %sB for %s",
			text, amount, Rate(math.Round(value/8)), amount, Bits(value))
	case unit != "":
		ok = false
	case value <= mostLikeMegabits:
		return fmt.Errorf("%.40q would be bytes a second, at which nothing gets through: write a unit, as in %[2]gMbit or %[2]gMB", text, value)
	}
	if !ok || (value > 0 && value < 1) {
		return fmt.Errorf("%.40q is not a rate such as 200Mbit or 25MB", text)
	}
	*r = Rate(math.Round(value))
	return nil
}

// Bits returns a rate of bytes a second in bits, as the speed of a line is given.
func Bits(bytesPerSecond float64) string { return humanize.SIWithDigits(8*bytesPerSecond, 1, "bit/s") }

// String rounds the rate for people to read.
func (r Rate) String() string {
	if r == 0 {
		return "0"
	}
	return Size(r).String() + "/s"
}

// Type implements pflag.Value.
func (Rate) Type() string { return "RATE" }
