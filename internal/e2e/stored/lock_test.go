package stored

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/network"
	"baton/internal/core/opening"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// provesAfresh has alice make a new proof with files of the reel that a release sent for her.
// Releases before b613c1b noted only a sample of the files, which must not lock a new proof.
func provesAfresh(t *testing.T, c *cluster.Cluster, archive, id string) {
	t.Helper()
	alice, proof := c.User("alice"), filepath.Join(t.TempDir(), "proof")
	prove := func(flags ...string) cluster.Result {
		return alice.Run(t.Context(), append([]string{"proof", id, "--out", proof}, flags...)...)
	}
	if name := filepath.Base(archive); name == "format2.zip" || name == "format2-da7122e.zip" {
		ct.Fails(t, prove("--with-files"), 5, "--files PATH")
		other := filepath.Join(t.TempDir(), "other")
		ct.Check(t, os.CopyFS(other, os.DirFS(reel)))
		spoilAFile(t, other)
		ct.Fails(t, prove("--files", other), 4, "not what was sent")
		ct.Fails(t, prove("--with-files"), 5, "--files PATH")
		ct.Check(t, prove("--files", reel).Err())
		provesWithFiles(t, c, proof)
	}
	ct.Check(t, prove("--with-files").Err())
	provesWithFiles(t, c, proof)
	net := ct.Must(network.Parse(ct.Must(os.ReadFile(c.NetworkFile))(t)))(t)
	_, opened, err := opening.VerifyProof(ct.Must(os.ReadFile(proof))(t), net)
	ct.Check(t, cmp.Or(err, ct.Want("the proof is locked by all the files' bytes", opened != nil && opened.CoversAll(), true)))
}

// spoilAFile changes the last byte of the first file in dir that has one.
func spoilAFile(t *testing.T, dir string) {
	t.Helper()
	for _, path := range ct.Must(filepath.Glob(filepath.Join(dir, "*")))(t) {
		if data, err := os.ReadFile(path); err == nil && len(data) > 0 {
			data[len(data)-1]++
			ct.Check(t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	t.Fatal("no file has a byte")
}
