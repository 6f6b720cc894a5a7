package account

import (
	"context"
	"slices"

	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/opening"
	"baton/internal/core/record"
	"baton/internal/home/memo"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
)

// WithFiles returns the proof of r, which is from [Account.Prove], with what an outsider
// needs for [recipient.VerifyFiles]. The user must have sent, received or checked the whole package.
//
// If path is not empty, the package's files are read there, and the proof is locked by all their bytes.
// A home that used commit da7122e or earlier needs that once, since it has noted only a sample of them.
func (a *Account) WithFiles(ctx context.Context, r *record.Record, path string) ([]byte, error) {
	if r.Certificate == nil {
		return nil, fault.Other.Errorf("delivery %s was not handed off, so no files go with its proof", r.ID.Short())
	}
	kept, err := memo.Open(a.Home, r.ID)
	if err != nil {
		return nil, err
	}
	secrets, isSender := opening.Secrets{Listing: kept.Listing()}, r.Sender == a.Home.ID()
	lock, locks := kept.Lock()
	if secrets.Listing == nil || !locks {
		hint := "receive it, or run `baton check` on the files, and then try again"
		if isSender {
			hint = "use the home that sent it, or ask a recipient for the proof"
		} else if _, named := r.Recipient(a.Home.ID()); !named {
			hint = "run `baton check` on the files and then try again, or ask the sender or a recipient for the proof"
		}
		return nil, fault.WithHint(fault.Local.Errorf("this home has no note of the files of delivery %s", r.ID.Short()), hint)
	}
	if !lock.CoversAll() && path == "" {
		return nil, fault.WithHint(
			fault.Local.Errorf("an earlier version of baton noted only a sample of the files of delivery %s, so nearly the same files would open the proof's key", r.ID.Short()),
			"name the files once, with `baton proof "+r.ID.Short()+" --files PATH --out FILE`, or ask someone who still has them for the proof")
	}
	if isSender {
		secrets.Key = crypt.PackageKey(a.Home.Key, r.Admitted.Salt)
	} else if secrets.Key, err = recipient.PackageKey(ctx, a.Receiving(r.ID)); err != nil {
		return nil, err
	}
	lotRoots, err := progress.Await(ctx, a.Progress, func() ([]byte, error) { return a.Records.Attachment(ctx, r.ID, r.Seal.LotRoots) })
	if err != nil {
		return nil, err
	}
	lotRoots = append(slices.Clip(lotRoots), kept.WholeRoots()...)
	if _, err := r.OpenFileRoots(lotRoots); err != nil {
		return nil, fault.WithHint(fault.Local.Errorf("this home's note of the files of delivery %s is damaged", r.ID.Short()), "ask another party for the proof")
	}
	o, err := opening.New(r.ID, lotRoots, secrets, lock)
	if err == nil && path != "" {
		if lock, err = recipient.LockOfFiles(ctx, r, &o, path, a.Progress); err != nil {
			return nil, err
		} else if err = kept.KeepLock(lock); err == nil {
			o, err = opening.New(r.ID, lotRoots, secrets, lock)
		}
	}
	if err != nil {
		return nil, err
	}
	return o.Proof(r, a.Home.Key, a.Home.Network.ID), nil
}
