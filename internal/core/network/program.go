package network

import (
	"net/url"
	"strings"

	"baton/internal/core/fault"
)

const maxProgramURL = 200

// CheckProgramURL reports whether text can tell a stranger where to get the program.
func CheckProgramURL(text string) error {
	parsed, err := url.Parse(text)
	unplain := func(r rune) bool { return r <= ' ' || r > '~' }
	if err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.User != nil || len(text) > maxProgramURL || strings.ContainsFunc(text, unplain) {
		return fault.Usage.Errorf("the program's address must start with https://, and have no login, no spaces and at most %d ASCII characters", maxProgramURL)
	}
	return nil
}
