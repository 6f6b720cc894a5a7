package relay

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/allowance"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const operatorTimeout = 10 * time.Second

var errNotOperator = wire.Forbidden.Refuse("only the relay's operator may ask")

var errDrainCancelled = fault.Other.Errorf("the drain was cancelled")

var errDrainRefused = fault.WithHint(
	fault.Other.Errorf("the record nodes refuse this relay, as they do after a withdrawal, so it can't hand its lots on or learn whether others hold them"),
	"ask the network's operator whether any delivery is short or lost before you delete its folder")

// Status is a relay's report on itself.
type Status = wire.RelayStatus

func (r *relay) serveStatus(ctx context.Context, from identity.ID, _ wire.None) (Status, error) {
	if from != r.node.Key.ID() {
		return Status{}, r.refusal(errNotOperator)
	}
	transport.Waive(ctx) // or a drain that waits would use the monthly limit up
	status := r.status()
	if err := r.node.AskStore(r.checkSameDisk); err != nil {
		status.Trouble, status.Free = err.Error(), 0
	}
	return status, nil
}

func (r *relay) status() Status {
	usage := r.store.Usage()
	status := Status{
		ID: r.node.Key.ID(), Capacity: r.node.Relay.Capacity, Used: usage.Bytes, Free: r.free(),
		Deliveries: len(r.store.Deliveries()), Lots: usage.Signed, Filling: usage.Filling,
		Damaged: usage.Damaged + usage.Missing, Missing: usage.Missing, Lost: usage.Lost, Repairing: r.counts().Repairing, Kept: len(r.keeper.Deliveries()),
		Draining: r.drain.active(), DrainLeft: int(r.drain.left.Load()), Drained: r.drain.finished.Load(), PortNeeded: r.drain.portNeeded.Load(),
	}
	r.noteCarried()
	r.addTraffic(&status)
	if allowanceStatus := r.allowanceStatus.Load(); allowanceStatus.State == allowance.Leaving {
		status.Leaving = r.explain(*allowanceStatus)
	}
	status.Backlog, status.Reach = r.keeper.Backlog().Lots, r.reach.Status()
	status.Trouble, status.Uplink = r.folderTrouble(), r.node.Relay.UplinkStatus()
	if err := r.store.Trouble(); err != nil {
		if disk.Full(err) {
			err = cmp.Or(disk.CheckInodes(r.node.DataDir()), err)
		}
		status.Trouble = strings.TrimSuffix(err.Error()+"; "+status.Trouble, "; ")
	}
	if err := r.follower.Reachability(); err != nil {
		status.Unreachable, status.Refused = err.Error(), r.follower.Refused()
	}
	return status
}

// listenAddr returns the address to listen on. An outbound-only relay listens only locally, for its operator.
func listenAddr(node *nodedir.Node) string {
	if node.Relay.OutboundOnly {
		return node.Local().Addr
	}
	return node.Listen
}

// QueryStatus asks the relay that runs from node's folder on this machine.
func QueryStatus(ctx context.Context, node *nodedir.Node) (Status, error) {
	return operate(ctx, node, wire.Status)
}

// Drain has the relay hand its lots on, and returns once it may be switched off.
// see, if not nil, gets each status meanwhile. If ctx ends, the drain goes on.
func Drain(ctx context.Context, node *nodedir.Node, see func(Status)) error {
	for call, saved := wire.Drain, false; ; {
		status, err := operate(ctx, node, call)
		if err != nil {
			if end, ended := LastDrain(node); ended { // between two calls
				status, err = end.Status, nil
			}
		}
		if saved && !status.Drained && !toldToDrain(node) {
			return errDrainCancelled
		} else if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(node.Dir, drainFile)); err == nil { // ordering the drain again would undo a cancel
			call, saved = wire.Status, true
		}
		if see != nil {
			see(status)
		}
		if status.Drained {
			return nil
		} else if status.Refused && status.DrainLeft > 0 {
			return errDrainRefused
		}
		if wait.Sleep(ctx, leastDrainInterval) != nil {
			return ctx.Err()
		}
	}
}

func operate(ctx context.Context, node *nodedir.Node, call wire.Call[wire.None, Status]) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	client := transport.NewLocalClient(node.Key)
	defer client.Close()
	status, err := transport.Do(ctx, client, node.Calling(), call, wire.None{})
	if err != nil {
		return Status{}, fmt.Errorf("ask the relay: %w", err)
	}
	return status, nil
}
