package versions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

var sixUsers = cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave", "erin", "fred"}}

// sendFresh has alice send a new file from a folder of its own, so that only the series ties it to other versions.
func sendFresh(c console.Console, folder string, flags ...string) handoff {
	c.Helper()
	c.Write(folder+"/film", 1000)
	sent := console.Last[baton.Handoff](c, "alice send ./"+folder+"/film", strings.Join(flags, " "))
	return handoff{sent, sent.Delivery.String()}
}

// standing lists the houses of a delivery that are not revoked.
func standing(c console.Console, id string) string {
	var names []string
	for _, r := range c.Status("alice", id).Recipients {
		if !r.Revoked {
			names = append(names, r.Name)
		}
	}
	return strings.Join(slices.Sorted(slices.Values(names)), " ")
}

func TestOnlyANameLetsARevokedPersonIntoAnyVersion(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		crew := []string{"bob", "carol", "dave", "erin"}
		c.Do("alice group add crew", strings.Join(crew, " "))
		for seed := range uint64(3) {
			c.Case(fmt.Sprint("seed ", seed), func(c console.Console) {
				m := &seriesModel{Console: c, crew: crew, barred: map[string]bool{}}
				m.note(sendFresh(c, "first", "--to bob,carol,fred").id, "bob", "carol", "fred")
				random := rand.New(rand.NewPCG(seed, 1))
				for step := range 14 {
					time.Sleep(time.Second)
					m.step(random, fmt.Sprint(step))
					for i, id := range m.ids {
						console.Equal(c, fmt.Sprint("the houses of version ", i+1), standing(c, id), strings.Join(slices.Sorted(maps.Keys(m.stand[i])), " "))
					}
				}
			})
		}
	})
}

// A seriesModel knows who should stand in each version, and who is barred. Fred is never revoked.
type seriesModel struct {
	console.Console
	crew, ids []string
	stand     []map[string]bool
	barred    map[string]bool
}

func (m *seriesModel) note(id string, names ...string) {
	m.ids, m.stand = append(m.ids, id), append(m.stand, map[string]bool{})
	m.admit(len(m.ids)-1, names)
}

func (m *seriesModel) admit(version int, names []string) {
	for _, name := range names {
		if !m.barred[name] {
			m.stand[version][name] = true
		}
	}
}

func (m *seriesModel) step(random *rand.Rand, folder string) {
	at, last, who := random.IntN(len(m.ids)), len(m.ids)-1, m.crew[random.IntN(len(m.crew))]
	switch action := random.IntN(6); {
	case action < 2 && m.stand[at][who]:
		m.Do("alice revoke", m.ids[at], "--to", who)
		delete(m.stand[at], who)
		m.barred[who] = true
	case action < 3:
		m.Do("alice add", m.ids[at], "--to", who)
		delete(m.barred, who)
		m.stand[at][who] = true
	case action == 3:
		m.Do("alice add", m.ids[at], "--to @crew")
		m.admit(at, m.crew)
	case action == 4 && len(m.barred) > 0:
		m.Write(folder+"/film", 1000)
		ct.Fails(m, m.Try("alice send ./"+folder+"/film --to @crew --replaces", m.ids[last]), 1, "you have revoked")
	default:
		m.note(sendFresh(m.Console, folder, "--replaces", m.ids[last]).id, slices.Collect(maps.Keys(m.stand[last]))...)
	}
}

func TestNothingButANameUndoesARevocation(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		c.Do("alice group add staff bob carol dave")
		c.Do("alice group add solo bob")
		c.Case("a group with two who were revoked together, and a group of one", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob,carol,erin").id
			c.Do("alice revoke", v1, "--to bob,carol")
			c.Says(c.Try("alice add", v1, "--to @staff").Stderr, c.User("bob").ID+" is revoked, and stays out")
			c.Do("alice add", v1, "--to @solo")
			console.Equal(c, "the houses", standing(c, v1), "dave erin")
		})
		c.Case("a team in a later version", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob,erin").id
			c.Do("alice revoke", v1, "--to bob")
			v2 := sendFresh(c, "2", "--replaces", v1).id
			c.Do("alice add", v2, "--to-any Sound=bob,dave")
			ct.Fails(c, c.Try("bob receive --out ./in", v2), 3)
			c.Receives("dave", v2, "2/film")
		})
		c.Case("another house's link", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob,carol --to-link North")
			c.Do("alice revoke", v1.id, "--to bob")
			c.Receives("bob", v1.Links[0].Secret, "1/film")
			ct.Fails(c, c.Try("alice send ./1 --to bob"), 1, "you have revoked bob")
			c.Says(c.Try("alice send ./1/film --dry-run --replaces", v1.id).Stderr, "not for bob")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "2", "--replaces", v1.id).id), "carol")
		})
		c.Case("--again counts for one version", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to bob,carol").id
			c.Do("alice revoke", v1, "--to bob")
			v2 := sendFresh(c, "2", "--to bob,carol --again --replaces", v1).id
			v3 := sendFresh(c, "3", "--again --replaces", v2).id
			console.Equal(c, "the heirs with the flag", standing(c, v3), "bob carol")
			console.Equal(c, "the heirs without it", standing(c, sendFresh(c, "4", "--replaces", v3).id), "carol")
		})
	})
}

func TestAHouseIsItsNameAsALinkAndAsATeam(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		c.Case("it is revoked as a team", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-link North")
			c.Receives("stranger", v1.Links[0].Secret, "1/film")
			v2 := sendFresh(c, "2", "--replaces", v1.id).id
			c.Do("alice revoke", v2, "--to North")
			c.Write("3/film", 1000)
			ct.Fails(c, c.Try("alice send ./3/film --to-link North --replaces", v2), 1, "you have revoked North")
			c.Receives("north", console.Last[baton.Handoff](c, "alice add", v2, "--to-link North").Links[0].Secret, "2/film")
			v3 := sendFresh(c, "3", "--replaces", v2).id
			c.Receives("north", v3, "3/film")
			ct.Fails(c, c.Try("stranger receive --out ./in", v3), 3)
		})
		c.Case("it is revoked as an unused link", func(c console.Console) {
			v1 := sendFresh(c, "1", "--to carol --to-link North").id
			v2 := sendFresh(c, "2", "--replaces", v1)
			c.Receives("north", v2.Links[0].Secret, "2/film")
			v3 := sendFresh(c, "3", "--replaces", v2.id).id
			c.Do("alice cancel", v2.id)
			c.Says(c.Try("alice revoke", v1, "--to North").Stderr, v3[:12]+", is still for North")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "4", "--replaces", v3).id), "carol")
		})
	})
}
