package buckets

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

func bytesUnder(t testing.TB, folders ...string) (total int64) {
	for _, folder := range folders {
		ct.Check(t, filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				total += ct.Must(entry.Info())(t).Size()
			}
			return err
		}))
	}
	return total
}

func hashesIn(t testing.TB, list string) []string {
	return regexp.MustCompile(`>[0-9a-f]{16,32}<`).FindAllString(string(ct.Must(os.ReadFile(list))(t)), -1)
}

func TestFromOneBucketIntoAnother(t *testing.T) {
	onBoth(t, func(s *scene) {
		want, lists := reel(), s.TempDir()
		s.store(files{".DS_Store": {1}, "proxies/p.mp4": {2}})
		s.from.Put("reel10/other", []byte{3})
		id := s.send(want, "--exclude", "proxies", "--mhl", lists+"/sent.mhl")
		s.atMost("bytes read for the send", s.from.Read.Load(), sizeOf(want)+mib) // the sample that locks a proof is read again
		s.from.Read.Store(0)
		again := ct.Must(s.alice.Send(s.Context(), s.from.At("reel/"), "bob", "--copies", "1", "--exclude", "proxies"))(s)
		ct.Check(s, ct.Want("the rerun's delivery", again.Delivery, id))
		s.atMost("bytes read for a rerun of the send", s.from.Read.Load(), 0)

		got := s.receive(id, "--mhl", lists+"/received.mhl")
		ct.Check(s, ct.Want("the path", got.Path, s.into.At("in/reel")))
		s.wantReceived(id, want)
		s.atMost("bytes on the users' disks", bytesUnder(s, s.alice.Home, s.alice.Dir, s.bob.Home, s.bob.Dir), mib)

		s.into.Read.Store(0)
		s.into.Written.Store(0)
		s.atMost("bytes downloaded by a rerun", s.receive(id).ReceivedBytes, mib/2)
		s.atMost("bytes that a rerun reads or writes", s.into.Read.Load()+s.into.Written.Load(), 0)

		s.run(s.bob, "check", id, s.into.At("in/reel"), "--mhl", lists+"/checked.mhl")
		for _, list := range []string{"/received.mhl", "/checked.mhl"} {
			if sent := hashesIn(s, lists+"/sent.mhl"); len(sent) == 0 || !slices.Equal(sent, hashesIn(s, lists+list)) {
				s.Errorf("%s has other hashes than the sender's list, %v", list, sent)
			}
		}
		ct.Fails(s, s.bob.Run(s.Context(), "check", id, s.into.At("in")), 4, "did you mean "+s.into.At("in/reel"))
	})
}

func TestOneObjectTravelsAsAFile(t *testing.T) {
	onBoth(t, func(s *scene) {
		data := random(1, 100_000)
		s.from.Put("masters/a.mov", data)
		s.from.Put("masters/a.mov.bak", data)
		if shown := s.run(s.alice, "send", s.from.At("masters/a.mov"), "--to", "bob", "--dry-run"); !strings.Contains(shown, "a.mov") || strings.Contains(shown, ".bak") {
			s.Errorf("the dry run shows %s", shown)
		}
		id := ct.Must(s.alice.Send(s.Context(), s.from.At("masters/a.mov"), "bob"))(s).Delivery
		ct.Must(s.bob.Receive(s.Context(), id, s.into.At("")))(s)
		s.wantObjects(s.into, "", files{"a.mov": data})
		s.run(s.bob, "check", id, s.into.At("a.mov"))
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.from.At("master"), "--to", "bob"), 5, "no object is there")
		ct.Fails(s, s.alice.Run(s.Context(), "send", "s3://no-such-bucket/x", "--to", "bob"), 5, "NoSuchBucket")
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.from.At("masters"), s.TempDir(), "--name", "x", "--to", "bob"), 2, "one address")
	})
}

func TestOnlyWhatTheUserGivesUpIsReplaced(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := small()
		id := s.send(want)
		s.into.Put("in/reel/mine", []byte{1})
		ct.Fails(s, s.try(id), 5, "in/reel/mine", "--add-beside")
		s.into.Delete("in/reel/mine")

		// One is right, one differs in a piece that it shares with a missing one, and one is missing.
		edited := slices.Clone(want["2.dpx"])
		edited[len(edited)-1]++
		s.into.Put("in/reel/1.dpx", want["1.dpx"])
		s.into.Put("in/reel/2.dpx", edited)
		refused := s.try(id)
		if ct.Fails(s, refused, 5, "in/reel/2.dpx: has other content"); strings.Contains(refused.Stderr, "1.dpx") {
			s.Errorf("a right object is named: %s", refused.Stderr)
		}
		s.wantObjects(s.into, "in/", files{"reel/1.dpx": want["1.dpx"], "reel/2.dpx": edited})
		s.wantState(id, "failed")

		s.into.Written.Store(0)
		s.receive(id, "--overwrite")
		s.wantReceived(id, want)
		s.atMost("bytes written", s.into.Written.Load(), sizeOf(want)-int64(len(want["1.dpx"]))+1000)

		s.into.Put("in/reel/2.dpx", edited)
		ct.Fails(s, s.bob.Run(s.Context(), "check", id, s.into.At("in/reel")), 4, "in/reel/2.dpx: has other content")
		kept := ct.Must(cluster.Last[outcome](s.bob.JSON(s.Context(), "receive", id, "--out", s.into.At("in"), "--replace", s.into.At("in/reel/2.dpx"))))(s)
		s.wantObjects(s.into, "in/reel/", want)
		s.wantObjects(s.into, kept.oldPrefix(s), files{"reel/2.dpx": edited})
	})
}

func TestPartsAddUpToAReceipt(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		want := small()
		id := s.send(want)
		s.receive(id, "--only", "2.dpx")
		s.wantObjects(s.into, "in/", files{"reel/2.dpx": want["2.dpx"]})
		s.wantState(id, "receiving")
		s.receive(id, "--only", "1.dpx", "--only", "mix")
		s.wantReceived(id, want)
	})
}

func TestWhatABucketCannotHoldLeavesTheLinkUnused(t *testing.T) {
	onBoth(t, func(s *scene) {
		// MinIO keeps a backslash, and SeaweedFS makes a slash of it.
		top, keepsBackslash := s.folderOf(files{"plain": {1}, `a\b`: {2}, "\xff": {3}}), s.server == s3test.MinIO
		ct.Check(s, os.Symlink("plain", top+"/link"))
		sent := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](s.alice.JSON(s.Context(), "send", top, "--to-link", "North Post")))(s)
		link := sent.Links[0].Link
		s.bob.Home = filepath.Join(s.TempDir(), "home")
		ct.Fails(s, s.try(link), 5, "reel/link: is a symbolic link", "not UTF-8", "has not used the link")
		if !keepsBackslash {
			ct.Fails(s, s.try(link, "--only", "a*b"), 5, "the server changes a name with the character", "has not used the link")
		}
		s.wantObjects(s.into, "", nil)
		s.bob.Home = filepath.Join(s.TempDir(), "home")
		if want := (files{"in/reel/plain": {1}}); keepsBackslash {
			want[`in/reel/a\b`] = []byte{2}
			s.receive(link, "--only", "plain", "--only", "a*b")
			s.wantObjects(s.into, "", want)
		} else {
			s.receive(link, "--only", "plain")
			s.wantObjects(s.into, "", want)
		}
	})
}

func TestARevocationCoversAllOfAPrefix(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		s.run(s.alice, "revoke", s.send(small()), "--to", "bob")
		for _, key := range []string{"reel/mix", "reel/1.dpx", ""} {
			ct.Fails(s, s.alice.Run(s.Context(), "send", s.from.At(key), "--to", "bob"), 1, "you have revoked bob")
		}
	})
}

func TestAWatchFillsABucket(t *testing.T) {
	onBoth(t, func(s *scene) {
		want := small()
		id := s.send(want)
		for range 2 {
			s.into.Written.Store(0)
			s.run(s.bob, "watch", "--from", "alice", "--once", "--mhl", "--out", s.into.At("in"))
		}
		s.atMost("bytes written by the second watch", s.into.Written.Load(), 1000)
		for key := range s.into.Objects("in/") {
			if folder, _, _ := strings.Cut(key, "/"); strings.HasSuffix(folder, "_"+id[:12]) {
				s.wantObjects(s.into, "in/"+folder+"/reel/", want)
			} else {
				s.Errorf("the bucket has %s", key)
			}
		}
		ct.Check(s, ct.Want("the objects", len(s.into.Objects("")), len(want)))
		ct.Check(s, ct.Want("the hash lists", len(ct.Must(filepath.Glob(s.bob.Home+"/*/watch/*/*.mhl"))(s)), 1))
		s.wantState(id, "complete")
	})
}

func TestAPackageWithNoBytesArrives(t *testing.T) {
	onBoth(t, func(s *scene) {
		top := s.folderOf(files{"hollow/": nil, "empty": nil})
		for _, name := range []string{"hollow", "empty"} {
			id := ct.Must(s.alice.Send(s.Context(), filepath.Join(top, name), "bob"))(s).Delivery
			s.receive(id)
			s.run(s.bob, "check", id, s.into.At("in/"+name))
			s.wantState(id, "complete")
		}
	})
}
