package versions_test

import (
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// playEach runs each story on a network of its own.
func playEach(t *testing.T, stories map[string]func(console.Console)) {
	ct.Quick(t)
	t.Parallel()
	for name, story := range stories {
		t.Run(name, func(t *testing.T) { console.Play(t, sixUsers, story) })
	}
}

func TestARevokedHouseStaysOutInEveryForm(t *testing.T) {
	playEach(t, map[string]func(console.Console){
		"with a new member, or other capitals": func(c console.Console) {
			const houses = "--to carol --to-any Sound=bob,dave --to-link north"
			v1 := sendFresh(c, "1", "--to carol --to-any Sound=bob --to-link North").id
			v2 := interruptCorrection(c, v1+" "+houses)
			c.Do("alice revoke", v1, "--to Sound,North")
			console.Equal(c, "the houses", standing(c, v2), "carol")
		},
		"as an heir": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-any Sound=bob --to-link North").id
			v2 := sendFresh(c, "2", "--to carol --to-any Sound=bob,dave --to-link north --replaces", v1).id
			c.Do("alice revoke", v1, "--to Sound,North")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "3", "--replaces", v2).id), "carol")
		},
		"with new members in a plain send": func(c console.Console) {
			c.Do("alice revoke", sendFresh(c, "1", "--to carol --to-any Sound=bob").id, "--to Sound")
			ct.Fails(c, c.Try("alice send ./1/film --to-any Sound=dave"), 1, "you have revoked Sound")
		},
		"as a team in the place of a link": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-link North").id
			c.Do("alice revoke", v1, "--to North")
			ct.Fails(c, c.Try("alice send ./1/film --to-any North=bob,dave --replaces", v1), 1, "you have revoked North")
		},
	})
}

func TestTheSendersLastWordOnAPersonCounts(t *testing.T) {
	withoutBob := func(c console.Console) (v1, v2 string) {
		v1 = sendFresh(c, "1", "--to bob,carol").id
		c.Do("alice revoke", v1, "--to bob")
		return v1, sendFresh(c, "2", "--replaces", v1).id
	}
	playEach(t, map[string]func(console.Console){
		"a repeated revocation": func(c console.Console) {
			v1, v2 := withoutBob(c)
			c.Do("alice add", v2, "--to bob")
			c.Do("alice revoke", v1, "--to bob")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "3", "--replaces", v2).id), "carol")
		},
		"a link that is added again": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob --to-link North --link-expires 1h").id
			v2 := sendFresh(c, "2", "--replaces", v1).id
			c.Do("alice revoke", v1, "--to North")
			link := console.Last[baton.Handoff](c, "alice add", v2, "--to-link North").Links[0]
			console.Equal(c, "whether it never lapses", c.Status("alice", v2).Recipients[1].LinkLapses.IsZero() && c.Status("alice", v2).Recipients[0].LinkLapses.IsZero(), false)
			c.Receives("north", link.Secret, "2/film")
			c.Receives("north", sendFresh(c, "3", "--replaces", v2).id, "3/film")
		},
		"a deputy's add": func(c console.Console) {
			c.Do("alice deputy add dave")
			_, v2 := withoutBob(c)
			c.Do("dave add", v2, "--to bob")
			ct.Fails(c, c.Try("alice send ./2/film --to bob --replaces", v2), 1, "you have revoked bob")
		},
		"the group of a deputy who came late": func(c console.Console) {
			v1, v2 := withoutBob(c)
			c.Do("alice cancel", v1)
			c.Do("alice deputy add dave")
			c.Do("dave group add crew bob erin")
			ct.Fails(c, c.Try("dave add", v2, "--to @crew"), 2, "add them by name")
		},
		"a former deputy's link": func(c console.Console) {
			c.Do("alice deputy add dave")
			v1 := sendFresh(c, "1", "--to bob").id
			c.Do("dave add", v1, "--to-link West")
			v2 := sendFresh(c, "2", "--replaces", v1).id
			c.Says(c.Do("alice deputy remove dave"), v2[:12])
			ct.Fails(c, c.Try("alice send ./1/film --replaces", v2), 2, "former deputy", "West")
		},
	})
}

func TestACorrectionShutsOutNobodyElse(t *testing.T) {
	finish := func(c console.Console, v1 string) string {
		return standing(c, console.Last[baton.Handoff](c, "alice send ./2/film --replaces", v1).Delivery.String())
	}
	playEach(t, map[string]func(console.Console){
		"the sender's link beside a former deputy's": func(c console.Console) {
			c.Do("alice deputy add dave")
			v1 := sendFresh(c, "1", "--to bob --to-link North").id
			c.Do("dave add", v1, "--to-link South")
			interruptCorrection(c, v1)
			c.Do("alice deputy remove dave")
			console.Equal(c, "the houses", finish(c, v1), "North bob")
		},
		"whom a deputy has added since": func(c console.Console) {
			c.Do("alice deputy add dave")
			v1 := sendFresh(c, "1", "--to bob,carol,erin").id
			v2 := interruptCorrection(c, v1)
			c.Do("dave revoke", v1, "--to bob,erin")
			time.Sleep(time.Second)
			c.Do("dave add", v2, "--to bob")
			console.Equal(c, "the houses", finish(c, v1), "bob carol")
		},
		"a link that is replaced with other capitals": func(c console.Console) {
			c.Do("alice deputy add dave")
			v1 := sendFresh(c, "1", "--to bob --to-link North").id
			c.Do("dave revoke", v1, "--to North")
			c.Do("dave add", v1, "--to-link north")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "2", "--replaces", v1).id), "bob north")
		},
	})
}

func TestATeamOutlastsItsLastMember(t *testing.T) {
	const successor = "--to carol --to-any Sound=dave"
	playEach(t, map[string]func(console.Console){
		"during an upload, as an heir and in a plain send": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol,erin --to-any Sound=bob").id
			v2 := interruptCorrection(c, v1+" "+successor)
			c.Do("alice revoke", v1, "--to bob,erin")
			c.Do("alice send ./2/film --replaces", v1, successor)
			c.Do("alice revoke", v1, "--to bob")
			c.Receives("dave", sendFresh(c, "3", "--replaces", v2).id, "3/film")
			c.Do("alice send ./1/film", successor)
		},
		"until it is revoked by its name": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-any Sound=bob").id
			v2 := interruptCorrection(c, v1+" "+successor)
			for _, name := range []string{"bob", "Sound", "bob"} {
				c.Do("alice revoke", v1, "--to", name)
			}
			console.Equal(c, "the houses", standing(c, v2), "carol")
			ct.Fails(c, c.Try("alice send ./1/film", successor), 1, "you have revoked Sound")
		},
		"unless it is named with that member": func(c console.Console) {
			c.Do("alice revoke", sendFresh(c, "1", "--to carol --to-any Sound=bob").id, "--to-any Sound=bob")
			ct.Fails(c, c.Try("alice send ./1/film", successor), 1, "you have revoked Sound")
		},
		"unless it stands for that member's link": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-link North")
			c.Receives("bob", v1.Links[0].Secret, "1/film")
			v2 := sendFresh(c, "2", "--replaces", v1.id).id
			c.Do("alice revoke", v2, "--to bob")
			ct.Fails(c, c.Try("alice send ./2/film --to-link North --replaces", v2), 1, "you have revoked North")
		},
		"also once it is let back": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-any Sound=bob,erin").id
			c.Do("alice revoke", v1, "--to Sound")
			v2 := sendFresh(c, "2", "--replaces", v1).id
			for _, edit := range []string{"add " + v2 + " --to-any Sound=dave", "revoke " + v1 + " --to bob"} {
				time.Sleep(time.Second)
				c.Do("alice", edit)
			}
			v3 := sendFresh(c, "3", "--replaces", v2).id
			console.Equal(c, "the heirs", standing(c, v3), "Sound carol")
			c.Do("alice revoke", v1, "--to Sound")
			console.Equal(c, "the heirs at last", standing(c, sendFresh(c, "4", "--replaces", v3).id), "carol")
		},
		"who stays out of it": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-any Sound=bob").id
			c.Do("alice revoke", v1, "--to bob")
			c.Says(c.Try("alice add", v1, "--to-any Sound=bob,dave").Stderr, "was revoked alone")
		},
	})
}

func TestAHouseWithOtherMembersOutlastsItsLinksOwner(t *testing.T) {
	// Bob uses North's link to version 1, and Erin joins North in version 3.
	staffed := func(c console.Console) []string {
		v1 := sendFresh(c, "1", "--to carol --to-link North")
		c.Receives("bob", v1.Links[0].Secret, "1/film")
		v2 := sendFresh(c, "2", "--replaces", v1.id).id
		return []string{v1.id, v2, sendFresh(c, "3", "--to carol --to-any North=bob,erin --replaces", v2).id}
	}
	leaves := func(versions ...int) func(console.Console) {
		return func(c console.Console) {
			ids := staffed(c)
			for _, v := range versions {
				c.Omits(c.Try("alice revoke", ids[v-1], "--to bob").Stderr, "still for North")
			}
			v4 := sendFresh(c, "4", "--replaces", ids[2]).id
			c.Receives("erin", v4, "4/film")
			ct.Fails(c, c.Try("bob receive --out ./late", v4), 3)
			ct.Fails(c, c.Try("alice send ./4/film --to-any North=bob,erin --replaces", v4), 1, "you have revoked bob")

			c.Do("alice revoke", ids[versions[0]-1], "--to North")
			console.Equal(c, "the heirs at last", standing(c, sendFresh(c, "5", "--replaces", v4).id), "carol")
		}
	}
	playEach(t, map[string]func(console.Console){
		"revoked in every version":      leaves(3, 2, 1),
		"revoked in the link's version": leaves(1),
		"revoked as a team of one":      leaves(2),
		"unless he may have its earlier link": func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-link North").id
			v2 := sendFresh(c, "2", "--replaces", v1)
			c.Receives("bob", v2.Links[0].Secret, "2/film")
			sendFresh(c, "3", "--to carol --to-any North=bob,erin --replaces", v2.id)
			c.Says(c.Try("alice revoke", v2.id, "--to bob").Stderr, v1[:12])
		},
		"unless he may have its next link": func(c console.Console) {
			ids := staffed(c)
			v4 := sendFresh(c, "4", "--to carol --to-link North --replaces", ids[2]).id
			c.Says(c.Try("alice revoke", ids[0], "--to bob").Stderr, "still for North")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "5", "--replaces", v4).id), "carol")
		},
	})
}
