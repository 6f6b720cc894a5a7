// Package browser tests the receiving page: its Go code against a modelled browser in fake time, and the whole
// page in Chromium and Firefox.
package browser

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A parcel is a delivery that alice has sent to links for browsers.
type parcel struct {
	alice    *cluster.User
	Delivery string
	Links    []link
}

type link struct {
	Name, Link, Passphrase string
}

func send(t testing.TB, c *cluster.Cluster, path string, names []string, flags ...string) parcel {
	t.Helper()
	args := append([]string{"send", path}, flags...)
	for _, name := range names {
		args = append(args, "--to-link", name)
	}
	p := ct.Must(cluster.Last[parcel](c.User("alice").JSON(t.Context(), args...)))(t)
	p.alice = c.User("alice")
	return p
}

// A standing is what the sender sees of a link.
type standing struct {
	Name, State, Owner string
	Browser            bool
}

func (p parcel) standing(t testing.TB, l link) standing {
	t.Helper()
	status := ct.Must(cluster.Last[struct{ Recipients []standing }](p.alice.JSON(t.Context(), "status", p.Delivery)))(t)
	at := slices.IndexFunc(status.Recipients, func(s standing) bool { return s.Name == l.Name })
	if at < 0 {
		t.Fatalf("the status lacks the link %+v: %+v", l.Name, status)
	}
	return status.Recipients[at]
}

func (p parcel) signed(t testing.TB, l link) bool { return p.standing(t, l).State == "complete" }

func (p parcel) wantUnused(t testing.TB, l link) {
	t.Helper()
	ct.Check(t, ct.Want("how the link stands", p.standing(t, l), standing{Name: l.Name, State: "waiting"}))
}

// contentsOf returns what is at path and below, by paths that begin with its name. A folder is nil.
func contentsOf(t testing.TB, path string) map[string][]byte {
	t.Helper()
	found := map[string][]byte{}
	ct.Check(t, fs.WalkDir(os.DirFS(filepath.Dir(path)), filepath.Base(path), func(name string, entry fs.DirEntry, err error) error {
		if found[name] = nil; err == nil && !entry.IsDir() {
			found[name], err = os.ReadFile(filepath.Join(filepath.Dir(path), name))
		}
		return err
	}))
	return found
}
