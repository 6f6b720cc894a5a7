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
	ct.Fails(t, s.try(s.alice, "send", typed, "--to", "bob", "--exclude", filepath.Join(reel, "budget")), 2, `write "reel/budget"`)
	ct.Fails(t, s.try(s.alice, "send", typed, "--to", "bob", "--exclude", typed+"/notes/*.xls"), 2, `write "reel/notes/*.xls"`)
	ct.Fails(t, s.try(s.alice, "send", typed, "--to", "bob", "--exclude", "note/*.xls"), 2, "matches nothing")
	s.wantNothingSent()
	sent := s.send(typed, "--exclude", "reel/budget", "--exclude", "notes/*.xls", "--exclude", "secrets")
	ct.Fails(t, sent.Run, 0, `"secrets" matches nothing`)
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
