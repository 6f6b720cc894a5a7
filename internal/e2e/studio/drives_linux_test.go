package studio

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

func TestNamesThatADriveCannotHoldAreRefusedUpFront(t *testing.T) {
	s := newScene(t)
	drive := mountDrive(t)
	for _, c := range []struct {
		files           treetest.Files
		warned, refused []string
	}{{
		treetest.Files{"Reel1/a.dpx": "1", "Reel1/A.dpx": "2", "reel1/b.dpx": "3"},
		line("Reel1/a.dpx", "Reel1/A.dpx", "reel/reel1"), line("Reel1/a.dpx", "Reel1/A.dpx", "reel/reel1"),
	}, {
		treetest.Files{"Con.Reel.mxf": "1", "aux.wav": "2", "take.": "3", "a:b.exr": "4", `a\b.exr`: "5", "day 1 /mix.wav": "6"},
		line("Con.Reel.mxf", "aux.wav", "take.", "a:b.exr", `\b.exr`, "day 1 "), line("take.", "a:b.exr", `\b.exr`, "day 1 "),
	}} {
		reel := s.folder(c.files)
		sent := s.send(reel)
		ct.Fails(t, sent.Run, 0, c.warned...)
		ct.Fails(t, s.try(s.bob, "receive", sent.Delivery, "--out", drive.dir), 5, c.refused...)
		treetest.Expect(t, drive.backing, treetest.Files{})
		s.wantState(sent.Delivery, s.bob, "failed")
		ct.Fails(t, s.try(s.bob, "check", sent.Delivery, reel), 3, "not collected the key") // so no content was opened
		ct.Receive(t, s.bob, sent.Delivery, ct.Must(sample.Describe(reel))(t))
	}
}

func TestAShareWithFewFeaturesGetsTheContent(t *testing.T) {
	s := newScene(t)
	drive, files := mountDrive(t), treetest.Files{}
	for i := range 20 {
		files[fmt.Sprintf("%02d.dpx", i)] = strings.Repeat(fmt.Sprint(i%10), 200_000)
	}
	sent := s.send(s.folder(files))
	first := ct.Must(s.bob.Receive(t.Context(), sent.Delivery, drive.dir))(t)
	treetest.Expect(t, filepath.Join(drive.backing, "reel"), files)
	if warnings := strings.Count(first.Run.Stderr, "warning:"); warnings == 0 || warnings > 3 {
		t.Errorf("want a warning for each kind of loss, got:\n%s", first.Run.Stderr)
	}
	if again := ct.Must(s.bob.Receive(t.Context(), sent.Delivery, drive.dir))(t); again.ReceivedBytes > sent.Bytes/10 {
		t.Errorf("a second run fetched %d bytes", again.ReceivedBytes)
	}
}

func TestASendResumesAfterAReadError(t *testing.T) {
	s := newScene(t)
	const size = 40 << 20
	drive := mountDrive(t)
	ct.Check(t, sample.File(filepath.Join(drive.backing, "master"), size, 1))
	path := filepath.Join(drive.dir, "master")
	want := ct.Must(sample.Describe(path))(t)
	drive.badFrom.Store(size / 2)
	drive.failing.Lock() // until the offer is on record, which the reads do not wait for
	fail := sync.OnceFunc(drive.failing.Unlock)
	defer fail()
	running := s.alice.Start(t.Context(), "--timeout", stepTimeout.String(), "send", path, "--to", "bob", "--keep", "1h")
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the deliveries", len(ct.Must(s.alice.Sent(t.Context()))(t)), 1) })
	fail()
	ct.Fails(t, running.Wait(), 5, path, "input/output error")
	begun := ct.Must(s.alice.Sent(t.Context()))(t)
	ct.Check(t, ct.Want("the state", begun[0].State, "uploading"))

	drive.badFrom.Store(0)
	sent := s.send(path)
	ct.Check(t, ct.Want("the delivery", sent.Delivery, begun[0].Delivery))
	ct.Receive(t, s.bob, sent.Delivery, want)
}
