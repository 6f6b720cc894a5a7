package buckets

import (
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farline"
	"baton/internal/lab/kit/s3test"
)

// Both ends are behind a proxy that allows only the gateway. The delivery is restricted and for a team, one of whom
// is revoked, and two of its three relays fail.
func TestBucketsBehindAProxyWhileRelaysFail(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 9, Gateways: []string{":0"}, Users: []string{"alice", "bob", "carol"}})
	s := &scene{T: t, server: s3test.MinIO, Cluster: c, from: s3test.MinIO.NewBucket(t), into: s3test.MinIO.NewBucket(t)}
	proxy := farline.Open(farline.Shape{}, func(addr string) bool { return addr == c.Gateways()[0].Addr })
	t.Cleanup(proxy.Close)
	inOffice := func(name string, b *s3test.Bucket) *cluster.User {
		user := s.with(name, b)
		user.Env = slices.Concat(user.Env, proxy.Env(), []string{"NO_PROXY=" + strings.TrimPrefix(b.URL, "http://")})
		return user
	}
	s.alice, s.bob = inOffice("alice", s.from), inOffice("bob", s.into)
	want := small()
	s.store(want)
	id := ct.Must(cluster.Last[cluster.Transfer](s.alice.JSON(t.Context(), "send", s.from.At("reel"), "--to-any", "Post=bob,carol", "--regions", "americas")))(t).Delivery

	s.run(s.alice, "revoke", id, "--to", "carol")
	ct.Fails(t, inOffice("carol", s.into).Run(t.Context(), "receive", id, "--out", s.into.At("hers")), 3)
	s.wantObjects(s.into, "hers/", files{})

	ct.Check(t, c.Relays()[0].Kill())
	ct.Check(t, c.Relays()[3].Pause())
	s.receive(id)
	s.wantObjects(s.into, "in/reel/", want)
	ct.Check(t, ct.Want("the delivery's state", ct.Must(s.alice.Status(t.Context(), id))(t).State, "delivered"))
	if least := 2 * sizeOf(want); proxy.Bytes.Load() < least {
		t.Errorf("%d bytes passed the proxy, so some went round it", proxy.Bytes.Load())
	}
}
