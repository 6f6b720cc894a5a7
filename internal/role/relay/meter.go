package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/allowance"
	"baton/internal/core/fault"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// TrafficFile stores the month's traffic. It is in the node's folder, so that a new disk brings no new allowance.
const TrafficFile = "traffic.json"

const (
	// trafficBytes is the file's size, whatever the numbers in it.
	trafficBytes = 1024
	// Under a monthly limit, traffic is saved to disk before it is spent, in leases of 1/leasesPerLimit of the
	// limit. One lease is the most that a crash can cost.
	leasesPerLimit = 500
	// The wall clock has jumped, or the machine has slept, once it is this far from the monotonic clock.
	clockSlip = time.Minute
	// Traffic waits this long for a write. It is then counted in memory until the disk answers.
	saveTimeout = 3 * time.Second
)

var errSpent = errors.New("the relay has used up its monthly limit")

// A tally is what a relay has cost and carried, over all its starts.
type tally struct {
	allowance.Ledger
	wire.Carried
	// Terms are those under which the relay last ran, without their zone. It is nil if they are not known.
	Terms *allowance.Terms `json:"terms,omitempty"`
	Grace allowance.Grace  `json:"grace,omitzero"` // from the last change of terms
}

// A meter counts a relay's traffic, stops it at the limit, and knows the time.
type meter struct {
	node  *nodedir.Node
	terms allowance.Terms
	// askUpTo is the month's traffic up to which the meter still asks the record nodes for the time.
	askUpTo int64
	// visitUpTo is the month's traffic up to which the relay may interrupt a rest to drain.
	visitUpTo int64

	cost, leased atomic.Int64 // bytes since the process began: spent, and allowed before the next save
	reserveAt    atomic.Int64 // the cost at which only the reserve for handing on is left, as last judged

	mu      sync.Mutex
	tally   tally
	booked  int64     // the part of cost that is in the tally
	ticked  time.Time // when the tally was brought up to date
	told    time.Time // the record nodes' time at askedAt
	askedAt time.Time // by this machine's clock
	sure    bool      // this machine's clock has run evenly since then
	unsaved error     // why the last write failed
	closed  bool      // the file now belongs to the next start
	visited time.Time // when a rest was last broken off for a drain

	stalled <-chan error // the outcome of a write that has outlasted saveTimeout
}

// askBytes is enough to ask every record node the time.
const askBytes = 128 << 10

// visitBytes is enough for an empty relay to drain.
const visitBytes = 1 << 20

func openMeter(node *nodedir.Node) (*meter, error) {
	m := &meter{node: node, terms: node.Relay.Terms, ticked: time.Now()}
	data, err := disk.ReadFile(m.path())
	if err == nil {
		err = json.Unmarshal(data, &m.tally)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && m.terms.MonthlyLimit > 0 {
		return nil, fault.WithHint(fault.Local.Errorf("read this month's traffic from %s: %w", m.path(), err), "to count from zero, delete that file")
	}
	// A relay that starts past a lowered limit must still learn how many days went by while it was off.
	if m.askUpTo = m.terms.MonthlyLimit; m.tally.Month() >= m.askUpTo {
		m.askUpTo += m.tally.Month() - m.terms.Ceiling()
	}
	m.askUpTo = max(m.askUpTo, m.tally.Month()+askBytes) // and so must a relay that is just under its limit
	m.visitUpTo = max(m.askUpTo, m.tally.Month()+visitBytes)
	return m, nil
}

func (m *meter) path() string { return filepath.Join(m.node.Dir, TrafficFile) }

// line returns a line whose traffic stops once the month's total has reached ceiling.
func (m *meter) line(ceiling int64) *transport.Line {
	line := transport.NewLine(m.node.Relay.UploadLimit, m.node.Relay.DownloadLimit)
	line.Refund = func(bytes int) { m.cost.Add(-allowance.Cost(bytes)) }
	line.Toll = func(bytes int) error {
		cost := allowance.Cost(bytes)
		if total := m.cost.Add(cost); m.terms.MonthlyLimit > 0 && total > m.leased.Load() {
			return m.lease(total, cost, ceiling)
		}
		return nil
	}
	return line
}

// lease lets the traffic go on beyond total, of which the last cost is new. A failed save does not stop the
// traffic, since the relay may have the last copy of a lot.
func (m *meter) lease(total, cost, ceiling int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if total <= m.leased.Load() {
		return nil
	}
	now := m.update()
	month, leaseUpTo := m.tally.Month(), m.terms.Ceiling()
	if time.Since(m.visited) < visitTime {
		ceiling, leaseUpTo = m.visitUpTo, m.visitUpTo
	}
	ceiling, leaseUpTo = m.tally.Grace.Ceiling(ceiling, now), m.tally.Grace.Ceiling(leaseUpTo, now)
	if m.closed || month-cost >= ceiling {
		m.cost.Add(-cost)
		return errSpent
	}
	ahead := max(0, min(m.terms.MonthlyLimit/leasesPerLimit, leaseUpTo-month))
	_ = m.save(ahead) // a failure shows in trouble
	m.leased.Store(m.booked + ahead)
	return nil
}

// beginVisit lets the traffic go on for visitTime, unless it did so within pause, or too little is left.
func (m *meter) beginVisit(pause time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.update()
	if time.Since(m.visited) <= visitTime+pause || m.terms.MonthlyLimit > 0 && m.tally.Month()+askBytes > m.visitUpTo {
		return false
	}
	m.visited = time.Now()
	return true
}

func (m *meter) visiting() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.visited) < visitTime
}

// update brings the tally up to date, and returns the time: the record nodes', if they have told it.
func (m *meter) update() time.Time {
	now, cost := time.Now(), m.cost.Load()
	m.tally.Spend(cost - m.booked)
	m.tally.Pass(now.Sub(m.ticked))
	m.booked, m.ticked = cost, now
	if m.told.IsZero() {
		return now
	}
	steady, wall := now.Sub(m.askedAt), now.Round(0).Sub(m.askedAt)
	now = m.told.Add(steady)
	if m.sure = m.sure && (wall-steady).Abs() < clockSlip; m.sure {
		m.tally.Date(now)
	}
	return now
}

// save writes the tally, with some bytes that are yet to be spent.
func (m *meter) save(ahead int64) error {
	if m.stalled != nil {
		select {
		case m.unsaved = <-m.stalled:
			m.stalled = nil
		default:
			return m.unsaved
		}
	}
	saved := m.tally
	saved.Spend(ahead)
	data, _ := json.Marshal(saved) // it has only numbers and a time
	data = fmt.Appendf(nil, "%-*s\n", trafficBytes-1, data)
	written := make(chan error, 1)
	go func() { written <- m.write(data) }()
	select {
	case m.unsaved = <-written:
	case <-time.After(saveTimeout):
		m.stalled, m.unsaved = written, fmt.Errorf("write down the traffic: the disk has not finished in %s", saveTimeout)
	}
	return m.unsaved
}

func (m *meter) write(data []byte) error {
	if err := disk.WriteFile(m.path(), data, 0o600); err != nil && overwrite(m.path(), data) != nil {
		return fmt.Errorf("write down the traffic: %w", err)
	}
	return nil
}

// overwrite rewrites the file in place. That needs no room on a full disk, on which only the deletion of ended
// deliveries may free any.
func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, disk.Sync(file), file.Close())
}

// trouble returns why traffic under a limit is counted only in memory.
func (m *meter) trouble() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.terms.MonthlyLimit == 0 {
		return nil
	}
	return m.unsaved
}

// settle saves exactly what was spent, and gives up the rest of the lease.
func (m *meter) settle() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leased.Store(0)
	m.update()
	return m.save(0)
}

// close settles for the last time. Nothing is spent under a limit, or written, after it.
func (m *meter) close() error {
	m.mu.Lock()
	m.closed = true
	m.mu.Unlock()
	return m.settle()
}

func (m *meter) setCarried(total wire.Carried) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.Carried = total
}

// read returns the tally and the time.
func (m *meter) read() (tally, time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.update()
	return m.tally, now
}

// noteTerms saves the terms of this start. If they are new, a relay that holds so many bytes gets its [allowance.Grace].
func (m *meter) noteTerms(held int64, others *roster.Roster) {
	m.mu.Lock()
	defer m.mu.Unlock()
	earlier, terms := m.tally.Terms, allowance.Terms{MonthlyLimit: m.terms.MonthlyLimit, Hours: m.terms.Hours}
	if earlier != nil && *earlier == terms {
		return
	}
	if now := m.update(); earlier != nil {
		m.tally.Grace = terms.GraceAfter(*earlier, m.tally.Grace, &m.tally.Ledger, now, held, m.node.Relay.Rate(), terms.Rush(now, others))
	}
	m.tally.Terms = &terms
	m.leased.Store(0)
	_ = m.save(0) // a failure shows in trouble
}

// judge returns the relay's status under its limit and hours, given the bytes that it holds.
func (m *meter) judge(held int64, others *roster.Roster) (allowance.Status, time.Time) {
	cost := m.cost.Load()
	tally, now := m.read()
	m.reserveAt.Store(cost + m.terms.BeyondReserve(&tally.Ledger, held))
	allowanceStatus := m.terms.Judge(&tally.Ledger, now, held, m.node.Relay.Rate(), m.terms.Rush(now, others))
	allowanceStatus = tally.Grace.Soften(allowanceStatus, m.terms, &tally.Ledger, now)
	if m.trouble() != nil && m.settle() != nil { // a restart would forget what the relay spends, so it takes no new lots
		allowanceStatus.Intake = 0
	}
	return allowanceStatus, now
}

// learnTime asks the record nodes for the time, unless it was told within a day.
func (m *meter) learnTime(ctx context.Context) error {
	m.mu.Lock()
	m.update()
	known := m.sure && time.Since(m.askedAt) < 24*time.Hour
	m.mu.Unlock()
	if known {
		return nil
	}
	client := transport.NewClient(m.node.Key, m.line(m.askUpTo))
	defer client.Close()
	told, err := follow.AskTime(ctx, m.node.Network, client)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.told, m.askedAt, m.sure = told, time.Now(), true
	}
	return err
}

// keepTime keeps the time up to date, and saves the traffic now and then, until ctx ends. An idle relay's little
// traffic can wait, so that its disk can sleep.
func (m *meter) keepTime(ctx context.Context) {
	const settleEvery, settleIdleEvery, idleBytes = 10 * time.Minute, 12 * time.Hour, 256 << 20
	pauses := wait.Backoff{First: max(m.node.Network.Timers.CheckIn, idleInterval), Longest: settleEvery}
	settled, settledCost := time.Now(), int64(0)
	for wait.Sleep(ctx, pauses.Next()) == nil {
		err := m.learnTime(ctx)
		if since, cost := time.Since(settled), m.cost.Load(); since > settleIdleEvery || since > settleEvery && cost-settledCost > idleBytes {
			err, settled, settledCost = cmp.Or(m.settle(), err), time.Now(), cost
		}
		if err == nil {
			pauses.Reset()
		}
	}
}
