package account

// A ref is a job's own name for a send. The home ties it to the delivery before any node hears of that, so no repeat of
// the job can make a second one. It is never sent.

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/home/note"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
)

const refKind, deliveryFile, hashListFile, refFile = "refs", "delivery.1", "hashlist.1", "ref.1"

// RefOf returns the ref with which this home has sent a delivery, or "".
func RefOf(h *home.Home, id delivery.ID) string {
	ref, _ := note.Read[string](h, memo.Kind, id.String(), refFile)
	return ref
}

// SendOnce is [Account.Send] for a job that may be repeated. Once a delivery is handed off under ref, it only reports
// that one, whatever has become of the files. If that delivery was cancelled or has expired, it fails. hashList is
// the file that options.Hashed writes, or "". A repeat does not write it again, since that would need the files.
func (a *Account) SendOnce(ctx context.Context, ref, hashList string, options sender.Options) (sender.Result, error) {
	if ref == "" {
		return a.Send(ctx, options)
	}
	key := digest.Sum("ref", []byte(ref)).String()[:32]
	dir, err := a.Home.WorkDir(refKind, key)
	if err != nil {
		return sender.Result{}, err
	}
	unlock, err := disk.Lock(filepath.Join(dir, "lock"), "send --ref "+ref)
	if err != nil {
		return sender.Result{}, fault.Later.Wrap(err)
	}
	defer unlock()
	sent, err := a.handedOffAs(ctx, ref, key)
	if err != nil {
		return sender.Result{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.Resume, options.Spent = cmp.Or(sent, options.Resume), sent != delivery.ID{}
	adopt := func(id delivery.ID) error {
		if sent != (delivery.ID{}) && id != sent {
			return refSpent(ref, sent, "can't be completed from these files")
		}
		return a.tie(ref, key, id)
	}
	options.Offered = func(id delivery.ID) {
		if err := adopt(id); err != nil {
			cancel(err)
		}
	}
	options.Resumed = options.Offered
	if listed, _ := note.Read[[]byte](a.Home, refKind, key, hashListFile); sent != (delivery.ID{}) && string(listed) == hashList {
		options.Hashed = nil
	}
	result, err := a.Send(ctx, options)
	switch {
	case err != nil && ctx.Err() != nil:
		return result, context.Cause(ctx)
	case fault.Usage.Has(err) && sent != delivery.ID{}:
		return result, fault.WithHint(err, "the ref "+printable.Argument(ref)+" stands for that delivery; give another send a ref of its own")
	case err != nil:
		return result, err
	}
	result.Repeated = result.Repeated || sent == result.Delivery
	if err := adopt(result.Delivery); err != nil || options.Hashed == nil { // an earlier send may have handed it off
		return result, err
	}
	return result, fault.Local.Wrap(note.Write(a.Home, refKind, key, hashListFile, []byte(hashList)))
}

// handedOffAs returns the delivery that is handed off under a ref, or zero if the job is still to be done.
func (a *Account) handedOffAs(ctx context.Context, ref, key string) (none delivery.ID, _ error) {
	id, kept := note.Read[delivery.ID](a.Home, refKind, key, deliveryFile)
	if !kept {
		file := filepath.Join(a.Home.WorkPath(refKind, key), deliveryFile)
		if _, err := os.Lstat(file); !os.IsNotExist(err) {
			return none, fault.WithHint(fault.Local.Errorf("%s can't be read, so this job may have been sent before", printable.Text(file)), "look at `baton sent`, and delete that file to send it")
		}
		return none, nil
	}
	known, err := a.Read(ctx, id, "")
	switch {
	case fault.NotFound.Has(err):
		return none, nil
	case err != nil:
		return none, err
	case known.State == record.Cancelled:
		if gaveWay, err := sender.GaveWay(a.Home, id); err != nil || gaveWay && known.Certificate == nil {
			return none, err
		}
		return none, refSpent(ref, id, "was cancelled")
	case known.Certificate == nil:
		return none, nil
	case known.State == record.Expired:
		return none, refSpent(ref, id, "has expired")
	}
	return id, nil
}

func refSpent(ref string, id delivery.ID, how string) error {
	return fault.WithHint(fault.NotFound.Errorf("the ref %s stands for delivery %s, which %s", printable.Argument(ref), id.Short(), how), "to send it anew, give it another ref")
}

// tie notes a ref's delivery, and the delivery's ref unless it has one.
func (a *Account) tie(ref, key string, id delivery.ID) error {
	if tied, _ := note.Read[delivery.ID](a.Home, refKind, key, deliveryFile); tied == id {
		return nil
	}
	switch first := RefOf(a.Home, id); {
	case first == "":
		if err := note.Write(a.Home, memo.Kind, id.String(), refFile, ref); err != nil {
			return fault.Local.Wrap(err)
		}
	case first != ref:
		a.Progress.Warn("the events of delivery " + id.Short() + " carry its first ref, " + printable.Argument(first))
	}
	return fault.Local.Wrap(note.Write(a.Home, refKind, key, deliveryFile, id))
}
