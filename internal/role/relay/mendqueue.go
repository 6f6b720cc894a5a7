package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
	"baton/internal/mech/cache"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/nodedir"
)

const (
	maxMends    = 512 // queued and running
	mendWorkers = 16
	maxFinal    = 4096
	// A relay takes on a quarter of its capacity in mends at once, and as much
	// again each hour, so that a partition can't fill every disk before it heals.
	mendShare      = 4
	leastMendBurst = 2 << 30 // more than the largest lot
	mendUnit       = 1 << 10
)

type lotKey struct {
	delivery delivery.ID
	lot      int
}

// A mendJob is an order whose lot is reserved.
type mendJob struct {
	wire.MendOrder
	lot    *lotstore.Lot
	fetch  int64       // bytes that it will download
	placed atomic.Bool // the sender wants the lot here too, so the mend must not drop it
}

func (j *mendJob) priority() wire.Priority {
	if j.Endangered {
		return wire.Endangered
	}
	return wire.Repair
}

// A mender is the bounded queue of mends.
type mender struct {
	link       int64                        // bytes a second
	budget     *rate.Limiter                // in mendUnits
	final      *cache.Map[lotKey, struct{}] // lots whose rebuild missed the signed root
	rebuilding chan struct{}                // one rebuild at a time, for its memory
	damaged    chan struct{}                // wakes the healer

	urgent, routine chan *mendJob
	turns           atomic.Int64

	mu     sync.Mutex
	jobs   map[*lotstore.Lot]*mendJob
	queued int64 // the sum of their fetch
}

func newMender(node *nodedir.Node) *mender {
	burst := max(node.Relay.Capacity/mendShare, leastMendBurst) / mendUnit
	hour := time.Hour / time.Duration(max(node.Network.TimeScale, 1))
	link := node.Relay.Uplink
	if limit := node.Relay.DownloadLimit; limit > 0 {
		link = min(link, limit)
	}
	return &mender{
		link:   link,
		budget: rate.NewLimiter(rate.Limit(float64(burst)/hour.Seconds()), int(burst)),
		final:  cache.New[lotKey, struct{}](maxFinal), rebuilding: make(chan struct{}, 1), damaged: make(chan struct{}, 1),
		urgent: make(chan *mendJob, maxMends), routine: make(chan *mendJob, maxMends), jobs: map[*lotstore.Lot]*mendJob{},
	}
}

// add queues a job for the lot that reserve returns, unless it has one. The last
// quarter of the queue is kept for endangered lots.
func (m *mender) add(order wire.MendOrder, existing *lotstore.Lot, g geometry.Geometry, reserve func() (*lotstore.Lot, error)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.jobs[existing] != nil {
		return nil
	}
	queue, limit := m.routine, maxMends*3/4
	if order.Endangered {
		queue, limit = m.urgent, maxMends
	}
	fetch := g.LotBytes(order.Lot)
	cost := int(fetch/mendUnit) + 1
	if len(order.Peers) == 0 {
		fetch *= int64(g.Data)
	}
	if len(m.jobs) >= limit || placement.Busy(m.queued, m.link, order.Endangered) || m.budget.Tokens() < float64(cost) {
		return errBusy()
	}
	lot, err := reserve()
	if err != nil {
		return err
	}
	m.budget.ReserveN(time.Now(), cost)
	job := &mendJob{MendOrder: order, lot: lot, fetch: fetch}
	m.queued += fetch
	job.placed.Store(existing != nil)
	m.jobs[lot] = job
	queue <- job
	return nil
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
	first := m.urgent
	if m.turns.Add(1)%fairTurn == 0 {
		first = m.routine
	}
	select {
	case job := <-first:
		return job
	default:
	}
	select {
	case job := <-m.urgent:
		return job
	case job := <-m.routine:
		return job
	case <-ctx.Done():
		return nil
	}
}

func (m *mender) done(job *mendJob) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !job.placed.Load() {
		job.lot.Abandon()
	}
	delete(m.jobs, job.lot)
	m.queued -= job.fetch
}

func (m *mender) len() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.jobs)
}

// alone runs work while no other rebuild does.
func (m *mender) alone(ctx context.Context, work func() error) error {
	select {
	case m.rebuilding <- struct{}{}:
		defer func() { <-m.rebuilding }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
