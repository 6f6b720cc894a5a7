//go:build unix

package studio

import (
	"encoding/xml"
	"maps"
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func wantHashes(t *testing.T, file string, want map[string]string) {
	t.Helper()
	var list struct {
		XMLName xml.Name `xml:"urn:ASC:MHL:v2.0 hashlist"`
		Hashes  []struct {
			Path  string `xml:"path"`
			XXH64 string `xml:"xxh64"`
		} `xml:"hashes>hash"`
	}
	ct.Check(t, xml.Unmarshal(ct.Must(os.ReadFile(file))(t), &list))
	got := map[string]string{}
	for _, hash := range list.Hashes {
		got[hash.Path] = hash.XXH64
	}
	if !maps.Equal(got, want) {
		t.Errorf("the hash list has %q, want %q", got, want)
	}
}

func TestAHashListIsWrittenBesideWhatWasReceived(t *testing.T) {
	s, out := newScene(t), ct.MemoryDir(t)
	const ofABC, ofNothing = "44bc2cf5ad770999", "ef46db3751d8e999" // XXH64's published values
	files := treetest.Files{"day 1": treetest.Folder, "day 1/<a&b>\r.dpx": "abc", "empty.wav": "", "latest": treetest.Symlink("day 1")}
	sent, list := s.send(s.folder(files)), filepath.Join(out, "reel.mhl")
	receive := line("receive", sent.Delivery, "--out", out, "--mhl")
	ct.Fails(t, s.try(s.bob, append(receive, filepath.Join(out, "reel", "in.mhl"))...), 2, "stays as it was sent")
	ct.Fails(t, s.try(s.bob, append(receive, s.file("notes", "mine"))...), 5, "in the way")
	ct.Fails(t, s.try(s.bob, append(receive, filepath.Join(out, "missing", "reel.mhl"))...), 5, "missing")
	s.wantState(sent.Delivery, s.bob, "waiting")

	s.run(s.bob, append(receive, list, "--only", "*.wav"))
	wantHashes(t, list, map[string]string{"empty.wav": ofNothing})
	s.run(s.bob, append(receive, list))
	all := map[string]string{"day 1/<a&b>\r.dpx": ofABC, "empty.wav": ofNothing}
	wantHashes(t, list, all)
	treetest.Expect(t, filepath.Join(out, "reel"), files)

	later := filepath.Join(out, "later.mhl")
	s.run(s.bob, line("check", sent.Delivery, filepath.Join(out, "reel"), "--mhl", later))
	wantHashes(t, later, all)

	lone := s.send(s.file("mix.wav", "abc"))
	ct.Fails(t, s.try(s.bob, "receive", lone.Delivery, "--out", out, "--mhl", list), 5, "in the way")
	s.run(s.bob, line("receive", lone.Delivery, "--out", out, "--mhl", list+"2"))
	wantHashes(t, list+"2", map[string]string{"mix.wav": ofABC})

	odd := s.send(s.file("bell\a", "abc"))
	ct.Fails(t, s.try(s.bob, "receive", odd.Delivery, "--out", out, "--mhl", list+"3"), 5, "can't name every file")
}

func TestBothEndsWriteTheSameHashList(t *testing.T) {
	s, desk := newScene(t), t.TempDir()
	want := map[string]string{"reel/a.dpx": "44bc2cf5ad770999", "notes": "ef46db3751d8e999"}
	reel, notes := s.folder(treetest.Files{"a.dpx": "abc"}), s.file("notes", "")
	send := line("send", reel, notes, "--name", "Final", "--to", "bob", "--mhl")
	ct.Fails(t, s.try(s.alice, append(send, filepath.Join(reel, "in.mhl"))...), 2, "stays as it was sent")
	ct.Fails(t, s.try(s.alice, append(send, s.file("mine", "mine"))...), 5, "in the way")
	s.wantNothingSent()
	for range 2 {
		s.run(s.alice, append(send, filepath.Join(desk, "sent.mhl")))
		wantHashes(t, filepath.Join(desk, "sent.mhl"), want)
	}
	id := ct.Must(s.alice.Sent(t.Context()))(t)[0].Delivery
	s.run(s.bob, line("receive", id, "--out", filepath.Join(desk, "dl/bob"), "--mhl", filepath.Join(desk, "dl/got.mhl")))
	wantHashes(t, filepath.Join(desk, "dl/got.mhl"), want)
}
