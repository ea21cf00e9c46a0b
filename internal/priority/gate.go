// Package priority orders a node's CPU work during a burst of requests, which the Go scheduler cannot do: first
// commits and heartbeats, then the requests in arrival order, then the work that no client waits for
// (journal/failover.md).
package priority

import (
	"runtime"
	"sync"
	"time"
)

const (
	minScanSlots = 2

	// Background work pauses while a request has been queued for over maxRequestDelay, for pauseStep at a time.
	maxRequestDelay = 60 * time.Millisecond
	pauseStep       = 20 * time.Millisecond
	// The pauses add up to at most maxPauseBudget plus 1/pauseDivisor of the elapsed time. A longer backlog is
	// overload, which admission ends.
	maxPauseBudget = 2 * time.Second
	pauseDivisor   = 4
	// checkInterval limits the cost of YieldToRequests in short loops.
	checkInterval = time.Millisecond
)

// Gate is safe for concurrent use. A nil Gate delays nothing.
type Gate struct {
	getAppendDelay func() time.Duration
	scanSlots      chan struct{}
	runQueue       runQueue

	mutex        sync.Mutex
	waitingCount int
	// queuedAt is when the oldest waiting scan, or the one before it, was queued.
	queuedAt               time.Time
	pauseBudget            time.Duration
	checkedAt, pausedUntil time.Time
}

// NewGate returns a Gate. getAppendDelay returns the time for which the oldest request has waited for its commit.
func NewGate(getAppendDelay func() time.Duration) *Gate {
	return &Gate{getAppendDelay: getAppendDelay, scanSlots: make(chan struct{}, max(runtime.NumCPU(), minScanSlots))}
}

// BeginScan waits, in call order, until fewer requests are being scanned than there are cores. The others stay out
// of the run queue, in which every step of a commit would wait for all of them.
func (g *Gate) BeginScan() {
	if g == nil {
		return
	}
	select {
	case g.scanSlots <- struct{}{}:
		g.runQueue.detectBacklog()
		return
	default:
	}
	startTime := time.Now()
	g.updateQueue(1, startTime)
	g.scanSlots <- struct{}{}
	g.updateQueue(-1, startTime)
	g.runQueue.yieldProcessor()
}

// EndScan must follow each BeginScan.
func (g *Gate) EndScan() {
	if g != nil {
		<-g.scanSlots
	}
}

func (g *Gate) updateQueue(change int, queuedAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waitingCount == 0 || change < 0 {
		g.queuedAt = queuedAt
	}
	g.waitingCount += change
}

// GetScanDelay returns the time for which the oldest request has waited in BeginScan.
func (g *Gate) GetScanDelay() time.Duration {
	if g == nil {
		return 0
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getScanDelayLocked()
}

func (g *Gate) getScanDelayLocked() time.Duration {
	if g.waitingCount == 0 {
		return 0
	}
	return time.Since(g.queuedAt)
}

// YieldToRequests sleeps while requests are queued. Background work calls it about once per millisecond of CPU time.
func (g *Gate) YieldToRequests() {
	for g != nil {
		pause := g.updatePause()
		if pause <= 0 {
			return
		}
		time.Sleep(pause)
	}
}

// ClearPauseBudget follows a refusal. A node that refuses requests must not delay the work that ends its backlog.
func (g *Gate) ClearPauseBudget() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pauseBudget, g.checkedAt = 0, time.Now()
}

// updatePause returns the remainder of the current pause, which it starts if necessary.
func (g *Gate) updatePause() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(g.checkedAt); elapsed >= checkInterval && !now.Before(g.pausedUntil) {
		g.pauseBudget, g.checkedAt = min(g.pauseBudget+elapsed/pauseDivisor, maxPauseBudget), now
		if g.pauseBudget >= pauseStep && g.getScanDelayLocked()+g.getAppendDelay() > maxRequestDelay {
			g.pauseBudget, g.pausedUntil = g.pauseBudget-pauseStep, now.Add(pauseStep)
		}
	}
	return g.pausedUntil.Sub(now)
}
