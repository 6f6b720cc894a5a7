package listing_test

import (
	"path"
	"strings"
	"testing"

	"baton/internal/core/listing"
)

func FuzzPattern(f *testing.F) {
	f.Add("*.exr", "master/a.exr")
	f.Add("reel/[1/", "master/reel/[1")
	f.Fuzz(func(t *testing.T, text, entry string) {
		pattern, err := listing.ParsePattern(text)
		if err != nil {
			return
		}
		pattern.Matches(entry)
		if own := strings.TrimPrefix(path.Clean(text), "/"); !pattern.Matches(own) {
			t.Fatalf("%q does not match %q", text, own)
		}
	})
}
