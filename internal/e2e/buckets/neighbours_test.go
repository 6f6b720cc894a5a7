package buckets

import (
	"net/http"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
	"baton/internal/lab/rig/client"
)

// SeaweedFS reads a backslash as a slash, and follows the dots.
func TestNoNameReachesAnObjectOutsideThePackage(t *testing.T) {
	on(t, s3test.SeaweedFS, func(s *scene) {
		s.into.Put("in/mine", []byte("my only copy"))
		id := ct.Must(s.alice.Send(s.Context(), s.folderOf(files{`..\..\mine`: {1}}), "bob", "--copies", "1"))(s).Delivery
		ct.Fails(s, s.try(id), 5, "can't hold the package")
		s.wantObjects(s.into, "", files{"in/mine": []byte("my only copy")})
	})
}

// SeaweedFS drops an object once a key lies below it, and MinIO hides that key.
func TestNothingIsWrittenBelowAnObject(t *testing.T) {
	onBoth(t, func(s *scene) {
		id, mine := s.send(small()), files{"in/master.mov": []byte("my only copy"), "in/empty": nil}
		for key, data := range mine {
			s.into.Put(key, data)
		}
		for _, out := range []string{"in/master.mov", "in/master.mov/deeper/", "in/empty"} {
			ct.Fails(s, s.bob.Run(s.Context(), "receive", id, "--out", s.into.At(out), "--overwrite"), 5, "is an object")
			ct.Fails(s, s.bob.Run(s.Context(), "watch", "--from", "alice", "--once", "--out", s.into.At(out)), 5, "is an object")
		}
		s.wantObjects(s.into, "", mine)
		s.into.Put("in/folder/", nil)
		ct.Must(s.bob.Receive(s.Context(), id, s.into.At("in/folder")))(s)
	})
}

func TestThePageNeverSendsAnObjectForAPrefix(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		type form = map[string]any
		pages := &client.Pages{Dir: s.TempDir()}
		defer pages.Close()
		s.from.Put("reel", []byte("not meant"))
		asked := form{"places": []form{{"text": s.from.At("reel/")}}, "to": form{"people": []string{"bob"}}, "copies": 1, "keep": 3600}
		if sent, err := cluster.Last[cluster.Transfer](pages.Transfer(s.alice, "send", asked)(s.Context())); err == nil || !strings.Contains(err.Error(), "no object is there") {
			s.Fatalf("the page has sent %q: %v", sent.Delivery, err)
		}
	})
}

func TestKeysThatReachOnlyThePrefixAreEnough(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if strings.HasPrefix(r.URL.Path, "/"+s.into.Name+"/in/") || strings.HasPrefix(r.URL.Query().Get("prefix"), "in/") {
				server.ServeHTTP(w, r)
			} else {
				refuse(w, r, http.StatusForbidden, "AccessDenied")
			}
		})
		id := s.send(small())
		s.receive(id)
		s.wantReceived(id, small())
	})
}
