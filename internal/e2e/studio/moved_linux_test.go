package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

// moveDrive interrupts a send of a path on a drive, and mounts the drive elsewhere. It returns the path before and after.
func (s scene) moveDrive(inner string) (begun, before, after string, want sample.Manifest) {
	drive, _ := ct.Package(s.t, 1, 20e6, 1)
	first, second := s.t.TempDir(), s.t.TempDir()
	unplug := byMounting(s.t, drive, first)
	before, after = filepath.Join(first, inner), filepath.Join(second, inner)
	want = ct.Must(sample.Describe(before))(s.t)
	running, begun := s.sending(before)
	ct.Eventually(s.t, stepTimeout, func() error {
		return ct.Want("bob is on record", ct.Must(s.alice.Status(s.t.Context(), begun))(s.t).Of(s.bob) != "", true)
	})
	running.Kill()
	unplug()
	byMounting(s.t, drive, second)
	return begun, before, after, want
}

func TestASendResumesFromAnotherMountPoint(t *testing.T) {
	for name, inner := range map[string]string{"a folder": "reel-0", "the whole drive": ""} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			begun, _, path, want := s.moveDrive(inner)
			ct.Fails(t, s.try(s.alice, "send", path, "--to", "bob", "--keep", "2h"), 2, "other terms")
			for range 2 { // it resumes, and then reports
				ct.Check(t, ct.Want("the delivery", s.send(path).Delivery, begun))
			}
			ct.Receive(t, s.bob, begun, want)
		})
	}
}

func TestThePackageResumesADeliveryFromAnotherMountPoint(t *testing.T) {
	s := newScene(t)
	begun, _, path, _ := s.moveDrive("reel-0")
	alice := ct.Must(baton.Open(s.alice.Home))(t)
	defer alice.Close()
	o := baton.SendOptions{Paths: []string{path}, To: baton.Who{People: []string{"bob"}}, Keep: new(time.Hour), Resume: begun}
	ct.Check(t, ct.Want("the delivery", ct.Must(alice.Send(t.Context(), o))(t).Delivery.String(), begun))
}

func TestARevocationFollowsADriveToAnotherMountPoint(t *testing.T) {
	s := newScene(t)
	begun, _, path, _ := s.moveDrive("reel-0")
	s.run(s.alice, line("revoke", begun, "--to", "bob"))
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "bob", "--keep", "1h", "--dry-run"), 1, "you have revoked bob")
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "bob", "--keep", "1h"), 1, "you have revoked bob")
}

func TestARevocationFollowsAMovedDriveWhoseFilesHaveChanged(t *testing.T) {
	for name, inner := range map[string]string{"a folder": "reel-0", "the whole drive": ""} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			begun, _, path, _ := s.moveDrive(inner)
			s.run(s.alice, line("revoke", begun, "--to", "bob"))
			top := treetest.Write(t, strings.TrimSuffix(path, inner), treetest.Files{"reel-0/notes": "new"})
			for _, again := range []string{top, filepath.Join(top, "reel-0")} {
				ct.Fails(t, s.try(s.alice, "send", again, "--to", "bob", "--keep", "1h", "--dry-run"), 1, "you have revoked bob")
				ct.Fails(t, s.try(s.alice, "send", again, "--to", "bob", "--keep", "1h"), 1, "you have revoked bob")
			}
			other := t.TempDir()
			byMounting(t, treetest.Write(t, t.TempDir(), treetest.Files{"other": "x"}), other)
			s.send(other)
		})
	}
}

func TestAnotherDriveWithTheSameNamesAndSizesIsAnotherSource(t *testing.T) {
	s := newScene(t)
	begun, _, path, _ := s.moveDrive("reel-0")
	for _, file := range ct.Must(os.ReadDir(path))(t) {
		ct.Check(t, os.Chtimes(filepath.Join(path, file.Name()), time.Time{}, time.Unix(1e9, 1)))
	}
	ct.Check(t, ct.Want("it resumes", s.send(path).Delivery == begun, false))
	s.wantDelivery(begun, "uploading")
}

func TestAnotherDriveAtTheOldMountPointCancelsNoUploadThatHasMoved(t *testing.T) {
	s := newScene(t)
	begun, before, after, _ := s.moveDrive("")
	running, _ := s.sending(after)
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("it goes on", strings.Contains(running.Stderr(), begun), true) })
	running.Kill()
	byMounting(t, treetest.Write(t, t.TempDir(), treetest.Files{"other": "x"}), before)
	s.send(before)
	ct.Check(t, ct.Want("the delivery", s.send(after).Delivery, begun))
}
