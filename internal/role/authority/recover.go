package authority

import (
	"context"
	"encoding/hex"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
)

// partsAtOnce hide the round trips of a long link.
const partsAtOnce = 8

// RecoverNotes asks the network for the joins and withdrawals that a folder from a backup has
// no note of, and returns how many notes that changed. It can't learn of invites that are unused.
func (a *Authority) RecoverNotes(ctx context.Context) (int, error) {
	notes, err := a.Invites()
	if err != nil {
		return 0, err
	}
	own, shared := map[string]Issued{}, map[string][]Seats{}
	for _, note := range notes {
		own[note.Serial], shared[note.Family] = note, append(shared[note.Family], note.Seats)
	}
	client := transport.NewClient(a.Key, new(transport.Link))
	defer client.Close()
	records := quorum.New(a.Network, a.Key, client)
	var changed atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for part := 0; part <= math.MaxUint8 && ctx.Err() == nil; part++ {
		group.Go(func() error {
			members, err := records.Joined(ctx, wire.MemberPart(part))
			for _, j := range members {
				if note, news := noteOf(j, own, shared); news && err == nil {
					err = a.Note(note)
					changed.Add(1)
				}
			}
			return err
		})
	}
	err = group.Wait()
	return int(changed.Load()), err
}

// noteOf returns the note that a member needs, unless those that are there will do.
func noteOf(j wire.Joined, own map[string]Issued, shared map[string][]Seats) (note Issued, news bool) {
	serial, family := hex.EncodeToString(j.Serial[:]), hex.EncodeToString(j.Family[:])
	if known, ok := own[serial]; ok {
		news, known.Withdrawn = j.Withdrawn && !known.Withdrawn, true
		return known, news
	}
	for _, seats := range shared[family] {
		if seats.First <= j.Seat && j.Seat < seats.First+seats.Count {
			return note, false
		}
	}
	note = Issued{
		Format: inviteFormat, Serial: serial, Role: j.Role, Name: j.Name, Region: j.Region, Quota: j.Quota,
		Time: time.Now().UTC(), Withdrawn: j.Withdrawn,
	}
	if j.Family != (network.Serial{}) {
		note.Seats = Seats{family, j.Seat, 1}
	}
	return note, true
}
