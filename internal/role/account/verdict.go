package account

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/remote/follow"
	"baton/internal/remote/holder"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// Unknown is the verdict on a delivery whose relays could not be asked, or not in time.
const Unknown = custody.Unknown

const (
	// judgeTime lets silent keepers and holders time out, and keeps a query within its 15 s.
	judgeTime = 9 * time.Second
	// judgeGap lets a long list go on while its verdicts keep coming.
	judgeGap = 3 * time.Second
	// judgedAtOnce is how many deliveries are judged at the same time. They share the user's bandwidth.
	judgedAtOnce = 16
)

// held reports whether the relays are meant to hold it for the viewer.
func (s Status) held() bool {
	return !s.Released && !s.OnlyLent && !s.Cancelled && (s.MyStanding != record.Revoked || s.AsDeputy) && (s.State == record.InCustody || s.State == record.Delivered)
}

// Judge sets Custody and Checked in those of statuses that the relays are meant to hold. The
// record can't say that, since it does not change when holders leave.
func (a *Account) Judge(ctx context.Context, statuses []Status) {
	a.judge(ctx, statuses, recipient.Verdict)
}

// JudgeList is like [Account.Judge], but starts from the keepers' summaries if there are several statuses.
func (a *Account) JudgeList(ctx context.Context, statuses []Status) {
	if len(statuses) == 1 {
		a.Judge(ctx, statuses)
	} else {
		a.judge(ctx, statuses, recipient.Glance)
	}
}

func (a *Account) judge(ctx context.Context, statuses []Status, verdict func(context.Context, recipient.Options, *holder.Window) (recipient.CustodyReport, error)) {
	tracker := progress.From(ctx)
	ctx, cancel := tracker.Deadline(progress.With(ctx, tracker), judgeTime, judgeGap)
	defer cancel()
	ctx, stop := transport.WhileMoving(ctx, judgeTime) // so that the time for the answers' bytes does not count
	defer stop()
	quiet := a.Reporting(progress.New(func(string) {}))
	roster := wait.OnceValues(func() (follow.Survey, error) {
		return follow.Ask(ctx, a.Home.Network, a.Client, a.Home.RosterFile())
	})
	window := holder.NewWindow(a.Client.Line())
	var group errgroup.Group
	group.SetLimit(judgedAtOnce)
	var queued atomic.Int64
	for i, s := range slices.Backward(statuses) { // the newest first
		if !s.held() {
			continue
		}
		statuses[i].Custody, statuses[i].Checked = Unknown, Checked{}
		queued.Add(1)
		group.Go(func() error {
			options := quiet.Receiving(s.Delivery)
			options.Roster = func(context.Context) (follow.Survey, error) { return roster() }
			if report, err := verdict(ctx, options, window); err == nil && !report.Postponed {
				held := custodyOf(s.Delivery, report)
				statuses[i].Custody, statuses[i].Checked = held.Verdict, held.Checked
			}
			if statuses[i].Custody != Unknown && queued.Load() > judgedAtOnce { // a long list goes on while verdicts come
				tracker.Advance(0)
			}
			return nil
		})
	}
	_ = group.Wait() // what failed is Unknown
}

// Judged is like [Account.Judge], for one delivery.
func (a *Account) Judged(ctx context.Context, s Status) Status {
	one := []Status{s}
	a.Judge(ctx, one)
	return one[0]
}

// InDanger reports whether s was judged to be endangered or lost.
func (s Status) InDanger() bool {
	return s.Custody == placement.Endangered || s.Custody == placement.Lost
}
