package priority

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/callstack"
)

// Scans are in a burst once they have run for minBurstTime without a gap of minIdleTime. An ordinary read batch is
// shorter, so each of its requests is scanned while it is still in the CPU's cache.
const (
	minBurstTime = 15 * time.Millisecond
	minIdleTime  = 2 * time.Millisecond
	// maxUnscannedSize is the input that fits in a core's L2 cache beside the state of a scan.
	maxUnscannedSize = 96 << 10
)

// With processorsPerReserve or more, one in that many processors is kept free of scans, which then need not yield.
// Yielding starts them one at a time, which stopped a node at about three busy cores (journal/single-node.md).
const processorsPerReserve = 4

// Scan is the CPU work of one request.
type Scan interface{ RunScan() }

// QueueScan runs scan on another goroutine, in call order, once fewer requests are being scanned than there are cores.
// The others stay out of the run queue, in which every step of a commit would wait for all of them.
func (g *Gate) QueueScan(scan Scan) {
	if g == nil {
		go func() {
			callstack.Grow()
			scan.RunScan()
		}()
		return
	}
	g.scans.AddTask(scan)
}

func (g *Gate) runScan(scan Scan) {
	if !g.burst.hasReserve.Load() {
		defer g.burst.endScan()
		if isBurst := g.burst.beginScan(); isBurst {
			g.scanSlices.waitWithShare(min(scanPercent, 100-g.backgroundSlices.sharePercent.Load()))
		}
	}
	scan.RunScan()
}

// YieldToScans follows a read of readSize bytes of requests. It lets their scans run before further reads evict them
// from the CPU's cache. In a burst it does not, so that a backlog is in the queue of scans, where admission sees it.
func (g *Gate) YieldToScans(readSize int) {
	if g == nil || g.unscannedSize.Add(int64(readSize)) < maxUnscannedSize {
		return
	}
	g.unscannedSize.Store(0)
	if !g.burst.hasReserve.Load() && !g.burst.isInBurst() {
		runtime.Gosched()
	}
}

// GetScanDelay returns the time for which the oldest request has waited for the start of its scan.
func (g *Gate) GetScanDelay() time.Duration {
	if g == nil {
		return 0
	}
	return g.scans.GetDelay()
}

// SetProcessorCount follows a change of GOMAXPROCS.
func (g *Gate) SetProcessorCount(count int) {
	if g == nil {
		return
	}
	slotCount, hasReserve := max(g.coreCount, minScanSlots), count >= processorsPerReserve
	if hasReserve {
		slotCount = min(slotCount, count-count/processorsPerReserve)
	}
	g.burst.hasReserve.Store(hasReserve)
	g.scans.SetLimit(slotCount)
}

// burstDetector follows the scans that run without a reserve of processors.
type burstDetector struct {
	hasReserve atomic.Bool

	mutex              sync.Mutex
	activeCount        int
	busySince, lastEnd time.Time
}

func (d *burstDetector) beginScan() (isBurst bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if d.isIdle(now) {
		d.busySince = now
	}
	d.activeCount++
	return now.Sub(d.busySince) >= minBurstTime
}

func (d *burstDetector) isIdle(now time.Time) bool {
	return d.activeCount == 0 && now.Sub(d.lastEnd) >= minIdleTime
}

func (d *burstDetector) isInBurst() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	return !d.isIdle(now) && now.Sub(d.busySince) >= minBurstTime
}

func (d *burstDetector) endScan() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.activeCount--
	d.lastEnd = time.Now()
}
