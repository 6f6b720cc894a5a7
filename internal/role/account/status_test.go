package account

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

var noon = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

func pastNoon(hours int) time.Time { return noon.Add(time.Duration(hours) * time.Hour) }

// A story is a delivery to bob and to the link North. It is handed off at noon, and kept for an hour.
type story struct {
	*recordtest.Delivery
	bob, link, house *recordtest.Member
	said             []signed.Message
}

func newStory(expires time.Duration) *story {
	w := recordtest.NewWorld(5)
	s := &story{Delivery: w.Offer(w.User("alice", 0), 1000, statement.Offer{Keep: time.Hour, Expires: expires})}
	s.bob, s.link, s.house = w.User("bob", 0), w.User("link", 0), w.User("house", 0)
	fastClock := pastNoon(1000).UnixMilli() // a naming before the handoff restarts nothing, whatever its date
	s.said = []signed.Message{s.NameAs(s.bob, statement.Recipients{Time: fastClock}), s.NameAs(s.link, statement.Recipients{Link: "North"}), s.Seal()}
	s.timestamped(s.Certify(s.RollCall(w.Relays(3))), noon)
	return s
}

func (s *story) timestamped(m signed.Message, at time.Time) {
	s.said = append(s.said, m)
	for node := range s.Nodes {
		s.said = append(s.said, s.Timestamp(node, m, at))
	}
}

func (s *story) revoke(who *recordtest.Member, at time.Time) {
	s.Seq++
	s.said = append(s.said, s.Sign(s.Sender.Key, statement.Revoke{Delivery: s.ID, Seq: s.Seq, Time: at.UnixMilli(), Revoked: []identity.ID{who.ID()}}))
}

func (s *story) use(link *recordtest.Member) {
	s.said = append(s.said, s.Claim(link, s.house, 1, true))
}

func (s *story) status() Status { return Viewer{}.Status(s.Set(s.said...).Record()) }

func wantTime(t *testing.T, what string, got, want time.Time) {
	t.Helper()
	if !got.Equal(want) {
		t.Errorf("%s is %s, want %s", what, got, want)
	}
}

func TestAnEditRestartsTheKeep(t *testing.T) {
	s := newStory(0)
	s.timestamped(s.Complete(s.bob), pastNoon(1))
	s.revoke(s.link, pastNoon(5))
	wantTime(t, "the start after a revocation", s.status().KeepFrom, pastNoon(5))
	wantTime(t, "the end after a revocation", s.status().KeptUntil, pastNoon(6))
	wantTime(t, "the end that downloads rely on", s.Set(s.said...).Record().KeptUntil, pastNoon(2))

	s.revoke(s.bob, pastNoon(7))
	wantTime(t, "the end with everyone revoked", s.status().KeptUntil, time.Time{})
	s.said = append(s.said, s.NameAs(s.bob, statement.Recipients{Time: pastNoon(9).UnixMilli()}))
	wantTime(t, "the end after a naming", s.status().KeptUntil, pastNoon(10))

	s = newStory(330 * time.Minute)
	s.timestamped(s.Complete(s.bob), pastNoon(1))
	s.revoke(s.link, pastNoon(5))
	wantTime(t, "the end with an earlier expiry", s.status().KeptUntil, noon.Add(330*time.Minute))
}

func TestARevokedSignerIsDatedByTheRevocation(t *testing.T) {
	s := newStory(0)
	s.use(s.link)
	s.timestamped(s.Complete(s.house), pastNoon(1))
	s.revoke(s.link, pastNoon(3))
	line := s.status().Recipients[1]
	wantTime(t, "its standing", line.Since(), pastNoon(3))
	wantTime(t, "its receipt", line.Time, pastNoon(1))
	if !line.SignedThoughRevoked() {
		t.Error("its receipt does not show")
	}
}

func TestARevokedLinkDoesNotSignWithItsSuccessor(t *testing.T) {
	s := newStory(0)
	s.use(s.link)
	s.revoke(s.link, pastNoon(1))
	reissued := s.User("reissued", 0)
	s.said = append(s.said, s.NameAs(reissued, statement.Recipients{Link: "North"}))
	s.use(reissued)
	s.timestamped(s.Complete(s.house), pastNoon(2))
	for _, when := range []string{"while the new link is good", "once that is revoked too"} {
		links := s.status().Recipients[1:]
		if got := []record.RecipientState{links[0].State, links[1].State}; !slices.Equal(got, []record.RecipientState{record.Revoked, record.Complete}) {
			t.Errorf("%s, the links are %v", when, got)
		}
		wantTime(t, "the old link's time "+when, links[0].Time, pastNoon(1))
		s.revoke(reissued, pastNoon(3))
	}
}
