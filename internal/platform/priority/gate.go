// Package priority orders a node's CPU work, which the Go scheduler cannot do: first commits and heartbeats, then the
// requests in arrival order, then the background work that decisions wait for, and last the maintenance that nothing
// waits for (journal/scheduling.md).
package priority

import (
	"runtime"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/workerpool"
)

const (
	minScanSlots = 2
	// burstTimeout covers the burst of requests that clients resend after a node has failed.
	burstTimeout = 2 * time.Second

	// The levels' shares of the time during a lasting backlog.
	scanPercent       = 50
	backgroundPercent = 33
	// urgentPercent is the share of background work at the highest urgency.
	urgentPercent = 90
)

// Gate is safe for concurrent use. A nil Gate delays nothing.
type Gate struct {
	coreCount                    int
	scans                        *workerpool.Pool[Scan]
	burst                        burstDetector
	unscannedSize                atomic.Int64
	scanSlices, backgroundSlices *timeSliceQueue
	maintenance                  maintenanceQueue
	transfers                    transferPacer
	// readGate is the result of GetReadGate. Only that has readTurn, which is a lock.
	readGate *Gate
	readTurn chan struct{}
}

// NewGate returns the Gate for a process.
func NewGate() *Gate {
	return NewGateWithSchedulers(runtime.GOMAXPROCS(0), newGoScheduler(), newGoScheduler())
}

// NewGateWithSchedulers returns a Gate for other processors than the runtime's. It uses no Scheduler concurrently.
func NewGateWithSchedulers(coreCount int, scanScheduler, backgroundScheduler Scheduler) *Gate {
	scanSlices := newTimeSliceQueue(scanScheduler, nil, scanPercent, 0)
	backgroundSlices := newTimeSliceQueue(backgroundScheduler, scanSlices, backgroundPercent, burstTimeout)
	g := &Gate{
		coreCount:        coreCount,
		scanSlices:       scanSlices,
		backgroundSlices: backgroundSlices,
		maintenance:      maintenanceQueue{background: backgroundSlices, head: make(chan struct{}, 1)},
	}
	g.scans = workerpool.New(max(coreCount, minScanSlots), g.runScan)
	backgroundSlices.sharesSlices = coreCount > 1
	backgroundSlices.areCommitsOnTime = g.transfers.isUnpaced
	g.readGate = &Gate{coreCount: coreCount, backgroundSlices: backgroundSlices, readTurn: make(chan struct{}, 1)}
	return g
}

// GetReadGate returns the gate for users' reads, which has only YieldToRequests and GetCoreCount. Its callers together
// get the share of one goroutine of background work, so no number of them starves the decisions.
func (g *Gate) GetReadGate() *Gate {
	if g == nil {
		return nil
	}
	return g.readGate
}

// GetCoreCount returns the number of cores that the process may use.
func (g *Gate) GetCoreCount() int {
	if g == nil {
		return 1
	}
	return g.coreCount
}

// WaitForScanBacklog waits, for at most timeout, while scans are queued for longer than in an ordinary read batch.
func (g *Gate) WaitForScanBacklog(timeout time.Duration) {
	for startTime := time.Now(); g.GetScanDelay() > sharePeriod && time.Since(startTime) < timeout; {
		time.Sleep(minBurstTime)
	}
}

// YieldToCommits is YieldToRequests for work that must keep up with the scans, such as building an epoch's index.
func (g *Gate) YieldToCommits() {
	if g != nil {
		g.scanSlices.waitForTimeSlice()
	}
}

// YieldToRequests waits while other goroutines need the caller's processor. Background work calls it at least once per
// millisecond of CPU time, without a lock that a commit or a heartbeat needs. Most calls only read the clock.
func (g *Gate) YieldToRequests() {
	if g == nil || g.backgroundSlices.getTime() < g.backgroundSlices.sliceEnd.Load() {
		return
	}
	if g.readTurn != nil {
		g.readTurn <- struct{}{}
		defer func() { <-g.readTurn }()
	}
	g.backgroundSlices.waitForTimeSlice()
}

// YieldToDecisions is YieldToRequests for work that no decision waits for, such as rebalancing. It also waits for the
// callers of YieldToRequests.
func (g *Gate) YieldToDecisions() {
	if g != nil {
		g.maintenance.waitForTimeSlice()
	}
}

// HasBackgroundWork reports whether background work is running or waiting.
func (g *Gate) HasBackgroundWork() bool { return g != nil && g.backgroundSlices.isActive() }

// TakeBackgroundWait returns the time for which background work has waited for a processor since the last call.
func (g *Gate) TakeBackgroundWait() time.Duration {
	if g == nil {
		return 0
	}
	return time.Duration(g.backgroundSlices.waitTime.Swap(0))
}

// SetUrgency sets the share of background work, from the usual one at 0 to the highest one at 1.
func (g *Gate) SetUrgency(urgency float64) {
	if g != nil {
		g.backgroundSlices.sharePercent.Store(backgroundPercent + int64(urgency*(urgentPercent-backgroundPercent)))
	}
}
