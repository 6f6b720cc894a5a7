package recipient

import (
	"context"
	"fmt"
	"time"

	"baton/internal/core/custody"
	"baton/internal/engine/download"
	"baton/internal/remote/holder"
)

const (
	auditTimeout = 10 * time.Second
	// auditLinger is how long an audit and its report may outlast the download, which is often over first.
	auditLinger = time.Second
)

// audit has a holder read a piece that it has sent wrong. A holder that finds the damage gives the lot up and repairs
// it. Any other is reported to the keepers, since it may pass all their audits.
func (t *transfer) audit(downloading context.Context, job download.Audit) {
	if job.First {
		t.Progress.Warn(fmt.Sprintf("relay %s sent wrong bytes; other holders are asked first from now on", job.Peer.ID.Short()))
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(downloading))
	defer stop()
	defer context.AfterFunc(downloading, func() { time.AfterFunc(auditLinger, stop) })()
	call, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	auditor := holder.Auditor{Client: t.relays.Within(t.record.Holders, t.record.Admitted.Offer), Network: t.Home.Network, Delivery: t.record.Admitted, Ticket: t.me.Ticket}
	answer, err := auditor.AskAt(call, job.Peer, custody.Spot{Lot: job.Piece.Lot.Index, Row: job.Piece.Row})
	if job.First && (err != nil || answer.Lots.Has(job.Piece.Lot.Index)) {
		t.finder.complain(ctx, job.Peer.ID)
	}
}
