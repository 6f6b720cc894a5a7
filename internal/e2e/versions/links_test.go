package versions_test

import (
	"regexp"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestALinkThatIsAddedAgainLapsesOnTimeAndPassesOnItsWholeLimit(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		v1 := sendFresh(c, "1", "--to-link North --link-expires 5m").id
		v2 := sendFresh(c, "2", "--replaces", v1).id
		end := c.Status("alice", v2).Recipients[0].LinkLapses
		for range 2 {
			time.Sleep(20 * time.Second)
			c.Do("alice revoke", v1, "--to North")
			time.Sleep(time.Second)
			c.Do("alice add", v2, "--to-link North --link-expires 5m")
			console.Equal(c, "how far its end has moved", c.Status("alice", v2).Recipients[0].LinkLapses.Sub(end), 0)
		}
		v3 := c.Status("alice", sendFresh(c, "3", "--replaces", v2).id)
		console.Equal(c, "the next link's limit", v3.Recipients[0].LinkLapses.Sub(v3.HandedOff), 5*time.Minute)
	})
}

func TestTheAdviceToReplaceALinkKeepsItsProtectionsAndTheData(t *testing.T) {
	story := func(who, flags string, limit time.Duration) func(console.Console) {
		return func(c console.Console) {
			c.Do("alice deputy add dave")
			id := sendFresh(c, "1", "--to bob --to-link North --link-expires 2h --link-passphrase --keep 0").id
			c.Receives("bob", id, "1/film")
			hint := c.Try(who, "add", id, "--to-link North"+flags).Stderr
			steps := regexp.MustCompile("first run `baton (.*?)`.* revoke the link, and add it again with (.*?); last, run `baton (.*?)`").FindStringSubmatch(hint)
			if steps == nil {
				c.Fatalf("the advice lacks a step: %s", hint)
			}
			c.Do(who, steps[1])
			c.Do(who, "revoke", id, "--to North")
			console.Equal(c, "whether the data stays for hours", time.Until(c.Status("alice", id).KeptUntil) > 12*time.Hour, true)
			link := console.Last[baton.Handoff](c, who, "add", id, "--to-link North", steps[2]).Links[0]
			c.Do(who, steps[3])
			console.Equal(c, "whether the new link has a passphrase", link.Passphrase != "", true)
			console.Equal(c, "its limit", time.Until(link.Lapses).Round(time.Hour), limit)
			console.Equal(c, "the keep period", c.Status("alice", id).KeepSeconds, 0)
		}
	}
	playEach(t, map[string]func(console.Console){
		"for other terms":   story("alice", " --link-expires 1h", time.Hour),
		"for a colleague's": story("dave", "", 2*time.Hour),
	})
}
