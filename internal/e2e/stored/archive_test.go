package stored

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// startEmptied returns a network of the stored shape whose nodes are stopped, and whose folders are gone.
func startEmptied(t *testing.T) *cluster.Cluster {
	t.Helper()
	c := ct.Start(t, shape)
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
		ct.Check(t, os.RemoveAll(node.Dir))
	}
	ct.Check(t, os.RemoveAll(filepath.Join(c.Dir, "users")))
	return c
}

func restartAll(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes() {
		ct.Check(t, node.Restart(t.Context()))
	}
}

// eachFile calls do with the name and the bytes of each file.
func eachFile(t *testing.T, files fs.FS, do func(name string, data []byte)) {
	t.Helper()
	ct.Check(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			do(name, ct.Must(fs.ReadFile(files, name))(t))
		}
		return err
	}))
}

// moveAddrs replaces addresses, given as pairs of old and new, where nobody has signed them.
func moveAddrs(t *testing.T, dir string, moves []string) {
	t.Helper()
	eachFile(t, os.DirFS(dir), func(name string, data []byte) {
		if base := filepath.Base(name); base == "network.json" || base == "node.json" {
			write(t, filepath.Join(dir, name), []byte(strings.NewReplacer(moves...).Replace(string(data))))
		}
	})
}

func write(t *testing.T, path string, data []byte) {
	t.Helper()
	ct.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	ct.Check(t, os.WriteFile(path, data, 0o600))
}

// sameAsSuffix marks a file of an archive that stands for a copy of a lot, and holds the name of the first.
const sameAsSuffix = ".same-as"

func unpack(t *testing.T, files fs.FS, dir string) {
	t.Helper()
	eachFile(t, files, func(name string, data []byte) {
		if name, isCopy := strings.CutSuffix(name, sameAsSuffix); isCopy {
			write(t, filepath.Join(dir, name), ct.Must(fs.ReadFile(files, string(data)))(t))
		} else {
			write(t, filepath.Join(dir, name), data)
		}
	})
}

// pack saves a stopped network's folder, without its logs and what names its processes.
func pack(t *testing.T, dir, archive string) {
	t.Helper()
	out := ct.Must(os.OpenFile(archive, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	writer, lots := zip.NewWriter(out), map[string]string{}
	eachFile(t, os.DirFS(dir), func(name string, data []byte) {
		if first, again := lots[string(data)]; again {
			name, data = name+sameAsSuffix, []byte(first)
		} else if strings.HasSuffix(name, ".lot") {
			lots[string(data)] = name
		}
		if name != "cluster.json" && !strings.HasSuffix(name, ".log") && !strings.HasSuffix(name, ".holder") {
			ct.Must(ct.Must(writer.Create(name))(t).Write(data))(t)
		}
	})
	ct.Check(t, writer.Close())
	ct.Check(t, out.Close())
}
