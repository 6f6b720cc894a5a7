package series

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// SameHouse reports whether two names of links or teams mean one house. Capitals don't matter, and an empty name
// is that of no house.
func SameHouse(a, b string) bool { return a != "" && HouseKey(a) == HouseKey(b) }

// HouseKey returns what all spellings of a house's name have in common.
func HouseKey(name string) string { return strings.ToLower(strings.ToUpper(norm.NFC.String(name))) }
