// Package requests tests upload links, on networks in fake time.
package requests

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A studio is a network with the member who makes the links.
type studio struct {
	*cluster.Cluster
	t     *testing.T
	alice *cluster.User
}

func inStudio(t *testing.T, options cluster.Options, test func(*testing.T, studio)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		options.Relays = 4
		c := ct.Start(t, options)
		test(t, studio{c, t, c.User("alice")})
	})
}

func (s studio) house() *cluster.User {
	return &cluster.User{Binary: s.Binary, Home: filepath.Join(s.t.TempDir(), "home"), Host: cluster.NewHost()}
}

func (s studio) memberWithQuota(quota string) *cluster.User {
	invite, member := s.Operator().Run(s.t.Context(), "network", "invite", "--user", "studio", "--quota", quota, "--dir", s.Dir), s.house()
	ct.Check(s.t, member.Run(s.t.Context(), "join", strings.TrimSpace(invite.Stdout)).Err())
	return member
}

func last[T any](t *testing.T, user *cluster.User, args ...string) T {
	t.Helper()
	return ct.Must(cluster.Last[T](user.JSON(t.Context(), args...)))(t)
}

func (s studio) request(name string, flags ...string) baton.Request {
	s.t.Helper()
	return last[baton.Request](s.t, s.alice, append([]string{"request", name, "--max", "10MB"}, flags...)...)
}

func (s studio) wantState(want baton.RequestState) baton.Request {
	s.t.Helper()
	newest := last[baton.Request](s.t, s.alice, "requests")
	ct.Check(s.t, ct.Want("the link's state", newest.State, want))
	return newest
}

func send(path string, link baton.Request, flags ...string) []string {
	return append([]string{"send", path, "--request", link.Secret, "--timeout", "15m"}, flags...)
}

// beginSlowly returns a send of 5 MB that is on record, and has most of its minutes before it.
func (s studio) beginSlowly(house *cluster.User, path string, link baton.Request) (*cluster.Process, baton.DeliveryID) {
	sending := house.Start(s.t.Context(), send(path, link, "--limit", "40kB")...)
	time.Sleep(20 * time.Second)
	return sending, last[baton.Status](s.t, house, "sent").Delivery
}

func TestAHouseSendsWorkBack(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		ctx, north, south, out := t.Context(), s.house(), s.house(), t.TempDir()
		path, want := ct.Package(t, 4, 2e6, 1)
		other, _ := ct.Package(t, 1, 1000, 2)
		link := s.request("North Post")
		ct.Check(t, ct.Want("the link is short", len(link.Secret) <= network.MaxLinkChars, true))
		ct.Check(t, ct.Want("the days until it lapses", time.Until(link.Lapses).Round(time.Hour), 14*24*time.Hour))
		ct.Check(t, ct.Want("the same request again", s.request("North Post").ID, link.ID))
		ct.Fails(t, s.alice.Run(ctx, "request", "North Post", "--max", "1TB"), 2, "other terms")

		letter := filepath.Join(t.TempDir(), "mail.txt")
		ct.Check(t, os.WriteFile(letter, []byte("Hello,\n"+link.Message+"\nThanks"), 0o600))
		seen := last[baton.Request](t, south, "show", letter)
		if seen.To.String() != s.alice.ID || seen.MaxBytes != 1e7 || seen.Name != "North Post" || seen.Secret != "" {
			t.Errorf("a look shows %#v", seen)
		}
		s.wantState(baton.RequestOpen)

		sent := last[baton.Handoff](t, north, "send", path, "--request", letter)
		id := sent.Delivery.String()
		ct.Check(t, ct.Want("the delivery of the same command again", last[baton.Handoff](t, north, send(path, link)...).Delivery, sent.Delivery))
		ct.Fails(t, north.Run(ctx, send(path, link, "--again")...), 3, "spent")
		ct.Fails(t, north.Run(ctx, send(other, link)...), 3, "spent")
		ct.Fails(t, south.Run(ctx, send(other, link)...), 3, "used by someone else")
		ct.Check(t, north.Run(ctx, "status", id).Err())
		ct.Fails(t, north.Run(ctx, "add", id, "--to", s.User("bob").ID), 2, "fixes its recipients")
		ct.Fails(t, north.Run(ctx, "send", other, "--to", s.alice.ID), 1, "can't send")
		ct.Fails(t, north.Run(ctx, "request", "East", "--max", "1MB"), 1, "no invite")
		spent := s.wantState(baton.RequestSpent)
		ct.Check(t, ct.Want("the link's delivery", spent.Delivery, sent.Delivery))

		wary := last[baton.Event](t, s.alice, "watch", "--once", "--from", "bob,"+spent.Owner.String(), "--out", t.TempDir())
		ct.Check(t, ct.Want("the event without --requests", wary.Kind, baton.EventUntrusted))
		got := last[struct{ Event, Path string }](t, s.alice, "watch", "--once", "--requests", "--out", out)
		ct.Check(t, ct.Want("the event", got.Event, "received"))
		ct.Check(t, want.Check(got.Path))

		proof := filepath.Join(t.TempDir(), "proof")
		ct.Check(t, s.alice.Run(ctx, "proof", id, "--out", proof).Err())
		proved := last[baton.Status](t, s.User("bob"), "verify", proof, "--network", s.NetworkFile)
		ct.Check(t, ct.Want("the link in the proof", proved.Request, baton.Origin{ID: link.ID, Name: "North Post", By: link.To}))
		ct.Check(t, ct.Want("the home in the proof", proved.From, spent.Owner))
		ct.Check(t, ct.Want("the name that the network vouches for", proved.FromMember, ""))
		ct.Fails(t, s.alice.Run(ctx, "request", "--revoke", "North Post"), 1, "spent already")
	})
}

func TestTheMakerLearnsWhichLinkADeliveryCameBy(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		path, _ := ct.Package(t, 1, 1000, 1)
		link := s.request("North")
		id := last[baton.Handoff](t, s.house(), send(path, link)...).Delivery.String()
		ct.Check(t, ct.Want("the link in a look", last[baton.Preview](t, s.alice, "show", id).Request, baton.Origin{ID: link.ID, Name: "North", By: link.To}))
		for want, args := range map[string][]string{
			"the upload link for North": {"show", id},
			"needs --requests":          {"watch", "--once", "--from", "bob", "--out", t.TempDir()},
		} {
			if said := s.alice.Run(t.Context(), args...).Stdout; !strings.Contains(said, want) {
				t.Errorf("%s does not say %q:\n%s", args[0], want, said)
			}
		}
	})
}

func TestAHouseThatTriesAgainLearnsThatItsWorkWentThrough(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		path, want := ct.Package(t, 1, 1000, 1)
		link, north := s.request("North", "--hold", "1m"), s.house()
		id := last[baton.Handoff](t, north, send(path, link)...).Delivery
		ct.Receive(t, s.alice, id.String(), want)
		ct.Fails(t, north.Run(t.Context(), send(path, link)...), 3, "spent", "baton status "+id.Short())

		ct.Eventually(t, time.Hour, func() error {
			time.Sleep(time.Minute)
			return ct.Want("released", last[baton.Status](t, north, "status", id.String()).Released, true)
		})
		late := north.Run(t.Context(), send(path, link)...)
		ct.Fails(t, late, 3, "spent", "baton status "+id.Short())
		ct.Check(t, ct.Want("the house is told of the roster", strings.Contains(late.Stderr, "roster"), false))
	})
}

func TestARefusedSendLeavesTheLinkUnused(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		ctx, north := t.Context(), s.house()
		path, _ := ct.Package(t, 0, 2000, 1)
		small, _ := ct.Package(t, 0, 500, 2)
		link := s.request("North", "--max", "1kB", "--link-expires", "1m")
		ct.Fails(t, north.Run(ctx, send(path, link)...), 5, "too large")
		ct.Fails(t, north.Run(ctx, send(path, link, "--dry-run")...), 5, "too large")
		ct.Check(t, north.Run(ctx, send(small, link, "--dry-run")...).Err())
		ct.Fails(t, north.Run(ctx, send(small, link, "--to", s.User("bob").ID)...), 2, "nobody else")
		ct.Fails(t, north.Run(ctx, send(small, link, "--to-link", "South")...), 2, "nobody else")
		ct.Fails(t, north.Run(ctx, send(small, link, "--copies", "1")...), 2, "fixes the copies")
		ct.Fails(t, s.alice.Run(ctx, send(small, link)...), 2, "your own")
		for _, user := range []*cluster.User{s.house(), s.User("bob")} {
			for _, text := range []string{link.Secret, link.Message} {
				run := user.Run(ctx, "send", small, "--to", text)
				ct.Fails(t, run, 2, "--request LINK")
				ct.Check(t, ct.Want("the error shows the link", strings.Contains(run.Stderr, link.Secret), false))
			}
		}
		ct.Fails(t, north.Run(ctx, "receive", link.Secret, "--out", t.TempDir()), 2, "for sending")
		download := last[baton.Handoff](t, s.alice, "send", small, "--to-link", "North").Links[0]
		ct.Fails(t, north.Run(ctx, "send", small, "--request", download.Secret), 2, "for receiving")
		s.wantState(baton.RequestOpen)

		time.Sleep(time.Minute)
		ct.Fails(t, north.Run(ctx, send(small, link)...), 3, "lapsed")
		s.wantState(baton.RequestLapsed)
		link = s.request("North")
		ct.Check(t, s.alice.Run(ctx, "request", "--revoke", "North").Err())
		ct.Fails(t, north.Run(ctx, send(small, link)...), 3, "revoked")
		ct.Fails(t, s.alice.Run(ctx, "request", "--revoke", "Nobody"), 3, "no upload link")
	})
}

func TestTheOwnerMayResumeOrStartAgain(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		north := s.house()
		path, want := ct.Package(t, 2, 5e6, 1)
		link := s.request("North", "--expires", "15s")
		sending, begun := s.beginSlowly(north, path, link)
		sending.Kill()
		s.wantState(baton.RequestInUse)
		ct.Fails(t, s.house().Run(t.Context(), send(path, link)...), 3, "used by someone else")
		ct.Check(t, ct.Want("the delivery that is resumed after the link's time", last[baton.Handoff](t, north, send(path, link)...).Delivery, begun))
		ct.Receive(t, s.alice, begun.String(), want)

		link = s.request("North", "--team", "bob", "--copies", "2")
		sending, begun = s.beginSlowly(north, path, link)
		sending.Kill()
		path, want = ct.Package(t, 2, 1e5, 2)
		again := last[baton.Handoff](t, north, send(path, link)...)
		ct.Check(t, ct.Want("the first upload", last[baton.Status](t, north, "status", begun.String()).State, baton.Cancelled))
		ct.Receive(t, s.User("bob"), again.Delivery.String(), want)
		ct.Check(t, ct.Want("the second", last[baton.Status](t, north, "status", again.Delivery.String()).State, baton.Delivered))
	})
}

func TestAnUploadTakesItsMakersQuotaUntilItIsRevoked(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		ctx, north := t.Context(), s.house()
		s.alice = s.memberWithQuota("8MB")
		path, _ := ct.Package(t, 2, 5e6, 1)
		sending, _ := s.beginSlowly(north, path, s.request("North"))
		own := []string{"send", path, "--to", s.User("bob").ID, "--timeout"}
		ct.Fails(t, s.alice.Run(ctx, append(own, "5s")...), 75, "quota")

		ct.Check(t, s.alice.Run(ctx, "request", "--revoke", "North").Err())
		ct.Fails(t, sending.Wait(), 3, "revoked")
		s.wantState(baton.RequestRevoked)
		ct.Check(t, s.alice.Run(ctx, append(own, "5m")...).Err())
	})
}

func TestTheMakerCancelsAnUnwantedDelivery(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		ctx, north, bob := t.Context(), s.house(), s.User("bob")
		s.alice = s.memberWithQuota("8MB")
		path, _ := ct.Package(t, 2, 5e6, 1)
		link := s.request("North", "--team", bob.ID)
		id := last[baton.Handoff](t, north, send(path, link)...).Delivery.String()
		own := []string{"send", path, "--to", bob.ID, "--timeout"}
		ct.Fails(t, s.alice.Run(ctx, append(own, "5s")...), 75, "quota")
		ct.Fails(t, s.alice.Run(ctx, "request", "--revoke", "North"), 1, "baton cancel")
		ct.Fails(t, bob.Run(ctx, "cancel", id), 3, "not yours")

		cancelled := ct.Must(ct.Client(t, s.alice).Cancel(s.alice.Context(ctx), id))(t)
		ct.Check(t, ct.Want("the state", cancelled.State, baton.Cancelled))
		ct.Check(t, s.alice.Run(ctx, "cancel", id[:baton.LeastToEnd]).Err())
		ordinary := last[baton.Handoff](t, s.alice, append(own, "5m")...)
		ct.Fails(t, bob.Run(ctx, "cancel", ordinary.Delivery.String()), 3, "not yours")
		ct.Fails(t, bob.Run(ctx, "receive", id, "--out", t.TempDir()), 3, "cancelled by the maker")
		ct.Fails(t, north.Run(ctx, send(path, link)...), 3, "spent")

		proof := filepath.Join(t.TempDir(), "proof")
		ct.Check(t, north.Run(ctx, "proof", id, "--out", proof).Err())
		if proved := last[baton.Status](t, bob, "verify", proof, "--network", s.NetworkFile); !proved.Declined || !proved.Released || proved.HandedOff.IsZero() {
			t.Errorf("the house's proof shows %+v", proved)
		}
		report := filepath.Join(t.TempDir(), "report.html")
		ct.Check(t, north.Run(ctx, "report", id, "--out", report).Err())
		ct.Check(t, ct.Want("the report says who cancelled", strings.Contains(string(ct.Must(os.ReadFile(report))(t)), "Cancelled by the maker"), true))
	})
}

func TestACancelBeforeTheHandoffLeavesTheLinkToItsOwner(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		path, want := ct.Package(t, 2, 5e6, 1)
		link, north := s.request("North"), s.house()
		sending, begun := s.beginSlowly(north, path, link)
		ct.Check(t, s.alice.Run(t.Context(), "cancel", begun.String()).Err())
		ct.Fails(t, sending.Wait(), 1, "cancelled")
		ct.Receive(t, s.alice, last[baton.Handoff](t, north, send(path, link)...).Delivery.String(), want)
	})
}

func TestOneOfTwoHomesGetsTheLinkAcrossAPartition(t *testing.T) {
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		path, _ := ct.Package(t, 1, 1e5, 1)
		link := s.request("North")
		var sends []*cluster.Process
		for _, unseen := range s.Records()[:2] { // each home has a quorum, and a different one
			house := s.house()
			unseen.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
				if caller == house.Host || slices.ContainsFunc(s.Records(), func(n *cluster.Node) bool { return n.Host == caller && n != unseen }) {
					return memnet.Drop
				}
				return memnet.Admit
			})
			sends = append(sends, house.Start(t.Context(), send(path, link)...))
		}
		first, second := sends[0].Wait(), sends[1].Wait()
		if first.Code != 0 {
			first, second = second, first
		}
		ct.Check(t, first.Err())
		ct.Fails(t, second, 3, "used by someone else")
		ct.Check(t, ct.Want("the deliveries", len(ct.Must(s.alice.Inbox(t.Context()))(t)), 1))
	})
}

func TestAHouseSendsThroughAGateway(t *testing.T) {
	inStudio(t, cluster.Options{Gateways: []string{":0"}, OutboundOnly: 1}, func(t *testing.T, s studio) {
		north := s.house()
		for _, node := range append(s.Records(), s.Relays()[:3]...) {
			node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
				if caller == north.Host {
					return memnet.Drop
				}
				return memnet.Admit
			})
		}
		path, want := ct.Package(t, 3, 2e6, 1)
		sent := last[baton.Handoff](t, north, send(path, s.request("North"))...)
		ct.Receive(t, s.alice, sent.Delivery.String(), want)
	})
}
