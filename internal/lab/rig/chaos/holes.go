package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

// HolesScene needs a network of its own, in which half of the relays are outbound-only.
const HolesScene = "holes"

// holesFail strikes four downloads while they fetch over punched connections, and revokes one of them.
// The schedule's packages are too small for that: a download tries one punch for each 4 MiB.
func (s *stage) holesFail(ctx context.Context) {
	const recipients = 4
	// The open ports together give a third of what the recipients would take. A queue would delay the introductions too.
	const throttle = "ip length > 8000 limit rate over 3 mbytes/second drop"
	s.order.Bytes, s.order.Restricted = 36e6, false
	for i := range recipients {
		s.order.To[recipient+i] = load.Ways[i%len(load.Ways)]
	}
	if s.shaper == nil || !s.write() {
		return
	}
	overdue := time.AfterFunc(2*s.Timeout, s.calm)
	id := s.HandOff(ctx)
	if overdue.Stop(); id == "" {
		return
	}
	homes := slices.DeleteFunc(slices.Clone(s.relays), func(m *machine) bool { return !m.outboundOnly })
	open := slices.DeleteFunc(slices.Clone(s.relays), func(m *machine) bool { return m.outboundOnly })
	defer s.onLinesToUsers(ctx, "slow link", open, throttle)()
	if s.StartReceives(ctx); !s.holesCarry(ctx, s.Timeout) {
		s.check(errors.New("the recipients fetch nothing over punched connections"))
		return
	}
	oneOf := func(relays []*machine) []*machine { return relays[s.random.IntN(len(relays)):][:1] }
	cut := func(action string) func() { return s.onLinesToUsers(ctx, "holes close", oneOf(homes), action) }
	blows := []func() (restore func()){
		func() func() { return s.kill(oneOf(homes)) },
		func() func() { return s.kill(oneOf(open)) },
		func() func() { return s.pause(oneOf(homes)) },
		func() func() { return cut("drop") },
		func() func() { return cut("reject with tcp reset") },
		func() func() { s.Revoke(ctx, recipient+s.random.IntN(recipients)); return func() {} },
	}
	for _, i := range s.random.Perm(len(blows)) {
		start, restore := time.Now(), blows[i]()
		sleep(ctx, between(s.random, moment/6, moment/2))
		if restore(); s.holesCarry(ctx, moment) {
			s.history.Add(history.Event{Start: start, Fault: &history.Fault{Kind: "any, amid punched traffic"}})
		}
	}
}

// onLinesToUsers subjects the packets between some relays and the users to an action.
func (s *stage) onLinesToUsers(ctx context.Context, kind string, relays []*machine, action string) (restore func()) {
	toUsers := flow{to: []int{clients}}
	for _, m := range relays {
		toUsers.from = append(toUsers.from, m.port)
	}
	noted := s.during(history.Fault{Kind: kind, Detail: action, OnlyUsers: true}, relays, func(*machine) {}, func(*machine) {})
	undo, err := s.shaper.apply(ctx, "input", action, []flow{toUsers, toUsers.back()})
	s.check(err)
	return func() { s.check(undo()); noted() }
}

// holesCarry waits so long at most for punched connections to carry another megabyte.
func (s *stage) holesCarry(ctx context.Context, limit time.Duration) bool {
	carried := func() int64 {
		bytes, err := s.shaper.punchedBytes(ctx)
		s.check(err)
		return bytes
	}
	for start, before := time.Now(), carried(); time.Since(start) < limit && ctx.Err() == nil; sleep(ctx, moment/20) {
		if carried()-before > 1e6 {
			return true
		}
	}
	return false
}
