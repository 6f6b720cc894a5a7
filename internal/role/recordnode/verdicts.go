package recordnode

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/repair"
	"baton/internal/remote/census"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
	"baton/internal/role/registry"
	"baton/internal/system/wait"
)

const (
	maxJudging    = 8  // deliveries at once
	maxCensusAsks = 64 // calls at once, and idle connections
	// censusTrip stands for the round trip to any relay.
	censusTrip = 300 * time.Millisecond
)

// A judge computes for the operator the same verdicts that senders get, so that no relay's report can hide a loss
// or invent one.
type judge struct {
	*node
	client *transport.Client

	mu       sync.Mutex
	findings map[delivery.ID]finding
}

// A finding is the latest verdict on a delivery.
type finding struct {
	verdict  placement.Verdict
	lostLots int
	passing  bool // the verdict is unknown for the first time, as happens whenever a holder has just died
	checks   custody.Checks
	at       time.Time
	claims   lookup.Checked
}

func (f finding) troubled() bool {
	return f.verdict == placement.Endangered || f.verdict == placement.Lost || f.verdict == custody.Unknown
}

// judgeDeliveries judges those that are handed off, when [passes] says.
func (n *node) judgeDeliveries(ctx context.Context) {
	j := &judge{node: n, client: transport.NewClient(n.key, n.client.Line()), findings: map[delivery.ID]finding{}}
	j.client.KeepIdle(maxCensusAsks)
	defer j.client.Close()
	j.publish()
	period := repair.NewPolicy(n.net.Timers).Linger / 5
	plan := passes{period: period}
	for wait.Sleep(ctx, period/rechecks) == nil {
		began, ids := time.Now(), j.publish()
		now := alarm{warned: n.registry.KeepersWarn(), found: len(ids)}
		due, all := plan.next(began, now)
		if all {
			ids = j.live.handedOff()
		}
		if due {
			j.pass(ctx, ids)
			j.publish()
			plan.took = time.Since(began)
		}
	}
}

func (j *judge) pass(ctx context.Context, ids []delivery.ID) {
	window := holder.NewWindowOf(j.client.Line(), maxCensusAsks)
	var group errgroup.Group
	group.SetLimit(maxJudging)
	for _, id := range ids {
		group.Go(func() error {
			j.sample(ctx, id, window)
			return nil
		})
	}
	_ = group.Wait() // nothing fails
}

// sample computes and notes a new verdict, unless the delivery has ended or the node is stopping.
func (j *judge) sample(ctx context.Context, id delivery.ID, window *holder.Window) {
	rs, err := j.store.replicaState(id)
	if err != nil || rs.Set.Len() == 0 || ctx.Err() != nil {
		return
	}
	rec := rs.Set.Record()
	c := j.censusOf(rec, window)
	report := c.Sample(ctx)
	if rec.Borrows() {
		lostLots := report.Health.Lost // the lender's own finding counts those that are borrowed
		report = report.Plus(j.sampleBorrowed(ctx, rec, window))
		report.Health.Lost = lostLots
	}
	if ctx.Err() == nil && j.live.has(id) {
		j.note(id, report, c.Checked)
	}
}

// sampleBorrowed judges the lots that rec borrows. The verdict is unknown while the node does not know which they are.
func (j *judge) sampleBorrowed(ctx context.Context, rec *record.Record, window *holder.Window) census.Report {
	stated := rec.Patch()
	encoded, readErr := j.store.attachment(rec.ID, stated.Lender)
	opened, openErr := stated.OpenLender(j.net, rec.Sender, encoded)
	lender, err := j.store.replicaState(stated.Base)
	if cmp.Or(readErr, openErr, err) != nil || lender.Set.Len() == 0 {
		return census.Report{Verdict: custody.Unknown}
	}
	c := j.censusOf(lender.Set.Record(), window)
	c.Only, c.Copies = opened.Lots, rec.Admitted.Copies
	return c.Sample(ctx)
}

func (j *judge) censusOf(rec *record.Record, window *holder.Window) *census.Census {
	j.mu.Lock()
	claims := j.findings[rec.ID].claims
	j.mu.Unlock()
	return census.New(census.Config{
		Finder: lookup.Finder{Client: j.client, Network: j.net, Delivery: rec.Admitted}, Terms: rec.Placement(),
		Settled: j.registry.Settled(), Roster: j.registry.Roster(), RoundTrip: censusTrip, Window: window, Routine: true, Checked: claims,
	})
}

func (j *judge) note(id delivery.ID, report census.Report, claims lookup.Checked) {
	j.mu.Lock()
	passing := report.Verdict == custody.Unknown && !j.findings[id].troubled()
	found := finding{report.Verdict, report.Health.Lost, passing, report.Checks, time.Now(), claims}
	news := found.troubled() || j.findings[id].troubled()
	j.findings[id] = found
	j.mu.Unlock()
	if news { // the rest can wait for the end of the pass
		j.publish()
	}
}

// publish tells the registry of the findings on the deliveries that are live, and returns those that are worth another look.
func (j *judge) publish() (troubled []delivery.ID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.findings, func(id delivery.ID, _ finding) bool { return !j.live.has(id) })
	sum := registry.Verdicts{At: time.Now()}
	checked := &sum.Checked
	for id, f := range j.findings {
		if f.troubled() {
			troubled = append(troubled, id)
		}
		switch {
		case f.verdict == placement.Lost:
			sum.Lost, sum.LostLots = sum.Lost+1, sum.LostLots+f.lostLots
		case f.verdict == placement.Endangered:
			sum.Endangered++
		case f.verdict == custody.Unknown && !f.passing:
			sum.Unknown++
		}
		age := custody.Seconds(sum.At.Sub(f.at))
		if f.checks.OldestReadSeconds += age; checked.Judged > 0 {
			f.checks = f.checks.Plus(checked.Checks)
		}
		checked.Judged, checked.OldestSeconds, checked.Checks = checked.Judged+1, max(checked.OldestSeconds, age), f.checks
	}
	checked.Deliveries = max(len(j.live.handedOff()), checked.Judged)
	j.registry.SetVerdicts(sum)
	return troubled
}
