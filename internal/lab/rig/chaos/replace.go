package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/epoch"
	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
	"baton/internal/role/authority"
)

// addSuccessors gives each record node a machine to follow it, which is held down until then.
func (l *lab) addSuccessors(ctx context.Context, made *cluster.Cluster) error {
	l.operator = made.Operator()
	l.budget.mostUnsound = l.faulty // in a change, a lost disk counts among the f
	for range l.shape.records {
		node, err := made.NewRecordNode(ctx, "")
		if err != nil {
			return err
		}
		node.Command = node.Command[:slices.Index(node.Command, "--network")]
		m, err := l.newMachine(ctx, node)
		if err != nil {
			return err
		}
		m.hold()
		m.absent.Store(true)
		l.check(os.WriteFile(m.logFile(), nil, 0o644)) // a power cut may find it before its first start
		m.card, l.records = node.Card(), append(l.records, m)
	}
	return nil
}

func (l *lab) netDir() string { return filepath.Join(l.work, "net") }

// replaceAll replaces the first record nodes in turn, over the time of the faults.
func (l *lab) replaceAll(ctx context.Context, random *rand.Rand) {
	start, count := time.Now(), l.shape.records
	present := slices.Clone(l.records[:count])
	for turn, i := range random.Perm(count) {
		sleep(ctx, time.Until(start.Add(l.Duration*time.Duration(turn)/time.Duration(count)+between(random, 0, 2*time.Second))))
		fresh := l.records[count+i]
		if err := l.replace(ctx, epoch.Number(turn+1), present, present[i], fresh, random.IntN(3) == 0); err != nil {
			if !errors.Is(err, errStuck) {
				l.check(err)
			}
			return
		}
		present[i] = fresh
	}
}

// replace takes the operators' steps.
func (l *lab) replace(ctx context.Context, number epoch.Number, present []*machine, old, fresh *machine, dead bool) error {
	began, draft := time.Now(), filepath.Join(l.work, fmt.Sprint("draft-", number))
	if dead {
		old.hold()
	}
	err := l.operator.Run(ctx, "network", "change", "--dir", l.netDir(), "--remove", old.addr, "--add", fresh.card).Err()
	if err = errors.Join(err, os.Link(filepath.Join(l.netDir(), authority.DraftFile), draft)); err != nil {
		return err
	}
	fresh.locked(func() error { fresh.command = append(fresh.command, "--network", draft); return nil })
	fresh.absent.Store(false)
	fresh.release()
	for _, m := range present {
		if m != old || !dead {
			m.locked(func() error { return l.operator.Run(ctx, "record", "approve", "--dir", m.dir, draft).Err() })
		}
	}
	change := history.Change{Number: int(number), Joins: fresh.addr, Leaves: old.addr, Done: l.awaitEpoch(ctx, number)}
	l.history.Add(history.Event{Start: began, Change: &change})
	if dead {
		l.history.Add(history.Event{Start: began, Fault: &history.Fault{Kind: "dead until it is replaced", Nodes: []string{old.name}, Live: l.load.Busy()}})
	} else {
		old.hold()
	}
	l.budget.retire(old)
	l.load.Replace(old.addr, fresh.addr)
	if !change.Done {
		return errStuck
	}
	return nil
}

// errStuck ends the changes, and is for the checker to report.
var errStuck = errors.New("a change did not end")

// awaitEpoch reports whether a quorum came to serve in an epoch, within the run's timeout.
func (l *lab) awaitEpoch(ctx context.Context, number epoch.Number) bool {
	ctx, cancel := context.WithTimeout(ctx, l.Duration+l.Timeout)
	defer cancel()
	return l.operator.AwaitEpoch(ctx, l.netDir(), int(number))
}

// noteChains puts in the history the epochs that each party's file has.
func (l *lab) noteChains() {
	files := map[string]string{"the operator": filepath.Join(l.netDir(), authority.NetworkFile)}
	for _, m := range l.machines() {
		files[m.name] = filepath.Join(m.dir, "identity", authority.NetworkFile)
	}
	for _, user := range l.users {
		files[user.ID] = filepath.Join(user.Home, authority.NetworkFile)
	}
	for holder, file := range files {
		n, err := authority.ReadNetwork(file)
		if errors.Is(err, os.ErrNotExist) { // a successor that never ran
			continue
		} else if l.check(err); err == nil {
			l.history.Add(history.Event{Chain: &history.Chain{Holder: holder, Epochs: epochsOf(n)}})
		}
	}
}

func epochsOf(n *network.Network) (epochs []history.Epoch) {
	if n.Previous() != nil {
		epochs = epochsOf(n.Previous())
	}
	e := history.Epoch{Hash: n.Hash().String(), Faulty: n.Faulty}
	for _, peer := range n.Records {
		e.Nodes = append(e.Nodes, peer.ID.String())
	}
	for _, certificate := range n.EpochCertificates(n.Epoch - 1) {
		for _, closing := range certificate.Closings {
			e.Closers = append(e.Closers, closing.Author.ID().String())
		}
	}
	return append(epochs, e)
}
