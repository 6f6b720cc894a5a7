package studio

import (
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAPathThatIsExcludedStaysBehind(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"cut": "x", "budget": "y", "notes/fees.xls": "z", "notes/budget": "w"})
	s.alice.Dir = filepath.Dir(filepath.Dir(reel))
	typed := ct.Must(filepath.Rel(s.alice.Dir, reel))(t)
	sent := s.send(typed, "--exclude", filepath.Join(reel, "budget"), "--exclude", typed+"/notes/*.xls")
	got := ct.Must(s.bob.Receive(t.Context(), sent.Delivery, t.TempDir()))(t)
	treetest.Expect(t, got.Path, treetest.Files{"cut": "x", "notes": treetest.Folder, "notes/budget": "w"})
}

func TestASendersOwnHomeStaysBehind(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"cut": "x"})
	moved := filepath.Join(reel, "[baton]")
	ct.Check(t, os.Rename(s.alice.Home, moved))
	s.alice.Home = moved
	sent := s.send(reel)
	ct.Fails(t, sent.Run, 0, "your key")
	treetest.Expect(t, ct.Must(s.bob.Receive(t.Context(), sent.Delivery, t.TempDir()))(t).Path, treetest.Files{"cut": "x"})
}
