package units

import (
	"strconv"
	"strings"
)

// Count puts n before a regular noun: "1 relay", "2 deliveries".
func Count(n int, noun string) string {
	if stem, endsInY := strings.CutSuffix(noun, "ry"); n != 1 && endsInY {
		noun = stem + "ries"
	} else if n != 1 {
		noun += "s"
	}
	return strconv.Itoa(n) + " " + noun
}
