package priority

import (
	"context"
	"sync"
	"time"
)

const (
	// pacedTransferRate is the bytes a second and core that copying sends and receives while it delays requests.
	pacedTransferRate = 4 << 20
	// transferPacingTime is how long one delayed commit imposes pacedTransferRate.
	transferPacingTime = 2 * time.Second
	// maxTransferWait is below the timeouts of the calls that wait.
	maxTransferWait = 5 * time.Second
)

// transferPacer limits copying by bytes. A transfer starts within a time slice, but mostly uses the network, the
// disks and the kernel, which only the requests' delay shows (journal/checkpoints.md).
type transferPacer struct {
	mutex sync.Mutex
	// nextStart is when the transfers that have started or are waiting have used their time.
	pacedUntil, nextStart time.Time
}

// ReportDelayedCommit imposes pacedTransferRate.
func (g *Gate) ReportDelayedCommit() {
	if g != nil {
		g.transfers.mutex.Lock()
		defer g.transfers.mutex.Unlock()
		g.transfers.pacedUntil = time.Now().Add(transferPacingTime)
	}
}

// WaitForTransfer is YieldToRequests for sending or receiving size bytes of a missing copy.
func (g *Gate) WaitForTransfer(ctx context.Context, size int64) {
	if g == nil {
		return
	}
	start := g.transfers.reserveTime(time.Duration(size) * time.Second / time.Duration(pacedTransferRate*g.coreCount))
	for wait := g.transfers.getWait(start); wait > 0 && ctx.Err() == nil; wait = g.transfers.getWait(start) {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	g.YieldToRequests()
}

// reserveTime returns the start of a transfer that takes duration at pacedTransferRate.
func (p *transferPacer) reserveTime(duration time.Duration) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := time.Now()
	if start.Before(p.pacedUntil) {
		start = start.Add(min(max(p.nextStart.Sub(start), 0), maxTransferWait))
	}
	p.nextStart = start.Add(duration)
	return start
}

func (p *transferPacer) getWait(start time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(time.Until(start), time.Until(p.pacedUntil))
}

func (p *transferPacer) isUnpaced() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Now().After(p.pacedUntil)
}
