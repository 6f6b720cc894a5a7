package dest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

// Version 2 only cuts a scene, so the bytes can't tell a copy that missed it from a folder that got the scene back.
func TestACutFileGoesIfItHasNeverLeft(t *testing.T) {
	needTrueTimes(t)
	v1 := pack(t, files{"film/reel/a": "1", "film/reel/scene": "cut"})
	v2, v3 := pack(t, files{"film/reel/a": "1"}), pack(t, files{"film/reel/a": "333"})
	for _, putBack := range []string{"", "film/reel/scene", "film/reel"} {
		out, opts := treetest.Write(t, t.TempDir(), v1.files), v3.over(v2, v1)
		opts.Series.Earlier[1].Sent, opts.Series.Earlier[0].Sent = time.Now().Add(-time.Hour), time.Now()
		want := files{"a": "333"}
		if time.Sleep(2 * kernelTick); putBack != "" {
			must(t, os.Rename(filepath.Join(out, putBack), filepath.Join(out, "backup")))
			must(t, os.Rename(filepath.Join(out, "backup"), filepath.Join(out, putBack)))
			want["scene"] = "cut"
		}
		v3.mustReceive(t, out, opts, disk{})
		expect(t, filepath.Join(out, "film", "reel"), want)
	}
}

func TestACutFileGoesThoughItsFolderHasBeenUsed(t *testing.T) {
	needTrueTimes(t)
	v1 := pack(t, files{"film/reel/a": "1", "film/reel/scene": "cut", "film/z": "1"})
	v2, v3 := pack(t, files{"film/reel/a": "1", "film/z": "1"}), pack(t, files{"film/reel/a": "333", "film/z": "333"})
	for _, use := range []string{"an added file", "a part", "a part, and then another copy of the scene"} {
		out, opts := treetest.Write(t, t.TempDir(), v1.files), v3.over(v2, v1)
		opts.Series.Earlier[1].Sent, opts.Series.Earlier[0].Sent = time.Now().Add(-time.Hour), time.Now()
		reel, want := filepath.Join(out, "film", "reel"), files{"a": "333"}
		if time.Sleep(2 * kernelTick); use == "an added file" {
			want["notes"] = "mine"
			treetest.Write(t, reel, files{"notes": "mine"})
		} else {
			takePart(t, v3, out, opts, "reel/a")
		}
		if use == "a part, and then another copy of the scene" {
			want["scene"] = "cut"
			must(t, os.Remove(filepath.Join(reel, "scene")))
			treetest.Write(t, reel, files{"scene": "cut"})
		}
		t.Log("after", use)
		v3.mustReceive(t, out, opts, disk{})
		expect(t, reel, want)
	}
}

// takePart receives some of p, and notes in opts what a home would.
func takePart(t *testing.T, p *parcel, out string, opts Options, pattern string) {
	t.Helper()
	var err error
	opts.Only, err = p.listing.Select([]string{pattern})
	must(t, err)
	d, err := Open(t.Context(), out, p.listing, opts)
	must(t, err)
	opts.Series.This.Unmoved = map[Sighting]bool{}
	for _, seen := range d.Unmoved() {
		opts.Series.This.Unmoved[seen] = true
	}
	must(t, d.Close())
	p.mustReceive(t, out, opts, disk{})
}
