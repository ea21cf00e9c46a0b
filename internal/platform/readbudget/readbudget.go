// Package readbudget bounds the memory of all reads of one node (journal/read-budget.md).
//
// A read reserves memory before it uses it, and waits in arrival order until there is some. A read that has started
// may turn out to need more. So that such reads never wait for each other for ever, one read of a pool at a time may
// exceed the pool's capacity. A read that streams its response can no longer be refused, and may last for hours. So it
// turns a small overdraft into debt, which keeps only the other reads from taking the overdraft.
package readbudget

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/notify"
)

const (
	// minOverdraftLimit suffices for a span of the largest request, even if U+FFFD has replaced each of its bytes.
	minOverdraftLimit = 512 << 20
	// After maxCapacityWait the first read in the queue may exceed the capacity, which slow clients can hold for hours.
	maxCapacityWait = 2 * time.Second
	// maxDebt suffices for a download with a group of the default size limit.
	maxDebt = 48 << 20
	// waitReportInterval limits the time between the calls of the argument of MarkStreaming.
	waitReportInterval = time.Second
)

// ErrExhausted means that a read did not get the memory that it needs.
var ErrExhausted = errors.New("the node's memory for reads is exhausted")

// Budget is divided into pools, because a read in one of them may wait for a read in another.
type Budget struct {
	// Requests is for the API, and Export for the export. Both wait for the Shards pools of all nodes.
	Requests, Export, Shards *Pool
}

// New divides size bytes.
func New(size int64, metrics prometheus.Registerer) Budget {
	budget := Budget{Requests: NewPool(size / 8 * 5), Export: NewPool(size / 8), Shards: NewPool(size / 4)}
	factory := metric.NewFactory(metrics, "flowdedup_read_")
	factory.NewGauge("budget_bytes", "Memory budget of all reads.").Set(float64(size))
	factory.AddGauge("reserved_bytes", "Memory that the running reads have reserved.", func() float64 {
		return float64(budget.Requests.GetReservedSize() + budget.Export.GetReservedSize() + budget.Shards.GetReservedSize())
	})
	return budget
}

// Pool is safe for concurrent use. A nil Pool has no limit.
type Pool struct {
	capacity, overdraftLimit int64
	// queueHead is held by the first of the accounts that wait for their first reservation.
	queueHead *semaphore.Weighted

	mutex sync.Mutex
	// usedSize includes debtSize, the sum over debtors. All debt ends once usedSize is within capacity.
	usedSize, debtSize int64
	debtors            []*Account
	// overdraftOwner, unless nil, has reserved overdraftSize bytes in addition to usedSize.
	overdraftOwner *Account
	overdraftSize  int64
	released       notify.Broadcast
	// waitingCount counts the reservations that wait for released.
	waitingCount atomic.Int64
}

// NewPool returns a pool of capacity bytes.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, overdraftLimit: max(capacity, minOverdraftLimit), queueHead: semaphore.NewWeighted(1)}
}

// GetCapacity returns the capacity in bytes, or 0 for a nil Pool.
func (p *Pool) GetCapacity() int64 {
	if p == nil {
		return 0
	}
	return p.capacity
}

// GetReservedSize returns the sum of the reservations.
func (p *Pool) GetReservedSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedSize + p.overdraftSize
}

// HasWaitingReads reports whether a read is waiting for memory.
func (p *Pool) HasWaitingReads() bool { return p != nil && p.waitingCount.Load() > 0 }

// OpenAccount returns the account for one read, which must call Close.
func (p *Pool) OpenAccount() *Account {
	if p == nil {
		return nil
	}
	return &Account{pool: p, largeStep: semaphore.NewWeighted(1)}
}

// Account holds the reservations of one read. It is safe for concurrent use. A nil Account has no limit.
type Account struct {
	pool *Pool
	// usedSize and debtSize are this account's parts of those of pool.
	usedSize, debtSize int64
	// largeStep is held from BeginLargeStep to EndLargeStep.
	largeStep *semaphore.Weighted
	// reportWait is nil until MarkStreaming.
	reportWait atomic.Pointer[func()]
}

type contextKey struct{}

// WithAccount returns a context whose reads reserve from account.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, contextKey{}, account)
}

// GetAccount returns the account of ctx, or nil.
func GetAccount(ctx context.Context) *Account {
	account, _ := ctx.Value(contextKey{}).(*Account)
	return account
}

// Reserve waits until size bytes are reserved. Its errors wrap ErrExhausted.
func (a *Account) Reserve(ctx context.Context, size int64) error {
	if a == nil || size == 0 {
		return nil
	}
	if !a.hasReservation() {
		if err := a.pool.queueHead.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("%w by other reads: %w", ErrExhausted, err)
		}
		defer a.pool.queueHead.Release(1)
		if size <= a.pool.capacity {
			capacityContext, cancel := context.WithTimeout(ctx, maxCapacityWait)
			defer cancel()
			if a.waitForMemory(capacityContext, size, false) == nil {
				return nil
			}
		}
	}
	return a.waitForMemory(ctx, size, true)
}

func (a *Account) waitForMemory(ctx context.Context, size int64, allowsOverdraft bool) error {
	var ticks <-chan time.Time
	for {
		released, err := a.tryReserve(size, allowsOverdraft && ctx.Err() == nil)
		if released == nil {
			return err
		}
		if ticks == nil {
			ticks = time.Tick(waitReportInterval)
		}
		if reportWait := a.reportWait.Load(); reportWait != nil {
			(*reportWait)()
		}
		a.pool.waitingCount.Add(1)
		select {
		case <-released:
		case <-ticks:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if a.pool.waitingCount.Add(-1); err != nil {
			return fmt.Errorf("%w by other reads: %w", ErrExhausted, err)
		}
	}
}

// MarkStreaming precedes each write of the read's response. From then on, a calls reportWait regularly while it waits
// for memory. That wait ends, because the owner of the overdraft never waits.
func (a *Account) MarkStreaming(reportWait func()) {
	if a == nil {
		return
	}
	a.reportWait.Store(&reportWait)
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.overdraftOwner != a || p.usedSize+p.overdraftSize > p.capacity+maxDebt {
		return
	}
	a.usedSize, p.usedSize = a.usedSize+p.overdraftSize, p.usedSize+p.overdraftSize
	if p.usedSize > p.capacity {
		if a.debtSize == 0 {
			p.debtors = append(p.debtors, a)
		}
		a.debtSize, p.debtSize = a.debtSize+p.overdraftSize, p.debtSize+p.overdraftSize
	}
	p.overdraftOwner, p.overdraftSize = nil, 0
	p.released.NotifyAll()
}

// BeginLargeStep waits until no other goroutine of the read is in a step that may need the whole overdraft. Unless it
// fails, the caller must call EndLargeStep.
func (a *Account) BeginLargeStep(ctx context.Context) error {
	if a == nil {
		return nil
	}
	return a.largeStep.Acquire(ctx, 1)
}

// EndLargeStep ends the step of BeginLargeStep.
func (a *Account) EndLargeStep() {
	if a != nil {
		a.largeStep.Release(1)
	}
}

// HasOverdraft reports whether a exceeds the pool's capacity, by the overdraft or by debt.
func (a *Account) HasOverdraft() bool {
	if a == nil {
		return false
	}
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return a.pool.overdraftOwner == a || a.debtSize > 0
}

func (a *Account) hasReservation() bool {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return a.usedSize > 0 || a.pool.overdraftOwner == a
}

// tryReserve returns a channel if the caller must wait for it and try again.
func (a *Account) tryReserve(size int64, allowsOverdraft bool) (released <-chan struct{}, err error) {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mayOverdraw := p.overdraftOwner == a ||
		p.overdraftOwner == nil && allowsOverdraft && (p.usedSize <= p.capacity || a.reportWait.Load() != nil)
	switch {
	case p.usedSize+size <= p.capacity+min(p.debtSize, maxDebt):
		a.usedSize, p.usedSize = a.usedSize+size, p.usedSize+size
	case !mayOverdraw:
		return p.released.WatchNext(), nil
	case p.overdraftSize+size > p.overdraftLimit:
		return nil, fmt.Errorf("%w: this read needs more than %s; select less, or raise --memory-budget",
			ErrExhausted, humanize.IBytes(uint64(p.overdraftLimit)))
	default:
		p.overdraftOwner, p.overdraftSize = a, p.overdraftSize+size
	}
	return nil, nil
}

// ReserveSpare reserves up to maxCount times unitSize bytes that the read can do without, and returns the count. It
// never waits, and leaves half of the capacity free.
func (a *Account) ReserveSpare(unitSize int64, maxCount int) int {
	if a == nil {
		return maxCount
	}
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := min(max((p.capacity/2-p.usedSize)/unitSize, 0), int64(maxCount))
	a.usedSize, p.usedSize = a.usedSize+count*unitSize, p.usedSize+count*unitSize
	return int(count)
}

// Release returns size bytes, or all that a has if that is less.
func (a *Account) Release(size int64) {
	if a == nil {
		return
	}
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.overdraftOwner == a {
		repaidSize := min(size, p.overdraftSize)
		if size, p.overdraftSize = size-repaidSize, p.overdraftSize-repaidSize; p.overdraftSize == 0 {
			p.overdraftOwner = nil
		}
	}
	size = min(size, a.usedSize)
	a.usedSize, p.usedSize = a.usedSize-size, p.usedSize-size
	a.repayDebt(size)
	if p.usedSize <= p.capacity {
		for _, debtor := range p.debtors {
			debtor.repayDebt(debtor.debtSize)
		}
	}
	p.debtors = slices.DeleteFunc(p.debtors, func(debtor *Account) bool { return debtor.debtSize == 0 })
	p.released.NotifyAll()
}

// repayDebt reduces a.debtSize by up to size. The caller holds the pool's mutex.
func (a *Account) repayDebt(size int64) {
	size = min(size, a.debtSize)
	a.debtSize, a.pool.debtSize = a.debtSize-size, a.pool.debtSize-size
}

// Close releases everything.
func (a *Account) Close() { a.Release(math.MaxInt64) }
