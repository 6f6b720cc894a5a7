package announce

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// A scene is one holder of one delivery, whose announcements all succeed at once.
type scene struct {
	*Announcer
	id     delivery.ID
	lots   delivery.LotSet
	relays *roster.Roster
	now    time.Time
}

func (s *scene) Roster() *roster.Roster { return s.relays }
func (*scene) Fresh() bool              { return true }

func newScene(lot int) *scene {
	var relays []roster.Relay
	for i := range 20 {
		hash := digest.Sum("relay", digest.Number(i))
		relays = append(relays, roster.Relay{ID: identity.ID(hash), Serial: network.Serial(hash[:]), Boot: roster.Boot(hash[:]), Volunteer: fmt.Sprint(i)})
	}
	s := &scene{id: delivery.ID(digest.Sum("delivery")), lots: delivery.Lots(lot), relays: roster.New(relays), now: time.Now()}
	s.start()
	return s
}

func (s *scene) start() {
	s.Announcer = New(Config{
		Network: &network.Network{Timers: network.DefaultTimers(1)}, Follower: s,
		Placements: func(delivery.ID) custody.Placements { return nil },
	})
}

// run returns the keepers that are told in that time.
func (s *scene) run(span time.Duration) map[identity.ID]bool {
	told := map[identity.ID]bool{}
	for end := s.now.Add(span); s.now.Before(end); s.now = s.now.Add(time.Second) {
		for _, b := range s.plan(s.relays, s.now) {
			relay, _ := s.relays.Get(b.peer.ID)
			told[relay.ID], b.items[0].herald = true, s.isHerald(s.id, s.lots)
			s.finish(b, wire.AnnounceReply{Boot: relay.Boot, Results: []wire.AnnounceResult{{Watch: time.Hour}}}, nil, s.now)
		}
	}
	return told
}

// waiting returns how many keepers are left to learn the record from their fellows, or have just been told because
// their time had come.
func (s *scene) waiting() (keepers int) {
	s.plan(s.relays, s.now)
	for _, t := range s.held[s.id].told {
		if !t.leftUntil.IsZero() {
			keepers++
		}
	}
	return keepers
}

func (s *scene) restart(keepers []roster.Relay) {
	relays := slices.Clone(s.relays.Relays())
	for i := range relays {
		if slices.ContainsFunc(keepers, func(k roster.Relay) bool { return k.ID == relays[i].ID }) {
			relays[i].Boot[0]++
		}
	}
	s.relays = roster.New(relays)
}

func TestTheRollCallIsTheFirstAnnouncement(t *testing.T) {
	s := newScene(9)
	s.Gained(s.id)
	s.Attesting(s.id, delivery.Format2, s.lots)
	if waiting := s.waiting(); waiting != roster.KeeperCount-roster.FirstKeepers {
		t.Errorf("%d keepers are left to their fellows", waiting)
	}
	if told := s.run(time.Hour + time.Minute); len(told) != roster.KeeperCount {
		t.Errorf("%d keepers heard from the holder itself within the hour", len(told))
	}
}

func TestWithNoRollCallAllKeepersAreToldAfterAMinute(t *testing.T) {
	for _, s := range []*scene{newScene(0), newScene(9)} {
		s.Gained(s.id)
		if early, told := s.run(30*time.Second), s.run(45*time.Second); len(early) > 0 || len(told) != roster.KeeperCount {
			t.Errorf("%d keepers were told at once, and %d after a minute", len(early), len(told))
		}
	}
}

func TestTheRollCallEndsTheWaitOfWhatItDoesNotAnnounce(t *testing.T) {
	herald, known := newScene(0), newScene(9)
	known.Changed(known.id)
	known.run(10 * time.Second)
	for _, s := range []*scene{herald, known} {
		s.Gained(s.id)
		s.Attesting(s.id, delivery.Format2, s.lots)
		if told := s.run(10 * time.Second); len(told) != roster.KeeperCount {
			t.Errorf("%d keepers were told", len(told))
		}
		s.Attesting(s.id, delivery.Format2, s.lots)
		if again := s.run(2 * time.Minute); len(again) > 0 {
			t.Errorf("%d keepers were told again", len(again))
		}
	}
}

func TestARestartedKeeperIsLeftToItsFellowsWhileTwoKnow(t *testing.T) {
	s := newScene(9)
	s.Changed(s.id)
	s.run(time.Minute)
	keepers := s.relays.Keepers(s.id)
	s.restart(keepers[leastInformed:])
	if waiting := s.waiting(); waiting != roster.KeeperCount-leastInformed {
		t.Errorf("%d keepers are left to their fellows", waiting)
	}
	s = newScene(9)
	s.Changed(s.id)
	s.run(time.Minute)
	s.restart(keepers[1:])
	if told := s.run(5 * time.Second); len(told) != roster.KeeperCount-1 {
		t.Errorf("%d keepers were told when one knew", len(told))
	}
}

func TestAResumedHolderTellsOnlyNews(t *testing.T) {
	s := newScene(0)
	s.Changed(s.id)
	s.run(time.Minute)
	told := s.Informed(s.id)
	s.start()
	s.Resume(s.id, s.lots, told)
	if again := s.run(10 * time.Minute); len(again) > 0 {
		t.Errorf("%d keepers were told again", len(again))
	}
	if s.Changed(s.id); len(s.Informed(s.id).Keepers) > 0 {
		t.Error("keepers count as informed of a change that is not sent yet")
	}
}

// The reply is about another delivery, and comes before the roster shows the keeper's restart.
func TestAKeepersReplyShowsThatItHasForgottenWhatWasResumed(t *testing.T) {
	s := newScene(0)
	s.Changed(s.id)
	s.run(time.Minute)
	told := s.Informed(s.id)
	s.start()
	s.Resume(s.id, s.lots, told)
	s.run(time.Second)
	first := s.relays.Keepers(s.id)[0]
	s.restart([]roster.Relay{first})
	restarted, _ := s.relays.Get(first.ID)
	other := batch{keeper: s.keepers[first.ID], items: []item{{holding: &holding{}, telling: &telling{}}}}
	s.inFlight++
	s.finish(other, wire.AnnounceReply{Boot: restarted.Boot, Results: make([]wire.AnnounceResult, 1)}, nil, s.now)
	if !s.run(5 * time.Second)[first.ID] {
		t.Error("the restarted keeper was not told")
	}
}
