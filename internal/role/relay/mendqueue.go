package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/mech/cache"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/nodedir"
)

const maxFinal = 4096

type lotKey struct {
	delivery delivery.ID
	lot      int
}

// A mendJob is an order whose lot is reserved.
type mendJob struct {
	wire.LotOrder
	share.Mend
	stripe []wire.LotOrder
	lot    *lotstore.Lot
	read   int64       // bytes that its rebuild downloaded
	placed atomic.Bool // the sender wants the lot here too, so the mend must not drop it
}

func newMendJob(g geometry.Geometry, order wire.MendOrder, by share.Account) *mendJob {
	mend := share.Mend{By: by, Bytes: g.LotBytes(order.Lot), Fetch: g.LotBytes(order.Lot), Endangered: order.Endangered}
	if len(order.Peers) == 0 {
		mend.Fetch *= int64(g.Data)
	}
	return &mendJob{LotOrder: order.LotOrder, Mend: mend, stripe: order.Stripe}
}

func (j *mendJob) priority() wire.Priority {
	if j.Endangered {
		return wire.Endangered
	}
	return wire.Repair
}

// A mender runs a relay's [share.Orders].
type mender struct {
	final      *cache.Map[lotKey, struct{}] // lots whose rebuild missed the signed root
	rebuilding chan struct{}                // one rebuild reads at a time, for its memory
	damaged    chan struct{}                // wakes the healer
	changed    chan struct{}                // a mend may be able to start

	mu     sync.Mutex
	orders *share.Orders
	jobs   map[*lotstore.Lot]*mendJob
	byMend map[*share.Mend]*mendJob
}

func newMender(node *nodedir.Node) *mender {
	hour := time.Hour / time.Duration(max(node.Network.TimeScale, 1))
	link := node.Relay.Uplink
	if limit := node.Relay.DownloadLimit; limit > 0 {
		link = min(link, limit)
	}
	return &mender{
		final: cache.New[lotKey, struct{}](maxFinal), rebuilding: make(chan struct{}, 1), damaged: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		orders: share.NewOrders(node.Relay.Capacity, link, hour), jobs: map[*lotstore.Lot]*mendJob{}, byMend: map[*share.Mend]*mendJob{},
	}
}

// add queues job for the lot that reserve returns, unless that has one.
func (m *mender) add(job *mendJob, existing *lotstore.Lot, free int64, reserve func() (*lotstore.Lot, error)) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.jobs[existing] != nil {
		return nil
	}
	if !m.orders.Take(&job.Mend, free, time.Now()) {
		return errBusy()
	}
	if job.lot, err = reserve(); err != nil || m.jobs[job.lot] != nil {
		m.orders.End(&job.Mend, share.Outcome{}, time.Now())
		return err
	}
	job.placed.Store(existing != nil)
	m.jobs[job.lot], m.byMend[&job.Mend] = job, job
	signal(m.changed)
	return nil
}

func (m *mender) has(lot *lotstore.Lot) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.jobs[lot] != nil
}

// yield says that the sender has placed lot here.
func (m *mender) yield(lot *lotstore.Lot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if job := m.jobs[lot]; job != nil {
		job.placed.Store(true)
	}
}

// next returns the job whose turn it is, or nil once ctx has ended.
func (m *mender) next(ctx context.Context) *mendJob {
	for ctx.Err() == nil {
		m.mu.Lock()
		job := m.byMend[m.orders.Start(time.Now())]
		m.mu.Unlock()
		if job != nil {
			return job
		}
		select {
		case <-m.changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (m *mender) done(job *mendJob) {
	outcome := share.Outcome{Stored: job.lot.IsSigned(), Read: job.read}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !job.placed.Load() {
		job.lot.Abandon()
	}
	delete(m.jobs, job.lot)
	delete(m.byMend, &job.Mend)
	m.orders.End(&job.Mend, outcome, time.Now())
	signal(m.changed)
}

func (m *mender) len() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.jobs)
}

// alone runs work while no other rebuild reads. Those that wait go in turn.
func (m *mender) alone(ctx context.Context, work func() error) error {
	select {
	case m.rebuilding <- struct{}{}:
		defer func() { <-m.rebuilding }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
