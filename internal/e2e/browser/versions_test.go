package browser

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/fault"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAFolderWithAnotherVersionIsRefusedBeforeAnyWrite(t *testing.T) {
	corrections := map[string]struct {
		change   func(reel string) error
		replaces bool
	}{
		"cut":          {func(reel string) error { return os.Remove(filepath.Join(reel, "fr3")) }, true},
		"cut and sent": {func(reel string) error { return os.Remove(filepath.Join(reel, "fr3")) }, false},
		"added":        {func(reel string) error { return os.WriteFile(filepath.Join(reel, "fr4"), usersWork, 0o644) }, true},
		"same size":    {func(reel string) error { return os.WriteFile(filepath.Join(reel, "fr2"), []byte("new"), 0o644) }, true},
	}
	inScene(t, func(s scene) {
		for name, correction := range ct.InOrder(corrections) {
			reel, c := folderOf(s, "fr1", "fr2", "fr3"), newComputer()
			first := s.send(reel, "North")
			ctx, visit := s.tab(first.Links[0])
			ct.Check(s, visit.SaveInto(ctx, c))
			ct.Check(s, correction.change(reel))
			flags := []string{"--browser-page", origin}
			if correction.replaces {
				flags = append(flags, "--replaces", first.Delivery)
			}
			second := send(s, s.Cluster, reel, []string{"South"}, flags...)
			before, writes := maps.Clone(c.files), c.writes
			ctx, visit = s.tab(second.Links[0])
			err := visit.SaveInto(ctx, c)
			s.wantError(err, fault.Local, "reel/fr")
			if !strings.Contains(fault.Hint(err), "folder of its own") || c.writes != writes || len(c.files) != len(before) || second.signed(s, second.Links[0]) {
				s.Fatalf("%s: %v (%s); the folder has %q after %d writes", name, err, fault.Hint(err), c.names(), c.writes-writes)
			}
			own := newComputer()
			for range 2 { // the second save finds all in place
				ctx, visit := s.tab(second.Links[0])
				ct.Check(s, visit.SaveInto(ctx, own))
				own.files["reel/.DS_Store"] = usersWork
			}
		}
	})
}

func TestThePackagesOwnFolderIsNoPlaceForIt(t *testing.T) {
	inScene(t, func(s scene) {
		p, c := s.send(folderOf(s, "fr1", "fr2"), "North"), newComputer()
		c.name, c.files["fr1"] = "reel", []byte("fr1")
		ctx, visit := s.tab(p.Links[0])
		s.wantError(visit.SaveInto(ctx, c), fault.Local, "own folder")
		ct.Check(s, ct.Want("the folder", fmt.Sprint(c.names()), "[fr1]"))
		delete(c.files, "fr1")
		ct.Check(s, visit.SaveInto(ctx, c))
	})
}
