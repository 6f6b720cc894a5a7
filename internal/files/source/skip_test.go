//go:build linux

package source_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func TestWhatIsNeverSentStaysOutHoweverItIsReached(t *testing.T) {
	const partial = ".baton-0123456789abcdef.partial"
	dir := film(t, treetest.Files{
		"a": "1", "Thumbs.db": "x", "$RECYCLE.BIN/old": "x", partial + "/plain": "x", "cut [2]/fees [net].xls": "x", "cut [2]/b.xls": "x",
		"settings": treetest.Link("../config"), "key": treetest.Link("../config/baton/key"), "fee": treetest.Link("../config/fees/may"),
		"../config/baton/key": "x", "../config/look": "2", "../config/fees/may": "x",
	})
	at := func(name string) string { return filepath.Join(dir, name) }
	must(t, os.Symlink("config", at("../alias")))
	options := source.Options{
		Links: source.FollowLinks, Home: at("../alias/baton"),
		Exclude: []string{at("cut [2]/fees [net].xls"), "cut [2]/b.*", at("../alias/fees"), "*.tmp"},
	}
	named := []string{at("a"), at("Thumbs.db"), at("$RECYCLE.BIN"), at(partial), at("cut [2]"), at("key"), at("settings"), at("../config/baton")}
	for _, parts := range [][]string{nil, named} {
		path, warnings := dir, ""
		if options.Parts, options.Warn = parts, func(w string) { warnings += w }; parts != nil {
			path = "film"
		}
		s, err := source.Scan(t.Context(), path, options)
		must(t, err)
		if got, err := contents(s); got != "12" {
			t.Errorf("with the parts %q it sends %q, %v", parts, got, err)
		}
		if same, err := s.Unchanged(t.Context()); !same || !strings.Contains(warnings, "your key") || !strings.Contains(warnings, "unfinished download") {
			t.Errorf("Unchanged is %v, %v, and the warnings are %q", same, err, warnings)
		}
		must(t, s.Close())
	}
	options.Parts = nil
	must(t, os.WriteFile(at("b.tmp"), nil, 0o600))
	for _, name := range []string{"key", "../config/baton", partial, partial + "/plain", "$RECYCLE.BIN", "b.tmp", "cut [2]/fees [net].xls"} {
		if _, err := source.Scan(t.Context(), at(name), options); !fault.Usage.Has(err) {
			t.Errorf("a send of %s alone gives %v", name, err)
		}
	}
}

func TestAPathLeavesOutOnlyWhatItNames(t *testing.T) {
	dir := film(t, treetest.Files{"cache/keep": "1", "film/cache/junk": "x", "mix.wav": "2", "reel/scratch.wav": "x", "Prive\u0301/fees": "x"})
	s, _ := scan(t, dir, dir+"/*/*.wav", dir+"/film/cache", "Priv\u00e9")
	if got, err := contents(s); got != "12" {
		t.Errorf("it sends %q, %v", got, err)
	}
}

func TestAPatternMeansWhatItWouldToTheShell(t *testing.T) {
	dir := film(t, treetest.Files{"day1/A.mov": "1", "day1/fees.txt": "x", "day1/private/fees": "y", "day2/B.mov": "2"})
	t.Chdir(filepath.Dir(dir))
	named := []string{"film/day1/A.mov", "film/day1/fees.txt", "film/day1/private", "film/day2/B.mov"}
	for _, c := range []struct {
		path, pattern, want string
		parts               []string
	}{
		{"film/day1", "*/day1/fees.txt", "1y", nil},
		{"film/day1", "*/*/private/", "1x", nil},
		{".", "**/private/fees", "1x2", nil},
		{"film/day1", "**/fees*", "1", nil},
		{"film/day1", "**/film/**/fees*", "1", nil},
		{"film/day1", filepath.Dir(dir) + "/**/film/**/fees", "1x", nil},
		{"rushes", "./**/film/**/private", "12x", named},
		{"film/day1", "[!A]*", "1", nil},
		{"film/day1", "fees[-_.]txt", "1y", nil},
		{"film/day1", "[]a-f-]*", "1", nil},
		{"film/day1", "[[:upper:]_].*", "xy", nil},
		{"film/day1", "[![:upper:]]*", "1", nil},
		{"film/day1", "[x[!]*", "1xy", nil},
		{"rushes", "*/*1/*.txt", "12y", named},
		{"rushes", "?ilm/day1/private/*", "12x", named},
		{"rushes", "*/day1", "2", named},
		{"rushes", "film/day2/", "1xy", named},
		{"rushes", dir + "/day2", "1xy", named},
	} {
		s, err := source.Scan(t.Context(), c.path, source.Options{Parts: c.parts, Exclude: []string{c.pattern}})
		must(t, err)
		if got, err := contents(s); got != c.want {
			t.Errorf("%s without %s is %q, %v", c.path, c.pattern, got, err)
		}
		must(t, s.Close())
	}
	if _, err := source.Scan(t.Context(), named[1], source.Options{Exclude: named[1:2]}); !fault.Usage.Has(err) {
		t.Errorf("a send of only what is excluded gives %v", err)
	}
}

func TestAPathIsLeftOutByWhateverWayItIsTyped(t *testing.T) {
	dir := film(t, treetest.Files{"cut.mov": "1", "v3/fee.pdf": "x", "v3/notes": "2"})
	must(t, os.Symlink("v3", filepath.Join(dir, "latest")))
	for _, c := range []struct{ from, path, pattern, want string }{
		{"v3", "..", "./fee.pdf", "12"},
		{"v3", dir, "../v3/fee.pdf", "12"},
		{"..", "film", "film/latest/fee.pdf", "12"},
		{"..", "film", "latest/fee.pdf", "12"},
		{"..", "film", dir + "/l*/fee.pdf", "12"},
		{"..", "film", "film/latest", "1x2"},
	} {
		t.Chdir(filepath.Join(dir, c.from))
		s, err := source.Scan(t.Context(), c.path, source.Options{Exclude: []string{c.pattern}})
		must(t, err)
		if got, err := contents(s); got != c.want {
			t.Errorf("from %s, %s without %s is %q, %v", c.from, c.path, c.pattern, got, err)
		}
		must(t, s.Close())
	}
}
