package priority

import (
	"runtime"
	"sync"
	"time"
)

// probeInterval is the least time between two probes, each of which can wake a thread.
const probeInterval = 25 * time.Millisecond

// schedulerProbe measures the delay of the Go scheduler's global run queue, in which goroutines wait when their
// sockets have become readable. The runtime's own latency histogram is dominated by goroutines that bypass that queue.
type schedulerProbe struct {
	mutex     sync.Mutex
	startedAt time.Time
	isWaiting bool
	lastDelay time.Duration
}

// measureDelay starts a probe if one is due. It returns the delay of the last probe, or that of the waiting probe if
// it is already longer.
func (p *schedulerProbe) measureDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := now.Sub(p.startedAt)
	if p.isWaiting {
		return max(p.lastDelay, age)
	}
	if age > 2*p.lastDelay+probeInterval {
		p.lastDelay = 0 // The queue that was measured has had time to empty.
	}
	if age >= probeInterval {
		p.startedAt, p.isWaiting = now, true
		go p.runProbe()
	}
	return p.lastDelay
}

func (p *schedulerProbe) runProbe() {
	runtime.Gosched()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastDelay, p.isWaiting = time.Since(p.startedAt), false
}
