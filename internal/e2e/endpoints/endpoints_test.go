// Package endpoints tests the real roles with a source and a destination that are on no disk.
package endpoints

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

const (
	pieceBytes = 64 << 10
	address    = "memory://store/reel"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A scene is a network on which alice has sent bob a package from memory. Each lot has one holder.
type scene struct {
	*testing.T
	*cluster.Cluster
	source *memorySource
	id     delivery.ID
}

func inScene(t *testing.T, test func(*scene)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := &scene{T: t, Cluster: ct.Start(t, cluster.Options{Relays: 6, Users: []string{"alice", "bob"}}), source: newMemorySource(1)}
		s.id = ct.Must(s.send(sender.Options{Path: address}))(t).Delivery
		test(s)
	})
}

func (s *scene) home(name string) *home.Home { return ct.Must(home.Open(s.User(name).Home))(s) }

func (s *scene) as(name string) context.Context {
	ctx, cancel := context.WithTimeout(s.User(name).Context(s.Context()), time.Hour)
	s.Cleanup(cancel)
	return ctx
}

func (s *scene) tracker() *progress.Tracker {
	return progress.New(func(warning string) { s.Log(warning) })
}

func (s *scene) send(o sender.Options) (sender.Result, error) {
	o.Home, o.To, o.Copies, o.Keep, o.Progress = s.home("alice"), []identity.ID{s.home("bob").ID()}, 1, 24*time.Hour, s.tracker()
	o.From = func(context.Context, source.Options) (endpoint.Source, error) { return s.source, nil }
	o.Plan = func(listingBytes, contentBytes int64) (geometry.Geometry, error) {
		return geometry.Geometry{ListingBytes: listingBytes, ContentBytes: contentBytes, PieceBytes: pieceBytes, Data: 4, Parity: 2, StripeRows: 8}, nil
	}
	o.Client = front.NewClient(o.Home.Key)
	defer o.Client.Close()
	return sender.Send(s.as("alice"), o)
}

func (s *scene) receiveWith(o recipient.Options) (recipient.Result, error) {
	o.Home, o.Progress, o.Delivery = s.home("bob"), s.tracker(), s.id
	o.Client = front.NewClient(o.Home.Key)
	defer o.Client.Close()
	return recipient.Receive(s.as("bob"), o)
}

func (s *scene) receive(into *stream) error {
	into.want = s.source.data
	got, err := s.receiveWith(recipient.Options{Into: into.open})
	if err == nil && (!got.Complete || got.Path != "memory" || !bytes.Equal(into.out, s.source.data)) {
		s.Fatalf("bob has other bytes, or the result is wrong: %+v", got)
	}
	return err
}

func (s *scene) wantState(want string) {
	s.Helper()
	status := ct.Must(s.User("alice").Status(s.Context(), s.id.String()))(s)
	ct.Check(s, ct.Want("bob's state", status.Of(s.User("bob")), want))
}

func TestFromMemoryIntoMemory(t *testing.T) {
	inScene(t, func(s *scene) {
		into := &stream{}
		ct.Check(s, s.receive(into))
		ct.Check(s, ct.Want("the bytes written", into.written, len(s.source.data)))
		s.wantState("complete")
	})
}

func TestFromMemoryIntoAFolder(t *testing.T) {
	inScene(t, func(s *scene) {
		out := s.TempDir()
		ct.Check(s, s.User("bob").Run(s.Context(), "receive", s.id.String(), "--out", out).Err())
		var got []byte
		for i := 1; i < len(s.source.listing.Entries); i++ {
			got = append(got, ct.Must(os.ReadFile(filepath.Join(out, s.source.listing.Path(i))))(s)...)
		}
		ct.Check(s, ct.Want("the same bytes", bytes.Equal(got, s.source.data), true))
	})
}

// The relay has the only copy of a data lot, and so of its hashes.
func TestALittleRoomOutlastsALostOrStalledRelay(t *testing.T) {
	for name, lose := range map[string]func(*cluster.Node) error{"lost": (*cluster.Node).Kill, "stalled": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			inScene(t, func(s *scene) {
				relays := s.Relays()
				ct.Check(s, lose(relays[slices.IndexFunc(relays, func(n *cluster.Node) bool { return n.SignedLots()[1] != "" })]))
				ct.Check(s, s.receive(&stream{}))
				s.wantState("complete")
			})
		})
	}
}

func TestKeptBytesAreVerifiedAndNotFetchedAgain(t *testing.T) {
	inScene(t, func(s *scene) {
		into := &stream{out: slices.Clone(s.source.data[:40*pieceBytes])}
		into.out[5*pieceBytes]++
		ct.Check(s, s.receive(into))
		ct.Check(s, ct.Want("the bytes written", into.written, len(s.source.data)-39*pieceBytes))
	})
}

func TestAPartGetsNoReceipt(t *testing.T) {
	inScene(t, func(s *scene) {
		into, size := &stream{want: s.source.data}, s.source.listing.Entries[1].Size
		got := ct.Must(s.receiveWith(recipient.Options{Into: into.open, Only: []string{"0.dpx"}}))(s)
		ct.Check(s, ct.Want("the same bytes", bytes.Equal(into.out[:size], s.source.data[:size]), true))
		ct.Check(s, ct.Want("the bytes written", into.written, 10*pieceBytes))
		ct.Check(s, ct.Want("complete", got.Complete, false))
		s.wantState("receiving")
	})
}

func TestNoReceiptForBytesThatADestinationLoses(t *testing.T) {
	inScene(t, func(s *scene) {
		if err := s.receive(&stream{spoil: 100}); !errors.Is(err, errChanged) {
			s.Fatalf("got %v", err)
		}
		s.wantState("failed")
		ct.Check(s, s.receive(&stream{spoil: 1}))
		s.wantState("complete")
	})
}

func TestAnAddressNamesASendAsAPathDoes(t *testing.T) {
	inScene(t, func(s *scene) {
		again := ct.Must(s.send(sender.Options{Path: address}))(s)
		ct.Check(s, ct.Want("the rerun's delivery", again.Delivery, s.id))
		ct.Check(s, s.User("alice").Run(s.Context(), "revoke", s.id.String(), "--to", "bob").Err())
		s.source = newMemorySource(2)
		if _, err := s.send(sender.Options{Path: address + "/inner"}); !errors.As(err, new(*sender.RevokedError)) {
			s.Fatalf("a part of the same source goes to a revoked person: %v", err)
		}
		ct.Must(s.send(sender.Options{Path: address + "2"}))(s)
	})
}

func TestAVersionThatBorrowsIsRefusedBeforeAnyWork(t *testing.T) {
	inScene(t, func(s *scene) {
		s.source.data[len(s.source.data)-1]++
		s.id = ct.Must(s.send(sender.Options{Path: address, Replaces: s.id}))(s).Delivery
		if err := s.receive(&stream{}); !fault.Usage.Has(err) {
			s.Fatalf("got %v", err)
		}
		s.wantState("waiting")
	})
}
