package keeper

import (
	"bytes"
	"context"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// A memory is what a keeper saves of the deliveries that are in trouble. With it, a restart neither stops the repair of
// their endangered lots, nor reports that nothing is short, while the keeper gathers the holders again. It is only a
// hint: relays check each order, so a file that is lost, old or damaged costs nothing else.
type memory struct {
	Saved    int64 // in Unix seconds
	Troubles codec.List[trouble]
}

type trouble struct {
	Delivery   delivery.ID
	Endangered delivery.LotSet
	Backlog    wire.Backlog // only its short and endangered lots
}

// recall loads [Config.MemoryFile]. The holders have as long to call again as they have to reach a new keeper.
func (k *Keeper) recall(now time.Time) {
	data, _ := disk.ReadFile(k.MemoryFile) // there is seldom one
	saved, err := codec.Decode[memory](data)
	if err != nil || now.Sub(time.Unix(saved.Saved, 0)).Abs() > k.policy.Linger {
		return
	}
	k.recalled, k.recalledUntil = map[delivery.ID]trouble{}, now.Add(2*k.fillTime())
	for _, t := range saved.Troubles {
		k.recalled[t.Delivery] = t
	}
}

// stillRecalled returns the saved troubles of the deliveries whose holders have not been gathered yet. The caller holds
// the lock.
func (k *Keeper) stillRecalled(now time.Time) (troubles []trouble) {
	for id, t := range k.recalled {
		if d := k.duties[id]; now.After(k.recalledUntil) || d != nil && d.Filled() {
			delete(k.recalled, id)
		} else {
			troubles = append(troubles, t)
		}
	}
	return troubles
}

func (k *Keeper) troubles() (troubles []trouble) {
	k.locked(func(now time.Time) {
		troubles = k.stillRecalled(now)
		for id, d := range k.duties {
			if !d.Filled() || !d.Short(now) {
				continue
			}
			if b, endangered := d.Backlog(now), d.Endangered(now); b.Lots > 0 || endangered.Len() > 0 {
				troubles = append(troubles, trouble{id, endangered, wire.Backlog{Lots: b.Lots, Endangered: b.Endangered}})
			}
		}
	})
	slices.SortFunc(troubles, func(a, b trouble) int { return bytes.Compare(a.Delivery[:], b.Delivery[:]) })
	return troubles
}

// remember writes [Config.MemoryFile] while some delivery is in trouble, once more after that, and as ctx ends.
func (k *Keeper) remember(ctx context.Context) {
	var troubled bool
	k.locked(func(time.Time) { troubled = len(k.recalled) > 0 })
	for running := true; running; {
		running = wait.Sleep(ctx, max(k.policy.Probe/4, time.Second)) == nil
		troubles := k.troubles()
		if len(troubles) == 0 && !troubled {
			continue
		}
		err := k.Node.CheckIdentity()
		if err == nil {
			err = disk.WriteFile(k.MemoryFile, codec.Encode(memory{time.Now().Unix(), troubles}), 0o600)
		}
		if troubled = len(troubles) > 0 || err != nil; err != nil {
			k.Log.Debug("could not save which lots are endangered; a restart will find them again", "err", err)
		}
	}
}
