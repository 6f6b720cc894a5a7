package houses

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

func TestAnOutsiderTiesAProofToFiles(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
		ctx, alice, bob, outsider := t.Context(), c.User("alice"), c.User("bob"), c.Operator()
		source := treetest.Write(t, filepath.Join(t.TempDir(), "reel"), treetest.Files{"notes/a.txt": "first", "empty": "", "left-out.tmp": "x", "latest": treetest.Symlink("film")})
		ct.Check(t, sample.File(filepath.Join(source, "film"), 7<<20, 1))
		id := run(t, alice, "send", source, "--to", "bob", "--keep", "0", "--title", "A secret title", "--note", "A private note", "--exclude", "*.tmp").Delivery
		ct.Check(t, os.RemoveAll(source))
		dir := t.TempDir()
		ct.Fails(t, bob.Run(ctx, "proof", id, "--out", filepath.Join(dir, "early"), "--with-files"), 5, "receive it")
		received := ct.Must(bob.Receive(ctx, id, dir))(t).Path
		ct.AwaitRelease(t, alice, id)
		plain, bySender, byRecipient := filepath.Join(dir, "plain"), filepath.Join(dir, "sender's"), filepath.Join(dir, "recipient's")
		run(t, alice, "proof", id, "--out", plain)
		run(t, alice, "proof", id, "--out", bySender, "--with-files")
		run(t, bob, "proof", id, "--out", byRecipient, "--with-files")
		ct.Check(t, c.Stop())

		files, film := filepath.Join(dir, "exhibit A"), filepath.Join(dir, "exhibit A", "film")
		ct.Check(t, os.Rename(received, files))
		ct.Check(t, os.Chtimes(film, time.Time{}, time.Unix(1, 0)))
		ct.Check(t, os.Chmod(film, 0o600))
		treetest.Write(t, files, treetest.Files{".DS_Store": "junk"})
		verify := func(proof string) cluster.Result {
			return outsider.JSON(ctx, "verify", proof, "--network", c.NetworkFile, "--files", files)
		}
		for _, proof := range []string{bySender, byRecipient} {
			ct.Check(t, verify(proof).Err())
			ct.Check(t, ct.Want("its state", run(t, outsider, "verify", proof, "--network", c.NetworkFile).State, "delivered"))
			lacks(t, "the proof", string(ct.Must(os.ReadFile(proof))(t)), "secret title", "private note", "left-out")
		}
		ct.Fails(t, verify(plain), 2, "--with-files")

		sound := ct.Must(os.ReadFile(film))(t)
		for _, at := range []int{0, 100_000, len(sound) / 3, len(sound) - 1} { // in the sample and not
			changed := bytes.Clone(sound)
			changed[at] ^= 1
			ct.Check(t, os.WriteFile(film, changed, 0o600))
			ct.Fails(t, verify(bySender), 4, "other content")
		}
		ct.Check(t, os.WriteFile(film, append(bytes.Clone(sound), 0), 0o600))
		ct.Fails(t, verify(bySender), 4, "film")
		ct.Check(t, os.WriteFile(film, sound, 0o600))
		ct.Check(t, os.Rename(filepath.Join(files, "empty"), filepath.Join(files, "planted")))
		ct.Fails(t, verify(bySender), 4, "empty")
		treetest.Write(t, files, treetest.Files{"empty": ""})
		ct.Fails(t, verify(bySender), 4, "planted", "not sent")
		ct.Check(t, os.Remove(filepath.Join(files, "planted")))

		proof := ct.Must(os.ReadFile(bySender))(t)
		for at := 5; at < len(proof); at += len(proof) / 20 {
			changed := bytes.Clone(proof)
			changed[len(proof)-at] ^= 1
			ct.Check(t, os.WriteFile(plain, changed, 0o600))
			ct.Fails(t, outsider.Run(ctx, "verify", plain, "--network", c.NetworkFile), 4, "no valid proof")
		}
	})
}
