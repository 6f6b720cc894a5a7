package mhl_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"baton/internal/files/mhl"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

// sums are those of "abcde", as the ASC's own tool gives them.
var sums = map[string]string{
	"md5":    "ab56b4d92b40713acc5af89985d4b786",
	"sha1":   "03de6c570bfe24bfc328ccd7ca46b76eadaf4334",
	"c4":     "c43iBCuwmnzwKtHgzDrw59KY9ZDyBQQfa1nyUWfz8pMNJEfStXiRqG9HLqjGVwj21arJsmTvCdfYR4nUJxcnCPQgsz",
	"xxh64":  "07e3670c0c8dc7eb",
	"xxh3":   "55c65158ee9e652d",
	"xxh128": "3043c78169f25c3f97d5a48ef320eec2",
}

func manifest(body string) string {
	return `<?xml version="1.0" encoding="UTF-8"?><hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">` + body + "</hashlist>"
}

func hashes(records ...string) string { return "<hashes>" + strings.Join(records, "") + "</hashes>" }

func file(path, action, more string) string {
	return fmt.Sprintf(`<hash><path size="5">%s</path><xxh64 action=%q>%s</xxh64>%s</hash>`, path, action, sums["xxh64"], more)
}

func verify(t *testing.T, files treetest.Files, exclude ...string) (int, error) {
	dir := treetest.Write(t, t.TempDir(), files)
	found, err := source.Scan(t.Context(), dir, source.Options{Exclude: exclude})
	treetest.Must(t, err)
	defer found.Close()
	return mhl.Verify(t.Context(), dir, found, progress.From(t.Context()))
}

func TestEveryAlgorithmTellsRightFromWrong(t *testing.T) {
	for name, sum := range sums {
		list := manifest(hashes(fmt.Sprintf(`<hash><path>a</path><%s action="original">%s</%[1]s></hash>`, name, sum)))
		if lists, err := verify(t, treetest.Files{"a": "abcde", "list.mhl": list}); lists != 1 || err != nil {
			t.Errorf("%s: %d lists, %v", name, lists, err)
		}
		if _, err := verify(t, treetest.Files{"a": "abcdE", "list.mhl": list}); err == nil || !strings.Contains(err.Error(), name+" differs") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestHistories(t *testing.T) {
	const first, second, chainFile = "ascmhl/0001.mhl", "ascmhl/0002.mhl", "ascmhl/ascmhl_chain.xml"
	original := manifest(hashes(file("Clips/a", "original", "")))
	chain := func(path string) string {
		return `<ascmhldirectory><hashlist sequencenr="1"><path>` + path + `</path><c4>` + sums["c4"] + `</c4></hashlist></ascmhldirectory>`
	}
	ignoring := func(patterns ...string) string {
		return manifest("<processinfo><ignore><pattern>" + strings.Join(patterns, "</pattern><pattern>") + "</pattern></ignore></processinfo>")
	}
	for name, c := range map[string]struct {
		files   treetest.Files
		exclude []string
		want    string
	}{
		"an unlisted file":      {files: treetest.Files{"Clips/a": "abcde", "late": "x"}},
		"a missing file":        {want: "Clips/a: it is missing"},
		"a short file":          {files: treetest.Files{"Clips/a": "abc"}, want: "it has 3 bytes, and should have 5"},
		"an excluded file":      {files: treetest.Files{"Clips/a": "abc"}, exclude: []string{"Clips"}},
		"a listed junk file":    {files: treetest.Files{first: manifest(hashes(file("Thumbs.db", "original", "")))}},
		"other accents":         {files: treetest.Files{"é": "abcde", first: manifest(hashes(file("e\u0301", "original", "")))}},
		"a renamed file":        {files: treetest.Files{"b": "abcde", second: manifest(hashes(file("b", "verified", "<previousPath>Clips/a</previousPath>")))}},
		"a renamed folder":      {files: treetest.Files{"New/a": "abcde", second: manifest(hashes("<directoryhash><path>New</path><previousPath>Clips</previousPath></directoryhash>"))}},
		"a failed hash":         {files: treetest.Files{"Clips/a": "abcde", first: manifest(hashes(file("Clips/a", "failed", "")))}, want: "but a failed"},
		"a mended file":         {files: treetest.Files{"Clips/a": "abcde", second: strings.Replace(manifest(hashes(file("Clips/a", "failed", ""))), "07e3", "ffff", 1)}},
		"ignored later":         {files: treetest.Files{second: ignoring("/Clips/")}},
		"ignored and not":       {files: treetest.Files{second: ignoring("a", "!Clips/a")}, want: "it is missing"},
		"ignored as a folder":   {files: treetest.Files{second: ignoring("a/")}, want: "it is missing"},
		"a nested history":      {files: treetest.Files{"Clips/a": "abcde", "B/ascmhl/0001.mhl": original}, want: "B/Clips/a: it is missing"},
		"a missing nested one":  {files: treetest.Files{"Clips/a": "abcde", second: manifest("<references><hashlistreference><path>B/ascmhl/1.mhl</path><c4>c4</c4></hashlistreference></references>")}, want: "B/ascmhl/1.mhl: it is missing"},
		"a list cut short":      {files: treetest.Files{"Clips/a": "abcde", first: original[:len(original)-4]}, want: "is cut short"},
		"a missing generation":  {files: treetest.Files{"Clips/a": "abcde", chainFile: chain("0002.mhl")}, want: "0002.mhl: it is missing"},
		"an altered generation": {files: treetest.Files{"Clips/a": "abcde", chainFile: chain("0001.mhl")}, want: "0001.mhl: its c4 differs"},
		"a chain that climbs":   {files: treetest.Files{chainFile: chain("../../x.mhl")}, want: "is not inside its folder"},
		"a path that climbs":    {files: treetest.Files{first: manifest(hashes(file("../a", "original", "")))}, want: "is not inside its folder"},
		"braces in a pattern":   {files: treetest.Files{"Clips/a": "abcdE", second: ignoring("{a,b}")}, want: "its xxh64 differs"},
		"a chain that lags": {files: treetest.Files{
			"Clips/a": "abcde", "b": "abc", chainFile: chain("0001.mhl"), second: manifest(hashes(file("b", "original", ""))),
		}, want: "b: it has 3 bytes"},
		"an ignored nested one": {files: treetest.Files{"Clips/a": "abcde", "B/ascmhl/0001.mhl": original, second: ignoring("B")}},
		"ignored from above":    {files: treetest.Files{"B/ascmhl/0001.mhl": original, second: ignoring("a")}},
		"an older list":         {files: treetest.Files{"Clips/a": "abcde", "old.mhl": `<hashlist version="1.1"><hash><file>b</file></hash></hashlist>`}},
	} {
		files := treetest.Files{first: original}
		maps.Copy(files, c.files)
		_, err := verify(t, files, c.exclude...)
		if _, differs := errors.AsType[*mhl.MismatchError](err); c.want == "" && err != nil || c.want != "" && (!differs || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}
