package admission_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/core/admission"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func relaysOfSizes(volunteers int, sizes ...int64) (relays []roster.Relay) {
	for i, size := range sizes {
		name := fmt.Sprint(i % volunteers)
		relays = append(relays, roster.Relay{ID: identity.ID{byte(i)}, Addr: "relay:1", Volunteer: name, RankKey: roster.NameRankKey(name), Capacity: size, Uplink: 1e9})
	}
	return relays
}

// inCopies returns the promise of so many copies of some bytes.
func inCopies(bytes int64, copies int) admission.Promise {
	p := admission.Promise{Bytes: bytes * int64(copies)}
	copy(p.Layers[:], slices.Repeat([]int64{bytes}, copies))
	return p
}

// All relays here say that they are full.
func TestWhatAdmissionAllowsIsNoShortage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.Int64Range(1e9, 1e13), 1, 200).Draw(t, "sizes")
		r := roster.New(relaysOfSizes(rapid.IntRange(1, len(sizes)).Draw(t, "volunteers"), sizes...))
		copies := rapid.IntRange(1, 8).Draw(t, "copies")
		limit := admission.Measure(r, copies, 0, placement.MeanLife).Limit
		promise := inCopies(limit/int64(copies), copies)
		room := admission.RoomOn(r, promise)
		if admission.NoteShortage(r, promise).ShortOfRoom() || room.MissingWithoutLargest > 0 && len(r.Volunteers().Keys) > copies {
			t.Fatalf("%+v", room)
		}
	})
}

func TestMissingRoomIsNotHiddenByABoastOrADrain(t *testing.T) {
	sizes := make([]int64, 100)
	for i := range sizes {
		sizes[i] = 10
	}
	relays := relaysOfSizes(99, sizes...)
	relays[1].Capacity, relays[2].Draining = 1e12, true
	r := roster.New(relays)
	if room := admission.RoomOn(r, inCopies(1000, 1)); room != (admission.Room{Promised: 1000, Space: 990, Missing: 10, MissingWithoutLargest: 30}) {
		t.Errorf("%+v", room)
	}
	if short := admission.NoteShortage(r, inCopies(1000, 1)); !short.Within(roster.Filter{Volunteers: []string{"5"}}).ShortOfRoom() || admission.NoteShortage(short, inCopies(990, 1)).ShortOfRoom() {
		t.Error("the roster does not follow the shortage")
	}
}

func TestAShortageLeavesMostOfTheDisksUsedAndATenthFree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const space = 40e9
		promised := rapid.Int64Range(space+1, 2*space).Draw(t, "promised")
		shortage := admission.NoteShortage(roster.New(relaysOfSizes(4, 10e9, 10e9, 10e9, 10e9)), admission.Promise{Bytes: promised}).Shortage()
		copies, lots := 0, 10*int(roster.Severe)
		for lot := range lots {
			if copies += 3; shortage.Hits(lot) {
				copies--
			}
		}
		if fill := float64(promised) * float64(copies) / float64(3*lots) / space; fill < 0.79 || fill > 0.9 && copies > 2*lots {
			t.Fatalf("%d lots get %d copies, which fill %.2f of the disks", lots, copies, fill)
		}
	})
}

// Thirteen relays of 30 MB have the bytes for 189 lots of just over 2 MB, but each takes only 14.
func TestRoomIsMissingOnceWholeLotsDoNotFit(t *testing.T) {
	gate := gateWith(offer(1, 31e6), offer(2, 31e6), offer(3, 31e6))
	for count, short := range map[int]bool{13: true, 14: false} {
		r := roster.New(relays(slices.Repeat([]int64{30e6}, count)...))
		if room := admission.RoomOn(r, gate.PromisedOn(r)); gate.Promised() > room.Space || (room.Missing > 0) != short {
			t.Errorf("%d bytes on %d relays: %+v", gate.Promised(), count, room)
		}
	}
}

// The lots are laid on the disks first, and each disk then gets an end of any length.
func TestTheEndsOfDisksAreNoShortageWhileAllLotsFit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		gate, disks := gateWith(), make([]int64, rapid.IntRange(3, 40).Draw(t, "relays"))
		for n, bytes := range rapid.SliceOfN(rapid.Int64Range(1, 100e6), 1, 4).Draw(t, "packages") {
			o := offer(n, bytes)
			gate.HandedOff(o, start)
			for lot := range o.Geometry.Lots() * o.Copies {
				pieces := int64(o.Geometry.LotRows(lot/o.Copies)) * int64(o.Geometry.PieceBytes+geometry.Align)
				disks[rapid.IntRange(0, len(disks)-1).Draw(t, "holder")] += geometry.Align + pieces
			}
		}
		for i := range disks {
			disks[i] += rapid.Int64Range(0, 3e6).Draw(t, "end")
		}
		if taken := gate.PromisedOn(roster.New(relays(disks...))).Bytes; taken != gate.Promised() {
			t.Fatalf("%d bytes are said to take %d", gate.Promised(), taken)
		}
	})
}

// Lots of one byte go to the emptiest volunteers, those with most copies first, which places as many as can be placed.
func TestMissingRoomIsWhatNoPlacementCanHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		free := rapid.SliceOfN(rapid.OneOf(rapid.Int64Range(1, 12), rapid.Int64Range(1, 300)), 1, 20).Draw(t, "disks")
		lots := rapid.SliceOfN(rapid.IntRange(1, min(len(free), 5)), 1, 40).Draw(t, "copies")
		r := roster.New(relaysOfSizes(len(free), free...))
		var promise admission.Promise
		var homeless int64
		for _, copies := range slices.Backward(slices.Sorted(slices.Values(lots))) {
			slices.Sort(free)
			for layer := range copies {
				promise.Bytes++
				promise.Layers[layer]++
				if disk := &free[len(free)-1-layer]; *disk > 0 {
					*disk--
				} else {
					homeless++
				}
			}
		}
		if room := admission.RoomOn(r, promise); room.Missing != homeless {
			t.Fatalf("%d copies find no place, and the room is %+v", homeless, room)
		}
	})
}

func TestTooFewVolunteersAreNoShortageOfRoom(t *testing.T) {
	if room := admission.RoomOn(roster.New(relaysOfSizes(2, 100, 100)), inCopies(10, 3)); room.MissingWithoutLargest > 0 {
		t.Errorf("%+v", room)
	}
}
