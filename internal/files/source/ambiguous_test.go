//go:build linux

package source_test

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

var advice = regexp.MustCompile(`write "(.*?)"`)

func TestAPatternThatIsAlsoANameIsRefusedIfThatMatters(t *testing.T) {
	reels := treetest.Files{"Reel 1/a.mov": "1", "Reel 2/a.mov": "2", "Reel 2/b.tmp": "t", "Reel [v2]/a.mov": "v"}
	for _, c := range []struct {
		files    treetest.Files
		patterns []string
		want     []string // what is sent; if there are two, by each pattern that the refusal advises
	}{
		{reels, []string{"Reel [v2]"}, []string{"12t", "1v"}},
		{reels, []string{"./Reel [v2]"}, []string{"12t", "1v"}},
		{reels, []string{"film/Reel [v2]/a.[mn]ov"}, []string{"12t", "1tv"}},
		{reels, []string{"**/Reel [v2]/*.tmp"}, []string{"12tv", "12v"}},
		{reels, []string{"R*[v2]"}, []string{"12t", "1v"}},
		{reels, []string{"Reel [12]"}, []string{"v"}},
		{reels, []string{"Reel [v2]", "Reel 2"}, []string{"1"}},
		{treetest.Files{"Reel 1": "1", "Reel [v2]": "v"}, []string{"Reel [v2]"}, []string{"1"}},
		{treetest.Files{"cut [old].mov": "o", "cut 1.mov": "1"}, []string{"*[old].mov"}, []string{"1", "1o"}},
		{treetest.Files{"Take 10": "0", "Take 1?": "?", "z": "z"}, []string{"Take 1?"}, []string{"0z", "z"}},
	} {
		dir := film(t, c.files)
		sent := func(got string) string { return strings.Fields(got)[0] }
		first := outcome(t, dir, source.Options{Exclude: c.patterns})
		got := []string{sent(first)}
		if strings.Contains(first, "has two readings") {
			got = nil
			for _, found := range advice.FindAllStringSubmatch(first, -1) {
				got = append(got, sent(outcome(t, dir, source.Options{Exclude: found[1:]})))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%q gives %q, want %q; it said %s", c.patterns, got, c.want, first)
		}
	}
}

// A user who types names of files gets just those left out, or a refusal.
func TestTypedNamesLeaveOutNothingElse(t *testing.T) {
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	pieces := []string{"a", "b", "[a]", "[ab]", "[!a]", "?", "*", `\a`}
	for range 100 {
		files := treetest.Files{}
		var names []string
		for len(names) < 5 {
			if name := "x" + pieces[random.IntN(len(pieces))] + pieces[random.IntN(2)]; files[name] == "" {
				files[name], names = string(rune('0'+len(names))), append(names, name)
			}
		}
		typed := names[:1+random.IntN(2)]
		got := outcome(t, film(t, files), source.Options{Exclude: typed})
		if strings.Contains(got, "has two readings") {
			refused++
			continue
		}
		for i, name := range names {
			if sent := strings.Contains(strings.Fields(got)[0], files[name]); sent != (i >= len(typed)) {
				t.Errorf("among %q without %q, is %q sent? %v", names, typed, name, sent)
			}
		}
	}
	if refused < 10 || refused > 90 {
		t.Errorf("%d of 100 were refused, so one side is hardly tested", refused)
	}
}
