package buckets

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

type outcome struct {
	OldFiles      string `json:"old_files"`
	ReceivedBytes int64  `json:"received_bytes"`
	Changes       struct{ Added, Changed, Removed []string }
}

func (o outcome) oldPrefix(s *scene) string {
	return strings.TrimPrefix(o.OldFiles, s.into.At("")) + "/"
}

// frames have some contents, each known by a number, under the names 0.dpx and up.
func frames(contents ...byte) files {
	all := files{}
	for i, seed := range contents {
		all[fmt.Sprintf("%d.dpx", i)] = random(seed, 3*mib+77)
	}
	return all
}

// correct makes alice's prefix hold next, and sends that as the version after id.
func (s *scene) correct(id string, next files, flags ...string) string {
	s.Helper()
	for path := range s.from.Objects("reel/") {
		if _, stays := next[path]; !stays {
			s.from.Delete("reel/" + path)
		}
	}
	s.store(next)
	sent := ct.Must(cluster.Last[cluster.Transfer](s.alice.JSON(s.Context(), append([]string{"send", s.from.At("reel"), "--replaces", id}, flags...)...)))(s)
	s.atMost("bytes uploaded for the correction", sent.SentBytes, sizeOf(next)*3/4)
	return sent.Delivery
}

func (s *scene) update(id string) outcome {
	s.Helper()
	return ct.Must(cluster.Last[outcome](s.bob.JSON(s.Context(), "receive", id, "--out", s.into.At("in"), "--overwrite")))(s)
}

func TestAnUpdateWritesWhatChangedAndKeepsWhatWasCut(t *testing.T) {
	onBoth(t, func(s *scene) {
		first, second := frames(1, 2, 3, 4, 5, 6), frames(1, 9, 3, 4, 5)
		first["cut/"], second["notes.txt"] = nil, []byte("regraded")
		earlier := s.send(first, "--to", "carol")
		s.receive(earlier)
		s.into.Put("in/reel/mine", []byte{1})
		id := s.correct(earlier, second)
		ct.Fails(s, s.try(id), 5, "in the way", "--overwrite")

		s.into.Put("in/reel/3.dpx", []byte("my own grade"))
		ct.Fails(s, s.try(id, "--overwrite"), 5, "in/reel/3.dpx", "can't be shown to be another version's")
		s.into.Put("in/reel/3.dpx", first["3.dpx"])

		s.into.Written.Store(0)
		got := s.update(id)
		s.atMost("bytes written", s.into.Written.Load(), int64(len(second["1.dpx"]))+1000)
		ct.Check(s, ct.Want("the changes", fmt.Sprint(got.Changes), "{[notes.txt] [1.dpx] [5.dpx]}"))
		s.wantObjects(s.into, got.oldPrefix(s), files{"reel/5.dpx": first["5.dpx"]})
		withMine := maps.Clone(second)
		withMine["mine"] = []byte{1}
		s.wantObjects(s.into, "in/reel/", withMine)
		s.wantState(id, "complete")

		// With no earlier copy, the shared bytes come from the relays.
		ct.Must(s.with("carol", s.into).Receive(s.Context(), id, s.into.At("carol")))(s)
		s.wantObjects(s.into, "carol/reel/", second)
	})
}

// Each object's new bytes are the old ones of the object before it, and no relay has them.
func TestRenumberedFramesOutlastAStoppedUpdateOfChangesOnly(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		first, second := frames(1, 2, 3, 4, 5), frames(9, 1, 2, 3, 4, 5)
		earlier := s.send(first)
		s.receive(earlier)
		id := s.correct(earlier, second, "--changes-only")
		var puts atomic.Int32
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/in/reel/") && puts.Add(1) > 1 {
				refuse(w, r, http.StatusForbidden, "AccessDenied")
			} else {
				server.ServeHTTP(w, r)
			}
		})
		ct.Fails(s, s.try(id, "--overwrite"), 5, "AccessDenied")
		s.into.Intercept(nil)
		s.into.Put("in/reel/2.dpx", second["2.dpx"]) // whichever that run has written, the bytes of 3.dpx are gone from there
		got := s.update(id)
		s.wantObjects(s.into, "in/reel/", second)
		s.wantObjects(s.into, got.oldPrefix(s)+"reel/", first)
		s.wantState(id, "complete")
	})
}

func TestAnUpdateAbortsTheUploadsOfAStoppedEarlierVersion(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		want := reel()
		earlier := s.send(want)
		s.killAfterOnePart(earlier)
		want["notes.txt"] = []byte("regraded")
		id := s.correct(earlier, want)
		s.update(id)
		s.wantReceived(id, want)
	})
}

// The first round needs the lender's last bytes, and the second its first.
func TestAVersionThatIsLargerThanTheHorizonArrivesWithoutOneRelay(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		data := random(1, 140*mib)
		top := s.folderOf(files{"master.mov": data})
		earlier := ct.Must(s.alice.Send(s.Context(), top, "bob", "--copies", "2"))(s).Delivery
		want := files{"master.mov": slices.Concat(data[100*mib+5:], []byte("a new shot"), data[:100*mib])}
		ct.Check(s, os.WriteFile(top+"/master.mov", want["master.mov"], 0o666))
		sent := ct.Must(s.alice.Send(s.Context(), top, "bob", "--replaces", earlier))(s)
		s.atMost("bytes uploaded for the correction", sent.SentBytes, 40*mib)
		ct.Check(s, s.Relays()[0].Kill())
		s.receive(sent.Delivery)
		s.wantReceived(sent.Delivery, want)
	})
}

// SeaweedFS compares a copy's condition with another ETag than it shows, if the object was made of parts.
func TestAnUpdateKeepsACutObjectOfSeveralParts(t *testing.T) {
	onBoth(t, func(s *scene) {
		first, second := frames(1, 2, 4, 5, 6, 7), frames(1, 2, 4, 5, 6, 7)
		first["master.mov"] = random(3, 17*mib)
		earlier := s.send(first)
		s.receive(earlier)
		got := s.update(s.correct(earlier, second))
		s.wantObjects(s.into, "in/reel/", second)
		s.wantObjects(s.into, got.oldPrefix(s), files{"reel/master.mov": first["master.mov"]})
	})
}

func TestAnObjectThatChangesWhileItIsSetAsideStays(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		id, mine := s.send(small()), []byte("draft 2")
		s.into.Put("in/reel/1.dpx", []byte("draft 1"))
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Header.Get("X-Amz-Copy-Source") != "" {
				s.into.Put("in/reel/1.dpx", mine)
			}
			server.ServeHTTP(w, r)
		})
		ct.Fails(s, s.try(id, "--replace", "1.dpx"), 5, "another program has changed")
		s.wantObjects(s.into, "in/reel/", files{"1.dpx": mine})
	})
}
