package buckets

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

// killAt runs one of bob's commands, and kills it at the first request that fits. The server never gets those.
func (s *scene) killAt(fits func(*http.Request) bool, args ...string) {
	reached := make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if !fits(r) {
			server.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		reach()
		<-r.Context().Done()
	})
	running := s.bob.Start(s.Context(), args...)
	ct.Eventually(s, 5*time.Minute, func() error {
		select {
		case <-reached:
			return nil
		default:
			return fmt.Errorf("no such request has come: %s", running.Stderr())
		}
	})
	running.Kill()
	s.into.AwaitQuiet()
	s.into.Intercept(nil)
}

func TestARerunClearsAwayAKilledProbe(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := files{"master.mov": random(3, 17*mib)}
		id := s.send(want)
		abort := func(r *http.Request) bool { return r.Method == http.MethodDelete && r.URL.Query().Has("uploadId") }
		s.killAt(abort, "receive", id, "--out", s.into.At("in"))
		if len(s.into.Objects("in/")) == 0 || s.into.BilledParts() == 0 {
			s.Fatal("the probe has left no object, or no part")
		}
		s.receive(id)
		s.wantReceived(id, want)
	})
}

func TestAWatchAbortsTheUploadsOfARevokedRecipient(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		id := s.send(reel(), "--to", "carol")
		watch := []string{"watch", "--from", "alice", "--once", "--out", s.into.At("in")}
		s.killAt(func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploadId") }, watch...)
		ct.Check(s, ct.Want("the parts on the server", s.into.BilledParts(), 3))
		s.run(s.alice, "revoke", id, "--to", "bob")
		if told := s.run(s.bob, append(watch, "--json")...); !strings.Contains(told, `"event":"ended"`) || strings.Contains(told, `"path"`) {
			s.Fatalf("want an end with no path, since only a part is there: %s", told)
		}
		ct.Check(s, ct.Want("the parts after the revocation", s.into.BilledParts(), 0))
		s.run(s.alice, "add", id, "--to", "bob")
		s.run(s.bob, watch...)
		s.wantState(id, "complete")
	})
}

// No relay has the bytes that move, so they come from the old files.
func TestAnUpdateTurnsFilesIntoFoldersAndBack(t *testing.T) {
	onBoth(t, func(s *scene) {
		a, b := random(1, 3*mib), random(2, 3*mib)
		first := files{"mix": a, "shots/deep/1.dpx": b, "hollow/": nil, "kept": {1}}
		second := files{"mix/stereo.wav": a, "shots": b, "hollow": {2}, "kept": {1}}
		top := s.folderOf(first)
		earlier := ct.Must(s.alice.Send(s.Context(), top, "bob"))(s).Delivery
		s.receive(earlier)
		ct.Check(s, errors.Join(os.RemoveAll(top), os.Rename(s.folderOf(second), top)))
		id := ct.Must(s.alice.Send(s.Context(), top, "bob", "--replaces", earlier, "--changes-only"))(s).Delivery

		s.into.Put("in/reel/shots/mine", []byte{3})
		ct.Fails(s, s.try(id, "--overwrite"), 5, "is a folder where the package has a file", "nothing was changed")
		s.into.Delete("in/reel/shots/mine")
		s.killAt(func(r *http.Request) bool {
			return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/in/reel/")
		},
			"receive", id, "--out", s.into.At("in"), "--overwrite")
		got := s.update(id)
		s.wantObjects(s.into, "in/reel/", second)
		s.wantObjects(s.into, got.oldPrefix(s)+"reel/", files{"mix": a, "shots/deep/1.dpx": b})
		s.wantState(id, "complete")
	})
}

func TestAnUpdateEmptiesFolders(t *testing.T) {
	onBoth(t, func(s *scene) {
		first := files{"kept": {1}, "flat/a": {2}, "deep/er/b": {3}, "shared/c": {4}}
		top := s.folderOf(first)
		earlier := ct.Must(s.alice.Send(s.Context(), top, "bob"))(s).Delivery
		s.receive(earlier)
		s.into.Put("in/reel/shared/mine", []byte{5})
		ct.Check(s, errors.Join(os.RemoveAll(top), os.Rename(s.folderOf(files{"kept": {1}, "flat/": nil, "deep/": nil, "shared/": nil}), top)))
		id := ct.Must(s.alice.Send(s.Context(), top, "bob", "--replaces", earlier, "--again"))(s).Delivery

		got := s.update(id)
		s.wantState(id, "complete")
		want := files{"kept": {1}, "flat/": nil, "deep/": nil, "shared/mine": {5}}
		if _, marked := s.into.Objects("in/reel/")["shared/"]; marked { // as servers differ
			want["shared/"] = nil
		}
		s.wantObjects(s.into, "in/reel/", want)
		delete(first, "kept")
		s.wantObjects(s.into, got.oldPrefix(s)+"reel/", first)
	})
}
