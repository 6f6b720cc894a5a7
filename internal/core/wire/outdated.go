package wire

import "strings"

// Outdated returns the refusal for a call that only earlier versions make, or nil for any other path. Those
// versions treat the refusal as an outage, so they wait and delete nothing.
func Outdated(path string) *Refusal {
	const reason = "this network runs a newer baton: upgrade yours, and run the same command again"
	switch {
	case path == "/v1/roster/check-in": // such a relay logs no other refusal
		return Forbidden.Refuse(reason)
	case path == "/v1/roster/watch": // which makes it check in
		return Busy.Refuse(reason)
	case strings.HasPrefix(path, "/v1/"), path == "/v2/roster/attendance":
		return Unavailable.Refuse(reason)
	}
	return nil
}
