package custody

import "slices"

// A Source is a relay that has passed an audit of a lot.
type Source struct {
	Reported bool // a recipient has told the keepers that it refuses downloads
	// Serves reports whether it gives a whole piece now. It is called only if the answer matters.
	Serves func() bool
}

// Served reports whether a lot needs no healing. A healer and the relay that takes its gift both go by this.
//
// A holder can pass audits and serve nobody, so one that is reported does not do as the only one. But a report may be
// false. So among several that are all reported, one that serves is enough, and reports alone win a lot only one more copy.
func Served(sources []Source) bool {
	return slices.ContainsFunc(sources, func(s Source) bool { return !s.Reported }) ||
		len(sources) > 1 && slices.ContainsFunc(sources, func(s Source) bool { return s.Serves() })
}
