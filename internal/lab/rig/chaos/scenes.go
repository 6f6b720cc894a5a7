package chaos

import (
	"context"
	"time"

	"baton/internal/lab/rig/history"
)

// A scene brings one fault at the moment at which a wrong answer is likeliest. Random faults
// rarely meet such a moment, and leave too much in doubt to call a gloomy verdict wrong.
// It undoes what it has done. The package is then received, as any other.
type scene struct {
	name string
	// parity is that of the seeds that play it, or always.
	parity int
	play   func(*stage, context.Context)
}

const always = -1

var scenes = []scene{
	{"wrong-signer", always, (*stage).wrongSigner},
	{"cut-off", 0, (*stage).askerCutOff},
	{"resume", 0, (*stage).resumeAfterLoss},
	{"leave", 0, (*stage).leaveAtHandoff},
	{"repeat", 1, (*stage).repeatAfterLoss},
	{"widen", 1, (*stage).widenDuringUpload},
	{"outage", 1, (*stage).outageIsTold},
	{"loss", 1, (*stage).lossIsTold},
	{HolesScene, always, (*stage).holesFail},
}

// The users' parts, by their indexes. The first user sends.
const recipient, bystander, watcher = 1, 2, 3

// moment is how long a send gets to say what it should not.
const moment = 3 * time.Second

// SceneNames returns those of all scenes.
func SceneNames() (names []string) {
	for _, s := range scenes {
		names = append(names, s.name)
	}
	return names
}

// ScenesOf returns the scenes that a seed plays.
func ScenesOf(seed uint64) (names []string) {
	for _, s := range scenes {
		if s.parity == always || uint64(s.parity) == seed%2 {
			names = append(names, s.name)
		}
	}
	return names
}

// wrongSigner revokes a person or a link that has signed, while another house has yet to. The send is then repeated.
func (s *stage) wrongSigner(ctx context.Context) {
	s.calm()
	if s.order.Houses = s.random.IntN(2) == 0; s.order.Houses {
		s.order.Way = history.ByCommand
	} else {
		s.order.To[bystander], s.order.To[watcher] = history.ByCommand, history.ByWatch
	}
	if s.handOff(ctx) == "" {
		return
	}
	if s.order.Houses {
		s.UseLink(ctx)
		s.RevokeLink(ctx)
	} else {
		s.Receive(ctx, recipient)
		s.Revoke(ctx, recipient)
	}
	s.Repeat(ctx)
	<-s.Sent()
	s.Follow(ctx)
	s.AskAll(ctx)
}

// askerCutOff has the users reach the record nodes and no relay. They ask, send again and receive.
func (s *stage) askerCutOff(ctx context.Context) {
	if s.handOff(ctx) == "" || s.shaper == nil {
		return
	}
	s.AskAll(ctx)
	out := flow{from: []int{clients}}
	for _, m := range s.relays {
		out.to = append(out.to, m.port)
	}
	action := []string{"drop", "reject with tcp reset"}[s.random.IntN(2)]
	noted := s.during(history.Fault{Kind: "users cut off from all relays", Detail: action, OnlyUsers: true}, s.relays, func(*machine) {}, func(*machine) {})
	reconnect, err := s.shaper.apply(ctx, "input", action, []flow{out})
	s.check(err)
	s.Follow(ctx)
	s.Repeat(ctx)
	s.AskAll(ctx)
	s.sentWithin(ctx, moment)
	s.check(reconnect())
	noted()
}

// resumeAfterLoss has holders lose their disks while the certificate waits for the record nodes.
// Once that is on record the send is stopped and resumed, with too few relays up for it to end.
func (s *stage) resumeAfterLoss(ctx context.Context) {
	id := s.upload(ctx)
	if id == "" {
		return
	}
	sleep(ctx, moment/2)
	resume := s.pause(s.beyondSpare())
	s.awaitSigned(ctx, id)
	defer s.wipe(ctx, s.holders()[:1+s.random.IntN(copies-1)], "")()
	sleep(ctx, moment/3)
	resume()
	for start := time.Now(); !s.Certified(ctx) && time.Since(start) < moment; {
		sleep(ctx, moment/10)
	}
	if !s.sentWithin(ctx, moment/3) {
		s.Stop()
		s.Send(ctx)
		s.sentWithin(ctx, moment)
	}
}

// leaveAtHandoff has a relay begin to leave while the certificate waits so long that the receipts
// grow old. The others are enough, so the send must end while that relay is still leaving.
func (s *stage) leaveAtHandoff(ctx context.Context) {
	const outlastsReceipts = 12 * time.Second
	s.order.Restricted = false
	id := s.upload(ctx)
	if id == "" {
		return
	}
	sleep(ctx, moment/2)
	restart := s.kill(s.beyondSpare())
	s.awaitSigned(ctx, id)
	how := draining
	if s.random.IntN(2) == 0 {
		how = byTerms[s.random.IntN(len(byTerms))]
	}
	defer s.relays[s.random.IntN(len(s.relays))].leave(ctx, how)()
	sleep(ctx, outlastsReceipts)
	restart()
	s.calm()
	<-s.Sent()
}

// repeatAfterLoss sends again what was safe, and has since lost one holder or two.
func (s *stage) repeatAfterLoss(ctx context.Context) {
	if s.handOff(ctx) == "" {
		return
	}
	defer s.wipe(ctx, s.holders()[:1+s.random.IntN(copies-1)], "")()
	s.Repeat(ctx)
	s.AskAll(ctx)
	s.sentWithin(ctx, moment)
}

// widenDuringUpload leaves a restricted send too few relays, and then allows it another.
func (s *stage) widenDuringUpload(ctx context.Context) {
	if s.upload(ctx) == "" {
		return
	}
	defer s.kill(s.holders()[:1])()
	sleep(ctx, between(s.random, 0, 2*moment))
	s.calm()
	s.Widen(ctx)
	<-s.Sent()
}

// outageIsTold wants a hook to hear that a delivery is endangered, and then that it is safe again.
func (s *stage) outageIsTold(ctx context.Context) {
	if s.handOff(ctx) == "" {
		return
	}
	s.Follow(ctx)
	restart := s.kill(s.holders()[:copies-1])
	s.AwaitEvent(ctx, "endangered")
	s.AskAll(ctx)
	restart()
	s.AwaitEvent(ctx, "safe")
}

// lossIsTold has every holder return with an empty disk, which is past the promises. The sender must learn of it.
func (s *stage) lossIsTold(ctx context.Context) {
	id := s.handOff(ctx)
	if id == "" {
		return
	}
	s.wipe(ctx, s.holders(), id)()
	s.calm()
	s.AwaitVerdict(ctx, history.Custody, "lost")
	s.AskAll(ctx)
	s.AwaitVerdict(ctx, history.Status, "lost")
}
