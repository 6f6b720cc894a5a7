package sender

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
	"baton/internal/engine/upload"
	"baton/internal/system/wait"
)

var errOutdated = errors.New("the roll call is too old for a certificate")

// gate checks the conditions of a handoff, and certifies the roll call if they hold.
func (r *run) gate(ctx context.Context, j upload.Certify) (machine.Event, error) {
	if short := r.checkPorts(ctx, j.Call, j.Roster); short != nil {
		r.Progress.WaitOut(short)
		return upload.Certified{Short: true}, nil
	}
	return r.certify(ctx, j.Call)
}

// checkPromises checks all that a handoff promises beside the upload's own copies. It runs before each try to put
// the certificate on record, and returns errOutdated if it has outlasted the roll call. The next roll call can rest
// on the same slow checks, if it comes soon. Both limits then double, so that a send ends even if both are always slow.
func (r *run) checkPromises(ctx context.Context) error {
	began, limit, checkedAt := time.Now(), tuning.ReceiptLife<<r.outdated, r.checkedAt
	if r.checkedAt = (time.Time{}); wait.Since(checkedAt) > limit {
		if err := r.awaitLender(ctx); err != nil {
			return err
		}
		if same, err := r.source.Unchanged(ctx); !same {
			return cmp.Or(err, errTouched)
		}
		checkedAt = time.Now()
	}
	r.clock.Now(ctx) // renews the reading that dates the certificate
	if err := r.followTermsOnce(ctx); err != nil {
		return err
	} else if err := r.followRevocations(ctx); err != nil {
		return err
	}
	if r.Approve != nil && (r.known == nil || r.known.Certificate == nil) {
		if err := r.Approve(ctx); err != nil {
			return err
		}
	}
	if wait.Since(began) > limit {
		r.checkedAt, r.outdated = checkedAt, r.outdated+1
		return errOutdated
	}
	return nil
}

// certify puts the seal and the certificate on record.
func (r *run) certify(ctx context.Context, call custody.RollCall) (machine.Event, error) {
	r.Log.Debug("the roll call is clean", "holders", len(call.Receipts))
	id, key, network, root := r.admitted.ID, r.Home.Key, r.Home.Network.ID, r.root()
	lotRoots, receipts := digest.Join(r.attempt.sealed(r.roots())), codec.Encode(call)
	certificate := sync.OnceValue(func() []signed.Message {
		return []signed.Message{
			signed.Sign(key, network, statement.Seal{Delivery: id, Seq: sealSeq, Root: root, LotRoots: statement.AttachmentHash(lotRoots)}),
			signed.Sign(key, network, statement.Certificate{
				Delivery: id, Seq: certificateSeq + int(r.certificates.Load()), Time: r.clock.FineGuess().UnixMilli(),
				Root: root, Receipts: statement.AttachmentHash(receipts),
			}),
		}
	})
	attachments := [][]byte{lotRoots, receipts}
	var result upload.Certified
	err := r.Progress.Retry(ctx, func() (err error) {
		if err := r.checkPromises(ctx); err != nil {
			return err
		}
		statements := certificate()
		// Each certificate counts against the delivery's limit at the nodes that vote for it, also if too few do.
		if r.known != nil || r.certificates.Load() > 0 {
			err = r.records.Try(ctx, id, statements, attachments)
		}
		if err == nil {
			r.certificates.Add(1)
			err = r.records.Propose(ctx, id, statements, attachments)
		}
		if short, is := errors.AsType[record.Uncredited](err); is {
			result = upload.Certified{Short: true, Unlisted: short.Relays}
			r.Progress.Wait(err.Error())
			return nil
		}
		return err
	})
	if errors.Is(err, errOutdated) {
		return upload.Certified{Outdated: true}, nil
	}
	if err == nil && !result.Short && r.Expires > 0 {
		r.readExpiry(ctx)
	}
	return result, err
}

// readExpiry reads the delivery's expiry from the record. It runs before the last roll call, since nothing slow
// may follow that. The handoff is valid even if the read fails.
func (r *run) readExpiry(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tuning.ReceiptLife)
	defer cancel()
	if known, err := r.records.Read(ctx, r.admitted.ID); err == nil {
		r.expires = known.ExpiresAt
	}
}
