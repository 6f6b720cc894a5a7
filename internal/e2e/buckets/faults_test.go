package buckets

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

func refuse(w http.ResponseWriter, r *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// flaky refuses each request once, then lets it take effect and loses or cuts its answer, and then passes it. A join
// is refused inside a 200.
func flaky() s3test.Hook {
	var tries sync.Map
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		_, rangeEnd, _ := strings.Cut(r.Header.Get("Range"), "-")
		count, _ := tries.LoadOrStore(fmt.Sprint(r.Method, r.URL, rangeEnd), new(atomic.Int32))
		switch try := count.(*atomic.Int32).Add(1); {
		case try == 1 && s3test.IsJoin(r):
			refuse(w, r, http.StatusOK, "InternalError")
		case try == 1:
			refuse(w, r, http.StatusServiceUnavailable, "SlowDown")
		case try == 2:
			answer := httptest.NewRecorder()
			if server.ServeHTTP(answer, r); r.Method == http.MethodGet {
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
				_ = http.NewResponseController(w).Flush()
			}
			panic(http.ErrAbortHandler)
		default:
			server.ServeHTTP(w, r)
		}
	}
}

func TestRefusalsAndLostAnswersCostOnlyTime(t *testing.T) {
	onBoth(t, func(s *scene) {
		s.from.Intercept(flaky())
		s.into.Intercept(flaky())
		want := reel()
		id := s.send(want)
		s.receive(id)
		s.wantReceived(id, want)
	})
}

// killAfterOnePart leaves an upload of which the server has the first part and no other, and the home knows it.
func (s *scene) killAfterOnePart(id string) {
	s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if s3test.IsPart(r) && r.URL.Query().Get("partNumber") != "1" {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		} else {
			server.ServeHTTP(w, r)
		}
	})
	receiving := s.bob.Start(s.Context(), "receive", id, "--out", s.into.At("in"))
	ct.Eventually(s, 5*time.Minute, func() error {
		for _, notes := range ct.Must(filepath.Glob(s.bob.Home + "/*/objects/*/objects.1.*"))(s) {
			if bytes.Contains(ct.Must(os.ReadFile(notes))(s), []byte(`"part":{"number":1`)) {
				return nil
			}
		}
		return fmt.Errorf("no part is noted: %s", receiving.Stderr())
	})
	receiving.Kill()
	s.into.AwaitQuiet()
	s.into.Intercept(nil)
	if _, shows := s.into.Objects("in/reel/")["master.mov"]; shows {
		s.Fatal("a half-sent object has its key")
	}
	ct.Check(s, ct.Want("the parts on the server", s.into.BilledParts(), 1))
}

func TestAKilledReceiveGoesOnFromItsParts(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := reel()
		id := s.send(want, "--to", "carol")
		s.killAfterOnePart(id)
		s.into.Written.Store(0)
		s.atMost("bytes downloaded", s.receive(id).ReceivedBytes, 2*(sizeOf(want)-14*mib))
		s.atMost("bytes written", s.into.Written.Load(), sizeOf(want)-16*mib+1000)
		s.wantReceived(id, want)

		// The bytes of the first run count in a proof with files.
		proof := filepath.Join(s.TempDir(), "proof")
		s.run(s.bob, "proof", id, "--with-files", "--out", proof)
		s.run(s.bob, "verify", proof, "--network", s.NetworkFile, "--files", s.folderOf(want))
	})
}

func TestAnEndedDeliveryLeavesNoBilledParts(t *testing.T) {
	onBoth(t, func(s *scene) {
		id := s.send(reel())
		s.killAfterOnePart(id)
		s.run(s.alice, "cancel", id)
		ct.Fails(s, s.try(id), 3)
		ct.Check(s, ct.Want("the parts on the server", s.into.BilledParts(), 0))
	})
}

func TestAVanishedUploadBeginsAgain(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := reel()
		id := s.send(want)
		s.killAfterOnePart(id)
		s.into.AbortUploads()
		var once sync.Once
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if s3test.IsJoin(r) {
				once.Do(s.into.AbortUploads)
			}
			server.ServeHTTP(w, r)
		})
		s.receive(id)
		s.wantReceived(id, want)
	})
}

func TestASendNeverMixesTwoVersionsOfAnObject(t *testing.T) {
	t.Parallel()
	// Each case has a bucket of its own, since a hook may still write after its send has ended.
	changeAt := func(due func(r *http.Request, lastIsRead bool) bool) func(*testing.T) {
		return func(t *testing.T) {
			onBoth(t, func(s *scene) {
				s.store(small())
				var lastIsRead atomic.Bool
				var change sync.Once
				s.from.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
					if due(r, lastIsRead.Load()) {
						change.Do(func() { s.from.Put("reel/2.dpx", random(9, 1_200_000)) })
					} else if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/3.wav") {
						lastIsRead.Store(true)
					}
					server.ServeHTTP(w, r)
				})
				ct.Fails(s, s.alice.Run(s.Context(), "send", s.from.At("reel"), "--to", "bob"), 5, "changed")
				for _, offered := range ct.Must(s.bob.Inbox(s.Context()))(s) {
					ct.Check(s, ct.Want("whether it was handed off", offered.State == "in_custody", false))
				}
			})
		}
	}
	t.Run("before it is read", changeAt(func(r *http.Request, _ bool) bool { return strings.HasSuffix(r.URL.Path, "/2.dpx") }))
	t.Run("after it is read", changeAt(func(r *http.Request, lastIsRead bool) bool { return lastIsRead && r.URL.Query().Has("list-type") }))
}

func TestNoReceiptIfAnotherProgramWrites(t *testing.T) {
	onBoth(t, func(s *scene) {
		id, theirs := s.send(small()), random(9, 1_200_000)
		for _, before := range []bool{true, false} {
			s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, "/2.dpx") {
					server.ServeHTTP(w, r)
				} else if answer := httptest.NewRecorder(); before {
					s.into.Put("in/reel/2.dpx", theirs)
					server.ServeHTTP(w, r)
				} else {
					server.ServeHTTP(answer, r)
					s.into.Put("in/reel/2.dpx", theirs)
					maps.Copy(w.Header(), answer.Header())
				}
			})
			ct.Fails(s, s.try(id), 5, "another program", "in/reel/2.dpx")
			s.wantObjects(s.into, "in/reel/2.dpx", files{"": theirs})
			s.wantState(id, "failed")
			s.into.Delete("in/reel/2.dpx")
		}
	})
}

func TestAServerThatIgnoresHeadersAndSpoilsBytesIsFoundOut(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		want := small()
		id := s.send(want)
		var spoils atomic.Int32
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Method == http.MethodPut {
				body, _ := io.ReadAll(r.Body)
				if strings.HasSuffix(r.URL.Path, "/2.dpx") && len(body) > 0 && spoils.Add(-1) >= 0 {
					body[0]++
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				s3test.Drop(r, "Content-Md5", "X-Amz-Checksum-Crc64nvme", "If-Match", "If-None-Match")
			}
			server.ServeHTTP(w, r)
		})
		spoils.Store(1000)
		ct.Fails(s, s.try(id), 5, "no conditional writes", "does not keep what is written")
		s.wantState(id, "failed")
		spoils.Store(1)
		s.receive(id, "--overwrite")
		s.wantReceived(id, want)
	})
}

func TestABodyThatIsSpoiledOnTheWayIsSentAgain(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := reel()
		id := s.send(want)
		var spoiled sync.Map
		s.into.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if _, again := spoiled.LoadOrStore(r.Method+r.URL.String(), true); !again && r.Method == http.MethodPut && r.ContentLength > 1000 {
				body, _ := io.ReadAll(io.MultiReader(r.Body, strings.NewReader("!")))
				r.Body = io.NopCloser(bytes.NewReader(body[1:]))
			}
			server.ServeHTTP(w, r)
		})
		s.receive(id)
		s.wantReceived(id, want)
	})
}

func TestALostDeliveryIsHealedFromItsBucket(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		want := small()
		id := s.send(want)
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Kill())
			for _, lot := range ct.Must(filepath.Glob(relay.Dir + "/store/lots/" + id + "-*.lot"))(s) {
				ct.Check(s, os.Remove(lot))
			}
			s.alice.Run(s.Context(), "relay", "restore", "--dir", relay.Dir) // or it would take its disk for unmounted
			ct.Check(s, relay.Restart(s.Context()))
		}
		s.from.Put("reel/2.dpx", random(9, len(want["2.dpx"])))
		ct.Fails(s, s.alice.Run(s.Context(), "heal", id, s.from.At("reel")), 4, "not the files that were sent")
		s.store(want)
		s.run(s.alice, "heal", id, s.from.At("reel"))
		s.receive(id)
		s.wantReceived(id, want)
	})
}
