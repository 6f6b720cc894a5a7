package sender

import (
	"context"
	"errors"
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
)

// certify puts the seal and the certificate on record.
func (r *run) certify(ctx context.Context, call custody.RollCall) (machine.Event, error) {
	r.Log.Debug("the roll call is clean", "holders", len(call.Receipts))
	id, key, network, root := r.admitted.ID, r.Home.Key, r.Home.Network.ID, r.root()
	lotRoots, receipts := digest.Join(r.attempt.sealed(r.roots())), codec.Encode(call)
	statements := []signed.Message{
		signed.Sign(key, network, statement.Seal{Delivery: id, Seq: sealSeq, Root: root, LotRoots: statement.AttachmentHash(lotRoots)}),
		signed.Sign(key, network, statement.Certificate{
			Delivery: id, Seq: certificateSeq + int(r.certificates.Load()), Time: time.Now().UnixMilli(),
			Root: root, Receipts: statement.AttachmentHash(receipts),
		}),
	}
	attachments := [][]byte{lotRoots, receipts}
	var result upload.Certified
	err := r.Progress.Retry(ctx, func() (err error) {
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
