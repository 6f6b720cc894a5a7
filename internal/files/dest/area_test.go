package dest

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/kit/treetest"
)

// areaOf returns the name of p's partial folder, which is the same for everybody.
func areaOf(t *testing.T, p *parcel) string {
	t.Helper()
	d, err := Open(t.Context(), t.TempDir(), p.listing, Options{})
	must(t, err)
	must(t, d.Discard())
	return filepath.Base(d.PartialPath())
}

func TestAPackageNamedLikePartialDataIsRefused(t *testing.T) {
	p, out := pack(t, files{"film/a": "1"}), t.TempDir()
	for _, p.listing.Name = range []string{areaOf(t, p), ".BATON-0123456789ABCDEF.PARTIAL"} {
		_, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
		refused(t, err, "keeps such names")
		expect(t, out, nil)
	}
}

func TestNoLinkInPartialDataIsFollowed(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	p := pack(t, files{"film/a": "sent", "film/r/a": "sent"})
	area := areaOf(t, p)
	for name, c := range map[string]struct {
		target string
		mended bool
	}{
		lockName: {"../mine/new", false}, ownerName: {"../mine/a", false}, stateName: {"../mine/a", false},
		sealedMark: {"../mine/new", false}, treeName: {"../mine", false}, movingFolder: {"../mine", false},
		"tree/film": {"../../mine", true}, "tree/film/r": {"../../../mine", true}, "tree/film/a": {"../../../mine/a", true},
	} {
		mine := files{"a": "my own", "film/a": "my own"}
		out := treetest.Write(t, t.TempDir(), files{area + "/ready": "", area + "/" + name: treetest.Symlink(c.target)})
		before := treetest.Read(t, treetest.Write(t, filepath.Join(out, "mine"), mine))
		if _, err := p.receive(t.Context(), out, Options{}, disk{}); !c.mended {
			refused(t, err, "baton did not make")
		} else if must(t, err); !maps.Equal(treetest.Read(t, filepath.Join(out, "film")), treetest.Read(t, filepath.Join(p.dir, "film"))) {
			t.Errorf("with a link as %s the package is not whole", name)
		}
		expect(t, filepath.Join(out, "mine"), before)
	}
}

func TestPartialDataGoesIntoNoOtherUsersFolder(t *testing.T) {
	p, out := pack(t, files{"film/a": "secret"}), t.TempDir()
	area := filepath.Join(out, areaOf(t, p))
	must(t, os.Mkdir(area, 0o755))
	if err := os.Chown(area, os.Geteuid()+1, -1); err != nil {
		t.Skip("it needs root:", err)
	}
	_, err := Open(t.Context(), out, p.listing, Options{})
	refused(t, err, "another user")
	expect(t, area, nil)
}
