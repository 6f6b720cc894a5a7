package dailies

// These tests check that nothing is called sent, or handed off, that a person or a hook could not safely wipe.

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func (s scene) wantStates(want string) {
	s.t.Helper()
	var got []string
	for _, card := range ct.Must(cluster.Lines[struct{ Path, State string }](s.run(s.alice, "autosend", s.dir, "--list", "--json")))(s.t) {
		got = append(got, filepath.Base(card.Path)+" "+card.State)
	}
	ct.Check(s.t, ct.Want("the list", strings.Join(got, ", "), want))
}

// withHook runs once, and returns the cards of whose handoff the hook has heard. A hook that fails gets them again.
func (s scene) withHook(hook func(path string) error, flags ...func(*baton.AutosendOptions)) (heard string, _ error) {
	options := baton.AutosendOptions{Dir: s.dir, Once: true, Send: baton.SendOptions{To: baton.Who{People: []string{"bob"}}, Copies: 1}}
	options.Func = func(_ context.Context, e baton.Event) error {
		if e.Kind != baton.EventHandedOff {
			return nil
		}
		heard = strings.TrimSpace(heard + " " + e.Name)
		return hook(e.Path)
	}
	for _, set := range flags {
		set(&options)
	}
	err := ct.Client(s.t, s.alice).Autosend(s.alice.Context(s.t.Context()), options)
	return heard, err
}

func TestAHookHearsOfAHandoffOnlyWhileItIsTrue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(s scene)
		hears     bool
	}{
		"nothing":                       {func(scene) {}, true},
		"other modes":                   {func(s scene) { ct.Check(s.t, os.Chmod(s.path("A001/a"), 0o600)) }, true},
		"another hook has wiped a part": {func(s scene) { ct.Check(s.t, os.Remove(s.path("A001/a"))) }, true},
		"the next card": {func(s scene) {
			ct.Check(s.t, os.RemoveAll(s.path("A001")))
			s.write(treetest.Files{"A001/a": "tuesday"})
		}, false},
		"an edit that keeps size and time": {func(s scene) { s.edit("A001/a", "ONE") }, false},
		"a cancel": {func(s scene) {
			s.run(s.alice, "cancel", s.newest())
		}, false},
		"a revocation of everyone": {func(s scene) { s.run(s.alice, "revoke", s.newest(), "--to", "bob") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.write(treetest.Files{"A001/a": "one", "A001/b": "second"})
				_, err := s.withHook(func(string) error { return errors.New("it is down") })
				ct.Check(s.t, ct.Want("whether the first run fails", err != nil, true))
				c.meanwhile(s)
				heard, _ := s.withHook(func(string) error { return nil }, func(o *baton.AutosendOptions) { o.When = "DONE" }) // so that no further delivery goes
				ct.Check(s.t, ct.Want("whether the hook hears of it", heard == "A001", c.hears))
			})
		})
	}
}

// edit changes a file's bytes, and keeps its time.
func (s scene) edit(name, content string) {
	then := ct.Must(os.Stat(s.path(name)))(s.t).ModTime()
	s.write(treetest.Files{name: content})
	ct.Check(s.t, os.Chtimes(s.path(name), then, then))
}

func TestASlowWipeByAHookIsNoChange(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one", "A001/b": "second"})
		heard, err := s.withHook(func(path string) error {
			err := os.Remove(filepath.Join(path, "a"))
			time.Sleep(time.Minute)
			return errors.Join(err, os.RemoveAll(path))
		})
		ct.Check(s.t, errors.Join(err, ct.Want("what the hook has heard", heard, "A001")))
	})
}

func TestOnceFailsIfACardComesOrChangesDuringTheRun(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001.copying/a": "one"})
		running := s.alice.Start(s.t.Context(), s.command("--once")...)
		time.Sleep(time.Minute)
		s.rename("A001.copying", "A001")
		s.expect(running.Wait(), 75)
		s.wantStates("A001 waiting")
		s.expect(s.once(), 0, "handed_off A001")
		s.wantStates("A001 sent")
		s.write(treetest.Files{"A001/b": "late"})
		s.wantStates("A001 waiting")
	})
}

func TestACardIsNotSentOnceItsDeliveryIsGone(t *testing.T) {
	t.Parallel()
	for reason, end := range map[string]func(s scene){
		"cancelled": func(s scene) { s.run(s.alice, "cancel", s.newest()) },
		"expired":   func(scene) { time.Sleep(40 * time.Minute) },
		"lost": func(s scene) {
			relay := s.Relays()[0]
			ct.Check(s.t, relay.Kill())
			for _, lot := range ct.Must(filepath.Glob(filepath.Join(relay.Dir, "store", "lots", "*.lot")))(s.t)[1:] { // with none it would not start
				ct.Check(s.t, os.Remove(lot))
			}
			ct.Check(s.t, relay.Restart(s.t.Context()))
			time.Sleep(time.Minute)
		},
	} {
		t.Run(reason, func(t *testing.T) {
			play(t, func(s scene) {
				s.write(treetest.Files{"A001/a": "one"})
				s.expect(s.once("--expires", "30m"), 0, "handed_off A001")
				end(s)
				s.wantStates("A001 waiting")
				s.expect(s.once("--expires", "30m"), 5, "held A001 "+reason)
				s.allow("A001")
				ct.Check(s.t, s.once("--expires", "30m").Err())
				s.wantStates("A001 sent")
				s.wantDelivery(s.bob, event{Delivery: ct.Must(ct.Client(s.t, s.alice).Cards(s.dir))(s.t)[0].Delivery.String()}, treetest.Files{"a": "one"})
			})
		})
	}
}

func TestAnOutageCostsOneWaitHoweverManyCardsAreSent(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "1", "A002/a": "22", "A003/a": "333"})
		ct.Check(s.t, s.once().Err())
		s.alice.Host.CutOff()
		began := time.Now()
		if s.expect(s.once("--timeout", "1m"), 75); time.Since(began) > 90*time.Second {
			s.t.Errorf("it took %s", time.Since(began))
		}
		s.wantStates("A001 sent, A002 sent, A003 sent")
	})
}

func TestAnEditIsNotHiddenByANewPattern(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one", "A001/a.thm": "thumbnail"})
		s.expect(s.once(), 0, "handed_off A001")
		s.edit("A001/a", "ONE")
		s.expect(s.once("--exclude", "*.thm"), 5, "held A001 lost_files")
	})
}

func TestAPatternForAFolderHidesNoCardOfThatName(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"Audio/a.wav": "one"})
		s.expect(s.once("--exclude", "Audio/*"), 2, "failed Audio")
		s.wantStates("Audio waiting")
	})
}

func TestACardWaitsForAClipUnderAnExcludedName(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one"})
		running := s.alice.Start(s.t.Context(), s.command("--exclude", "*.partial")...)
		for n := range 10 {
			s.write(treetest.Files{"A001/b.partial": strings.Repeat("x", n)})
			time.Sleep(2 * time.Minute)
		}
		s.rename("A001/b.partial", "A001/b")
		time.Sleep(10 * time.Minute)
		s.wantDelivery(s.bob, s.expect(running.Kill(), -1, "handed_off A001")[0], treetest.Files{"a": "one", "b": "xxxxxxxxx"})
	})
}

func TestACardWaitsForAClipInAnExcludedFolder(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one"})
		running := s.alice.Start(s.t.Context(), s.command("--exclude", "staging")...)
		for n := range 10 {
			s.write(treetest.Files{"A001/staging/clips/b": strings.Repeat("x", n)})
			time.Sleep(2 * time.Minute)
		}
		s.rename("A001/staging/clips/b", "A001/b")
		time.Sleep(10 * time.Minute)
		s.wantDelivery(s.bob, s.expect(running.Kill(), -1, "handed_off A001")[0], treetest.Files{"a": "one", "b": "xxxxxxxxx"})
	})
}

func TestTheNextCardNeedsAMarkerOfItsOwn(t *testing.T) {
	play(t, func(s scene) {
		flags := []string{"--when", "reports/*.pdf", "--exclude", "reports"}
		s.write(treetest.Files{"A001/a": "a whole clip", "A001/reports/offload.pdf": "monday"})
		s.expect(s.once(flags...), 0, "handed_off A001")
		s.write(treetest.Files{"A001/a": "half"})
		s.expect(s.once(flags...), 75, "waiting A001 marker")
		s.write(treetest.Files{"A001/a": "the next clip", "A001/reports/offload.pdf": "tuesday"})
		s.expect(s.once(flags...), 0, "handed_off A001")
	})
}

func TestAHoldEndsWithItsCause(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one", "A001/b": "second", "A001/a.thm": "thumbnail"})
		first := s.expect(s.once(), 0, "handed_off A001")[0]
		ct.Check(s.t, os.Remove(s.path("A001/b")))
		s.expect(s.once(), 5, "held A001 lost_files")
		s.run(s.alice, "send", s.path("A001"), "--replaces", first.Delivery)
		s.expect(s.once("--exclude", "*.thm"), 0)
		s.rename("A001", "B001")
		s.expect(s.once("--exclude", "*.thm"), 0)
	})
}

func TestALateResourceForkIsSent(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/take.sd2": "sound"})
		s.expect(s.once(), 0, "handed_off A001")
		fork := []byte("\x00\x05\x16\x07\x00\x02\x00\x00" + strings.Repeat("\x00", 16) + "\x00\x02")
		for _, n := range []uint32{9, 50, 32, 2, 82, 5000} { // the kind, place and length of two entries
			fork = binary.BigEndian.AppendUint32(fork, n)
		}
		s.write(treetest.Files{"A001/._take.sd2": string(fork) + strings.Repeat("\x00", 32) + strings.Repeat("x", 5000)})
		s.expect(s.once(), 0, "handed_off A001 2")
	})
}

func TestNeitherAChmodNorARenameRenewsAMarker(t *testing.T) {
	play(t, func(s scene) {
		s.needBirthTimes()
		s.write(treetest.Files{"A001/a": "a rather long clip", "A001/b": "whole", "A001/DONE": ""})
		s.expect(s.once("--when", "DONE"), 0, "handed_off A001")
		s.write(treetest.Files{"A001/b": "wh\x00\x00\x00"})
		ct.Check(s.t, os.Chmod(s.path("A001/DONE"), 0o600))
		s.expect(s.once("--when", "DONE"), 75, "waiting A001 marker")
		s.rename("A001", "retry")
		s.expect(s.once("--when", "DONE"), 75, "waiting retry marker")
	})
}

func TestARepeatedHandoffCannotWipeTheNextCard(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "monday"})
		_, err := s.withHook(func(path string) error { return errors.Join(os.RemoveAll(path), errors.New("the report has failed")) })
		ct.Check(s.t, ct.Want("whether the first run fails", err != nil, true))
		heard, _ := s.withHook(func(path string) error {
			s.write(treetest.Files{"A001/a": "tuesday"})
			return os.RemoveAll(path)
		}, func(o *baton.AutosendOptions) { o.When = "DONE" })
		ct.Check(s.t, ct.Want("what the hook has heard", heard, "A001"))
		s.wantStates("A001 waiting")
	})
}
