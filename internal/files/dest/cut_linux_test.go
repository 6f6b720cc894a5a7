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
