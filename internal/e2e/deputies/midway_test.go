package deputies

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

func TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth(t *testing.T) {
	awaits := func(s baton.Status, link string) bool {
		return slices.ContainsFunc(s.Recipients, func(r baton.Recipient) bool { return r.Name == link && !r.Revoked })
	}
	for verb, edit := range map[string]struct {
		flags    []string
		inEffect func(baton.Status) bool
	}{
		"add":    {[]string{"--to-link", "South"}, func(s baton.Status) bool { return awaits(s, "South") }},
		"revoke": {[]string{"--to-link", "North"}, func(s baton.Status) bool { return !awaits(s, "North") }},
		"expire": {[]string{"--expires", "9d"}, func(s baton.Status) bool { return time.Until(s.Expires) > 8*24*time.Hour }},
		"cancel": {nil, func(s baton.Status) bool { return s.State == baton.Cancelled }},
	} {
		t.Run(verb, func(t *testing.T) {
			inStudio(t, func(t *testing.T, s *studio) {
				const trip = 400 * time.Millisecond
				s.dora.Host.SetLine(memnet.Line{Delay: trip / 2})
				for pause, cutShort := trip/4, 0; ; pause += trip {
					s.run(s.alice, "deputy", "add", "dora")
					id, _ := s.send("--to-link", "North", "--again")
					editing := s.dora.Start(t.Context(), append([]string{verb, id, "--json"}, edit.flags...)...)
					time.Sleep(pause)
					if err := s.alice.Run(t.Context(), "deputy", "remove", "dora").Err(); err != nil && verb != "cancel" { // it fails while her cancel has its votes
						t.Fatal(err)
					}
					ran := editing.Wait()
					if done := edit.inEffect(last[baton.Status](t, s.alice, "status", id)); done != (ran.Code == 0) || strings.Contains(ran.Stderr, "attachment") || strings.Contains(ran.Stderr, "send the package") {
						t.Fatalf("removed after %s, she exits %d, and her edit is in effect: %v: %s", pause, ran.Code, done, ran.Stderr)
					} else if ran.Code != 0 {
						continue
					}
					var shown baton.Status
					lines := strings.Split(strings.TrimSpace(ran.Stdout), "\n")
					if err := json.Unmarshal([]byte(lines[len(lines)-1]), &shown); err != nil || !edit.inEffect(shown) {
						t.Errorf("removed after %s, she is shown a status without her edit: %s", pause, ran.Stdout)
					}
					switch {
					case strings.Contains(ran.Stderr, "can no longer see"):
						cutShort++
					case cutShort < 2:
						t.Fatal("no removal came between her write and her checks")
					default:
						return
					}
				}
			})
		})
	}
}

func TestARemovedDeputysCancelNamesTheVersionThatStays(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		first, _ := s.send()
		second, _ := s.send("--replaces", first)
		s.run(s.alice, "deputy", "add", "dora")
		s.dora.Host.SetLine(memnet.Line{Delay: 500 * time.Millisecond})
		cancelling := s.dora.Start(t.Context(), "cancel", second)
		for began := time.Now(); last[baton.Status](t, s.alice, "status", second).State != baton.Cancelled && time.Since(began) < time.Minute; {
			time.Sleep(200 * time.Millisecond)
		}
		s.run(s.alice, "deputy", "remove", "dora")
		if ran := cancelling.Wait(); ran.Code != 0 || !strings.Contains(ran.Stderr, first[:12]) || !strings.Contains(ran.Stderr, "can no longer see") {
			t.Errorf("she exits %d: %s", ran.Code, ran.Stderr)
		}
	})
}

// Her revocation takes a write to each version, and her removal can come between the two.
func TestARemovedDeputysRevocationBesideAnUnfinishedCorrection(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		first, _ := s.send("--to-link", "North")
		hasNorth := func(d baton.Status) bool {
			return slices.ContainsFunc(d.Recipients, func(r baton.Recipient) bool { return r.Name == "North" && !r.Revoked })
		}
		path, _ := ct.Package(t, 0, 4e6, 2)
		sending := s.alice.Start(t.Context(), "send", path, "--replaces", first, "--limit", "20kB")
		ct.Eventually(t, time.Minute, func() error {
			latest := last[baton.Status](t, s.alice, "sent")
			return ct.Want("the correction names North", latest.Version == 2 && hasNorth(latest), true)
		})
		sending.Kill()
		s.dora.Host.SetLine(memnet.Line{Delay: 500 * time.Millisecond})
		revoking := s.dora.Start(t.Context(), "revoke", first, "--to-link", "North")
		ct.Eventually(t, time.Minute, func() error {
			return ct.Want("North is awaited", hasNorth(last[baton.Status](t, s.alice, "status", first)), false)
		})
		s.run(s.alice, "deputy", "remove", "dora")
		if ran := revoking.Wait(); hasNorth(last[baton.Status](t, s.alice, "sent")) {
			ct.Fails(t, ran, 1, "is in effect in delivery "+first[:12], "ask the sender to revoke them there")
			t.Log("known issue: the revocation is on record in only one version")
		} else {
			ct.Check(t, ran.Err())
		}
	})
}
