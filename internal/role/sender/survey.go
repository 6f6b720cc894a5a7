package sender

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/machine"
	"baton/internal/engine/upload"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
)

// surveyTime bounds each call of a survey. A relay that misses it only costs a
// new copy of its lots.
const surveyTime = 5 * time.Second

func (r *run) finder() lookup.Finder {
	return lookup.Finder{Client: r.Client.Within(r.holders(), r.attempt.terms()), Network: r.Home.Network, Delivery: r.admitted}
}

// surveyor returns a finder that leaves no connection open, since the upload may need all the connections that its
// router allows.
func (r *run) surveyor() lookup.Finder {
	finder := r.finder()
	finder.Client = finder.Client.Fleeting()
	return finder
}

// survey finds what the relays of an earlier run still hold, and the copies that
// keepers have made meanwhile.
func (r *run) survey(ctx context.Context, job upload.Survey) (machine.Event, error) {
	found, err := r.askEach(ctx, job.Roster, job.Relays, job.AtOnce)
	if err != nil || len(found) == len(job.Relays) && !job.Repairers {
		return upload.Surveyed{Found: found}, err
	}
	findCtx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	holders, err := r.surveyor().Find(findCtx, job.Roster)
	if err := r.checkReleased(err); err != nil {
		return nil, err
	}
	var repairers []identity.ID
	for _, h := range holders.All() {
		if !slices.Contains(job.Relays, h.ID) {
			repairers = append(repairers, h.ID)
		}
	}
	more, err := r.askEach(ctx, job.Roster, repairers, job.AtOnce)
	return upload.Surveyed{Found: append(found, more...)}, err
}

// askEach returns a finding for each of the relays that answers.
func (r *run) askEach(ctx context.Context, relays *roster.Roster, ids []identity.ID, atOnce int) ([]upload.Finding, error) {
	found, auditor := make([]upload.Finding, len(ids)), holder.Auditor(r.surveyor())
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, id := range ids {
		entry, listed := relays.Get(id)
		if !listed {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, surveyTime)
			defer cancel()
			answer, err := auditor.Ask(ctx, entry.Peer(), holder.NewNonce())
			if err == nil || wire.Unknown.Has(err) {
				found[i] = upload.Finding{Relay: id, Signed: answer.Lots, Filling: answer.Filling, Placed: answer.Placement.Lots.Union(answer.Placements.Lots())}
			}
			return r.checkReleased(err)
		})
	}
	err := errors.Join(group.Wait(), context.Cause(ctx))
	return slices.DeleteFunc(found, func(f upload.Finding) bool { return f.Relay == identity.ID{} }), err
}

// errOtherRoots is [encode.ErrChanged] for rows that the journal has lost since their sync.
var errOtherRoots = errors.New("relays hold other bytes of the source, which an earlier run has signed")

// signedOtherRoots reports whether a relay whose receipt does not match this run's roots can show the sender's own
// signature on other roots. It tries one lot, so a later roll call may find what this one misses.
func (r *run) signedOtherRoots(ctx context.Context, id identity.ID, lots delivery.LotSet) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	relays, err := r.fetchRoster(ctx)
	if err != nil {
		return false
	}
	relay, _ := relays.Get(id)
	answer, _ := holder.Auditor(r.surveyor()).Ask(ctx, relay.Peer(), holder.NewNonce(), lots.At(rand.N(lots.Len()))) // it has no roots after an error
	earlier, err := r.admitted.OpenRoots(answer.StripeRoots)
	g := r.encoder.Geometry
	return err == nil && !slices.Equal(earlier.Roots, r.roots()[g.Lot(earlier.Stripe, 0):][:g.Width()])
}
