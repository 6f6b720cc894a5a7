package listing_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io/fs"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
)

type vector struct {
	want string
	data []byte
}

func vectors(tb testing.TB) map[string]vector {
	tb.Helper()
	text, err := os.ReadFile("testdata/vectors.txt")
	if err != nil {
		tb.Fatal(err)
	}
	all := make(map[string]vector)
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		fields := strings.Split(line, "|")
		data, err := hex.DecodeString(strings.Join(strings.Fields(fields[2]), ""))
		if err != nil {
			tb.Fatal(line, err)
		}
		all[strings.TrimSpace(fields[0])] = vector{strings.TrimSpace(fields[1]), append([]byte("baton-listing"), data...)}
	}
	return all
}

func TestVectors(t *testing.T) {
	for name, v := range vectors(t) {
		l, err := listing.Decode(v.data)
		if v.want == "ok" {
			if err != nil || !bytes.Equal(l.Encode(), v.data) {
				t.Errorf("%s does not encode to the same bytes: %v", name, err)
			}
		} else if !fault.Integrity.Has(err) || !strings.Contains(err.Error(), v.want) {
			t.Errorf("%s: got %v, want %q", name, err, v.want)
		}
	}
	got, _ := listing.Decode(vectors(t)["every kind"].data)
	want := &listing.Listing{Name: "film", Title: "T", Note: "N", Entries: []listing.Entry{
		{Kind: listing.Folder, Mode: 0o755},
		{Kind: listing.Folder, Mode: 0o700, Name: "r"},
		{Kind: listing.File, Mode: 0o644, Name: "f1", Parent: 1, Size: 5, ModTime: 1000},
		{Kind: listing.File, Mode: 0o644, Name: "f2", Parent: 1, Size: 3, ModTime: 999},
		{Kind: listing.Symlink, Name: "\xff", Target: "r"},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range vectors(f) {
		f.Add(v.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := listing.Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(l.Encode(), data) {
			t.Fatal("a listing has two encodings")
		}
		seen := make(map[string]bool)
		for i, e := range l.Entries {
			path := l.Path(i)
			if seen[path] || !fs.ValidPath(strings.ToValidUTF8(path, "?")) || i > 0 && l.Entries[e.Parent].Kind != listing.Folder {
				t.Fatalf("unsafe path %q", path)
			}
			seen[path] = true
		}
		var covered int64
		for s := range l.Layout().Spans(listing.Range{Length: l.ContentBytes()}) {
			covered += s.To - s.From
		}
		if covered != l.ContentBytes() || len(l.Warnings()) > 101 {
			t.Fatalf("spans cover %d bytes of %d, with %d warnings", covered, l.ContentBytes(), len(l.Warnings()))
		}
	})
}

// build lists paths in the order given: "folder/", "link>target" or a file of ten bytes.
func build(paths ...string) *listing.Listing {
	l := &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.Folder}}}
	folders := make(map[string]int32)
	for _, path := range paths {
		e := listing.Entry{Kind: listing.File, Size: 10}
		if name, target, ok := strings.Cut(path, ">"); ok {
			path, e = name, listing.Entry{Kind: listing.Symlink, Target: target}
		} else if strings.HasSuffix(path, "/") {
			folders[path] = int32(len(l.Entries))
			path, e = path[:len(path)-1], listing.Entry{Kind: listing.Folder}
		}
		cut := strings.LastIndex(path, "/") + 1
		e.Parent, e.Name = folders[path[:cut]], path[cut:]
		l.Entries = append(l.Entries, e)
	}
	return l
}

func TestLimits(t *testing.T) {
	nested := func(depth int, name string) *listing.Listing {
		l := build()
		for i := range depth {
			l.Entries = append(l.Entries, listing.Entry{Kind: listing.Folder, Name: name, Parent: int32(i)})
		}
		return l
	}
	huge := build("a", "b")
	huge.Entries[1].Size = listing.MaxContentBytes
	overflowing := build("a", "b")
	overflowing.Entries[2].Size = math.MaxInt64
	titled := build()
	titled.Title = strings.Repeat("x", listing.MaxTitleBytes+1)
	for want, l := range map[string]*listing.Listing{
		"deeper than":     nested(listing.MaxDepth+1, "d"),
		"path is longer":  nested(21, strings.Repeat("d", 200)),
		"name is longer":  nested(1, strings.Repeat("d", listing.MaxNameBytes+1)),
		"hold more than":  huge,
		"impossible size": overflowing,
		"title":           titled,
	} {
		if _, err := listing.Decode(l.Encode()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := nested(listing.MaxDepth, "d").Validate(); err != nil {
		t.Error(err)
	}
}

func TestFramesEncodeCompactly(t *testing.T) {
	const frames = 100_000
	l := build()
	for i := range frames {
		l.Entries = append(l.Entries, listing.Entry{
			Kind: listing.File, Name: fmt.Sprintf("%0194d.dpx", i), Mode: 0o644, Size: 48 << 20, ModTime: 1.7e18 + int64(i)*41e6,
		})
	}
	data := l.Encode()
	back, err := listing.Decode(data)
	if err != nil || len(data) > 17*frames || !reflect.DeepEqual(back, l) || back.Hash() != l.Hash() {
		t.Fatalf("%d bytes for %d frames: %v", len(data), frames, err)
	}
	if back.Entries[7].ModTime++; back.Hash() == l.Hash() {
		t.Error("the hash misses a change")
	}
}

func TestSelect(t *testing.T) {
	l := build("a.wav", "r1/", "r1/[x].dpx", "r1/b.dpx", "r2/", "r2/a.wav", "z")
	for pattern, want := range map[string]string{
		"*.wav":       "a.wav r2 r2/a.wav",
		"./a.wav":     "a.wav",
		"r1/":         "r1 r1/[x].dpx r1/b.dpx",
		"film/r1/b.*": "r1 r1/b.dpx",
		"r1/[x].dpx":  "r1 r1/[x].dpx",
	} {
		s, err := l.Select([]string{pattern})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		var wanted []bool // by byte
		for i, e := range l.Entries[1:] {
			if s.Has(i + 1) {
				got = append(got, l.Inner(i+1))
			}
			wanted = append(wanted, slices.Repeat([]bool{s.Has(i + 1)}, int(e.Size))...)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s picks %q, want %s", pattern, got, want)
		}
		for from := range wanted {
			for to := from + 1; to <= len(wanted); to++ {
				off, length := int64(from), int64(to-from)
				if s.Wants(off, length) != slices.Contains(wanted[from:to], true) ||
					s.Covers(off, length) == slices.Contains(wanted[from:to], false) {
					t.Fatalf("%s is wrong about bytes %d to %d", pattern, from, to)
				}
			}
		}
	}
	if s, _ := l.Select([]string{"*"}); !s.All() || !s.Wants(0, 1) || s.Bytes(l) != 50 {
		t.Error("* does not pick everything")
	}
	for _, pattern := range []string{"nothing", "", "["} {
		if _, err := l.Select([]string{"z", pattern}); !fault.Usage.Has(err) {
			t.Errorf("%q gave %v", pattern, err)
		}
	}
}

func TestWarnings(t *testing.T) {
	for want, paths := range map[string][]string{
		"":                           {"console.txt", "com0", "é", "r/", "r/up>../é", "self>self", "here>."},
		"same name as film/A.dpx":    {"A.dpx", "a.dpx"},
		"same name as film/Reel":     {"Reel/", "Reel/a", "reel/", "reel/a"},
		"same name as film/e\u0301":  {"e\u0301", "É"},
		"Con.Reel.mxf: Windows rese": {"Con.Reel.mxf"},
		"aux .wav: Windows reserves": {"aux .wav"},
		"take.: Windows does not":    {"take."},
		"day 1 : Windows does not":   {"day 1 /"},
		"allow : in":                 {"a:b.exr"},
		`a\\b: Windows`:              {`a\b`},
		`a\rb: Windows`:              {"a\rb"},
		`\xfe: Windows and macOS`:    {"\xfe"},
		"255 bytes":                  {strings.Repeat("映", 86)},
		"outside the package, to ..": {"out>../marker"},
		"outside the package, to /":  {"out>/etc"},
		"to r/top/..":                {"out>r/top/..", "r/", "r/top>.."},
	} {
		got := build(paths...).Warnings()
		if len(got) != min(len(want), 1) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("%q: got %q, want %q", paths, got, want)
		}
	}
	var flood []string
	for i := range 150 {
		flood = append(flood, fmt.Sprint("01:00:", i))
	}
	if got := build(flood...).Warnings(); len(got) != 101 || !strings.Contains(got[100], "50 more") {
		t.Errorf("got %d warnings", len(got))
	}
}
