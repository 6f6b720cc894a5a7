package listing_test

import (
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
)

func TestWhatAPatternPicksInAPackageCalledFilm(t *testing.T) {
	for text, c := range map[string]struct{ in, out string }{
		"*.wav":          {"a.wav r/b.wav .wav", "a.WAV a.wav/b"},
		"cache/":         {"cache r/cache", "cached"},
		"./mix":          {"mix", "r/mix"},
		"r/*":            {"r/a", "r r/a/b x/r/a"},
		"r/**":           {"r/a", "r"},
		"film/r/a":       {"r/a", "film/r/a"},
		"./film/a":       {"film/a", "a"},
		"*/*.wav":        {"r/a.wav", "a.wav r/s/a.wav"},
		"**/c/*.tmp":     {"c/a.tmp r/s/c/a.tmp", "rc/a.tmp"},
		"r/**/a":         {"r/a r/s/t/a", "a"},
		"a***":           {"a ab", "b"},
		"[!A]*":          {"B", "A r/A"},
		"*[!a-z]*":       {"a1", "a/b"},
		"a[!-x]b":        {"a.b", "a-b axb a/b"},
		"a[-_]b":         {"a-b a_b", "a.b"},
		"[]a-f-]":        {"] b -", "g"},
		"cut[2]/b.*":     {"cut[2]/b.xls cut2/b.xls", "cut/b.xls"},
		`cut\[2]`:        {"cut[2]", "cut2"},
		"r/*[!]":         {"r/a!", "r/a"},
		"a[1":            {"a[1", "a1"},
		`a\`:             {`a\`, "a"},
		"*{1,2}*":        {"a{1,2}b", "a1b"},
		"[x]{a},b":       {"x{a},b", "xa,b b"},
		"Priv\u00e9":     {"Priv\u00e9 Prive\u0301", "Prive"},
		"Prive\u0301/??": {"Priv\u00e9/e\u0301a", "Prive/ab"},
	} {
		pattern, err := listing.ParsePattern(text)
		if err != nil {
			t.Fatal(err)
		}
		for want, paths := range map[bool]string{true: c.in, false: c.out} {
			for path := range strings.FieldsSeq(paths) {
				if pattern.In("film").Matches(path) != want {
					t.Errorf("%q picks %q: %t", text, path, !want)
				}
			}
		}
	}
}

func TestAPatternThatWouldBeMisreadIsRefused(t *testing.T) {
	for _, text := range []string{"", "./", "/", "fees[[:digit:]]*", "[![:upper:]]*", "**/[^/]*.key", "a[+-9]b", `r\/a`} {
		if _, err := listing.ParsePattern(text); !fault.Usage.Has(err) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestJunkIsKnownByItsWholeName(t *testing.T) {
	for want, names := range map[bool]string{
		true:  "baton-old-files-ABCD2345 .DS_Store ._a.mov .Trash .Trash-1000 #recycle @Recycle @eaDir .@__thumb a.mov@SynoEAStream $RECYCLE.BIN .nfs000000000012d68700000001",
		false: "a._b _a Trash .Trash-old recycle #recycle2 eaDir .nfsrc snapshot a.mov",
	} {
		for name := range strings.FieldsSeq(names) {
			if listing.IsJunk(name) != want {
				t.Errorf("%s is junk: %t", name, !want)
			}
		}
	}
}
