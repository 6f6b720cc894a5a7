package studio

import (
	"errors"
	"os"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// hook returns a script that fails on one kind of event until it is repaired, and
// the events that it has taken.
func (s scene) hook(failsOn string) (script string, fix func(), taken func() string) {
	script = s.file("hook.sh", "#!/bin/sh\n"+`[ "$BATON_EVENT" != "`+failsOn+`" ] || [ -e "$0.mended" ] || exit 1
echo "$BATON_EVENT" >> "$0.log"`)
	fix = func() { ct.Check(s.t, os.WriteFile(script+".mended", nil, 0o600)) }
	return script, fix, func() string {
		log, _ := os.ReadFile(script + ".log")
		return strings.Join(strings.Fields(string(log)), " ")
	}
}

func TestAFailedIngestIsRepeatedByTheNextWatch(t *testing.T) {
	s := newScene(t)
	s.send(s.file("reel", "take one"))
	script, fix, taken := s.hook("received")
	args := line("watch", "--from", "alice", "--out", t.TempDir(), "--once", "--exec", script)
	for range 2 {
		ct.Fails(t, s.try(s.bob, args...), 1, "not every event was taken")
	}
	fix()
	for range 2 {
		s.run(s.bob, args)
		ct.Check(t, ct.Want("the events", taken(), "arrived received"))
	}
}

func TestAFailedHookFailsTheWaitForReceipts(t *testing.T) {
	s := newScene(t)
	sent := s.send(s.file("reel", "take one"))
	s.run(s.bob, line("receive", sent.Delivery, "--out", t.TempDir()))
	script, fix, taken := s.hook("signed")
	args := line("status", sent.Delivery, "--wait", "--exec", script)
	ct.Fails(t, s.try(s.alice, args...), 1, "not every event was taken")
	fix()
	s.run(s.alice, args)
	ct.Check(t, ct.Want("the events", taken(), "handed_off collected delivered signed delivered"))
}

func TestAHookIsToldOfADeliveryInDanger(t *testing.T) {
	s := newScene(t)
	sent := s.send(s.file("reel", "take one"))
	script, _, taken := s.hook("")
	waiting := s.alice.Start(t.Context(), "status", sent.Delivery, "--wait", "--exec", script)
	defer waiting.Kill()
	await := func(events string) {
		t.Helper()
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("the events", taken(), events) })
	}
	await("handed_off")
	relays := s.Relays()
	ct.Check(t, errors.Join(relays[0].Kill(), relays[1].Kill()))
	await("handed_off endangered")
	ct.Check(t, relays[2].Kill())
	await("handed_off endangered lost")
}
