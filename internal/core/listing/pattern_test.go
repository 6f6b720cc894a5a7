package listing_test

import (
	"strings"
	"testing"

	"baton/internal/core/listing"
)

func TestANamedClassHasTheLettersOfEveryLanguage(t *testing.T) {
	for class, c := range map[string]struct{ in, out string }{
		"upper": {"AÉЖ", "aé1_"}, "lower": {"aéж", "AÉ1_"}, "alpha": {"aÉ映", "1_ "}, "alnum": {"a1É", "_ "}, "digit": {"09", "a:"}, "xdigit": {"0aF", "gG"},
		"punct": {"!_$\\]«", "a1 "}, "blank": {" \t", "\na"}, "space": {" \n", "a"}, "cntrl": {"\x01\x7f", " a"}, "graph": {"!é", " \t"}, "print": {" é", "\t"},
	} {
		pattern, err := listing.ParsePattern("[[:" + class + ":]]x")
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range c.in + c.out {
			if want := strings.ContainsRune(c.in, r); pattern.Matches("film/"+string(r)+"x") != want {
				t.Errorf("%s has %q: %t", class, r, !want)
			}
		}
	}
}
