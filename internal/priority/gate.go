// Package priority orders a node's CPU work, which the Go scheduler cannot do: first commits and heartbeats, then the
// requests in arrival order, then the background work that no exporter waits for (journal/scheduling.md).
package priority

import (
	"runtime"
	"time"
)

const minScanSlots = 2

// Gate is safe for concurrent use. A nil Gate delays nothing, which suits virtual time.
type Gate struct {
	probe      schedulerProbe
	scans      scanQueue
	background *backgroundQueue
}

// NewGate returns the Gate for a process.
func NewGate() *Gate {
	return &Gate{
		scans:      scanQueue{slots: make(chan struct{}, max(runtime.NumCPU(), minScanSlots))},
		background: newBackgroundQueue(newGoScheduler()),
	}
}

// BeginScan waits, in call order, until fewer requests are being scanned than there are cores. The others stay out
// of the run queue, in which every step of a commit would wait for all of them.
func (g *Gate) BeginScan() {
	if g == nil {
		return
	}
	// Scans run to completion, so the slots would never fill if their holders did not yield during a backlog.
	if hasWaited := g.scans.acquireSlot(); !hasWaited && g.probe.hasBacklog() {
		runtime.Gosched()
	}
}

// EndScan must follow each BeginScan.
func (g *Gate) EndScan() {
	if g != nil {
		g.scans.releaseSlot()
	}
}

// GetScanDelay returns the time for which the oldest request has waited in BeginScan.
func (g *Gate) GetScanDelay() time.Duration {
	if g == nil {
		return 0
	}
	return g.scans.getDelay()
}

// GetSchedulerDelay returns the time for which a runnable goroutine waits for a processor.
func (g *Gate) GetSchedulerDelay() time.Duration {
	if g == nil {
		return 0
	}
	lastDelay, currentDelay := g.probe.measureDelays()
	return max(lastDelay, currentDelay)
}

// YieldToRequests waits while other goroutines need the caller's processor. Background work calls it at least once per
// millisecond of CPU time, without a lock that a commit or a heartbeat needs. Most calls only read the clock.
func (g *Gate) YieldToRequests() {
	if g != nil {
		g.background.waitForTimeSlice()
	}
}

// SuspendPriority follows a refusal. A node that refuses requests must not delay the work that ends its backlog.
func (g *Gate) SuspendPriority() {
	if g != nil {
		g.background.suspendWaiting(suspensionTime)
	}
}
