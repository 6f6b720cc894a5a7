// Package buckets tests sending from and receiving into two real S3 servers, on real processes.
package buckets

import (
	"bytes"
	"context"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

const mib = 1 << 20

func TestMain(m *testing.M) {
	if os.Getenv(copyVariable) != "" {
		if err := copyPackage(context.Background(), os.Args[1], os.Args[2]); err != nil {
			log.Fatal(err)
		}
		return
	}
	defer s3test.StopAll()
	ct.Main(m)
}

// A scene is a network on which alice has one bucket, and bob another.
type scene struct {
	*testing.T
	*cluster.Cluster
	server     *s3test.Server
	alice, bob *cluster.User
	from, into *s3test.Bucket
}

func on(t *testing.T, server *s3test.Server, test func(*scene)) {
	t.Parallel()
	s := &scene{T: t, server: server, Cluster: ct.Start(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}})}
	s.from, s.into = server.NewBucket(t), server.NewBucket(t)
	s.alice, s.bob = s.with("alice", s.from), s.with("bob", s.into)
	test(s)
}

func onBoth(t *testing.T, test func(*scene)) {
	t.Parallel()
	for _, server := range s3test.Servers {
		t.Run(server.Name, func(t *testing.T) { on(t, server, test) })
	}
}

func (s *scene) with(name string, b *s3test.Bucket) *cluster.User {
	user := *s.User(name)
	user.Env, user.Dir = append(slices.Clone(user.Env), s3test.Env(b.URL)...), s.TempDir()
	return &user
}

// files are contents by their paths. A folder's path ends in a slash.
type files = map[string][]byte

func random(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// reel has an object of three parts, and small ones that share pieces with it and with each other.
func reel() files {
	return files{
		"a.txt": []byte("first"), "a/b+c %41.dpx": random(1, 700_000), "a/é.dpx": random(2, 1_500_000), "empty": nil, "hollow/": nil,
		"master.mov": random(3, 33*mib+5), "z.wav": random(4, 70_000),
	}
}

func small() files {
	return files{"1.dpx": random(1, 1_200_000), "2.dpx": random(2, 1_200_000), "mix/3.wav": random(3, 9000)}
}

func (s *scene) store(all files) {
	for path, data := range all {
		s.from.Put("reel/"+path, data)
	}
}

func (s *scene) folderOf(all files) string {
	top := filepath.Join(s.TempDir(), "reel")
	for path, data := range all {
		ct.Check(s, os.MkdirAll(filepath.Dir(top+"/"+path), 0o777))
		if !strings.HasSuffix(path, "/") {
			ct.Check(s, os.WriteFile(top+"/"+path, data, 0o666))
		}
	}
	return top
}

// send sends all from alice's bucket to bob.
func (s *scene) send(all files, flags ...string) string {
	s.Helper()
	s.store(all)
	return ct.Must(s.alice.Send(s.Context(), s.from.At("reel"), "bob", append(flags, "--copies", "1")...))(s).Delivery
}

func (s *scene) receive(id string, flags ...string) cluster.Transfer {
	s.Helper()
	return ct.Must(s.bob.Receive(s.Context(), id, s.into.At("in"), flags...))(s)
}

func (s *scene) try(id string, flags ...string) cluster.Result {
	defer s.into.AwaitQuiet()
	return s.bob.Run(s.Context(), append([]string{"receive", id, "--out", s.into.At("in")}, flags...)...)
}

func (s *scene) run(user *cluster.User, args ...string) string {
	s.Helper()
	result := user.Run(s.Context(), args...)
	ct.Check(s, result.Err())
	return result.Stdout
}

func (s *scene) wantObjects(b *s3test.Bucket, prefix string, want files) {
	s.Helper()
	got := b.Objects(prefix)
	for path := range want {
		if _, has := got[path]; !has || !bytes.Equal(got[path], want[path]) {
			s.Fatalf("%s%s is missing, or has other bytes", prefix, path)
		}
	}
	if len(got) != len(want) {
		s.Fatalf("%s holds %q", prefix, slices.Sorted(maps.Keys(got)))
	}
}

func (s *scene) wantState(id, want string) {
	s.Helper()
	ct.Check(s, ct.Want("bob's state", ct.Must(s.alice.Status(s.Context(), id))(s).Of(s.User("bob")), want))
}

// wantReceived also sees that nothing else is left under bob's prefix, or billed.
func (s *scene) wantReceived(id string, want files) {
	s.Helper()
	named := files{}
	for path, data := range want {
		named["reel/"+path] = data
	}
	s.wantObjects(s.into, "in/", named)
	ct.Check(s, ct.Want("the parts of unfinished uploads", s.into.BilledParts(), 0))
	s.wantState(id, "complete")
}

func (s *scene) atMost(what string, got, most int64) {
	s.Helper()
	if got > most {
		s.Fatalf("%s: %d, want at most %d", what, got, most)
	}
}

func sizeOf(all files) (total int64) {
	for _, data := range all {
		total += int64(len(data))
	}
	return total
}
