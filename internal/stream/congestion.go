package stream

import (
	"sync/atomic"
	"time"
)

// The streams are congested once slow commits of large blocks fill congestedBusyShare of the committer's time, on
// average over commits, so that a single stall does not count. They remain so for congestionDuration, which is long
// because finding the limit again delays requests.
const (
	congestedCommitLatency = 15 * time.Millisecond
	congestedBlockSize     = 3 << 20
	congestedBusyShare     = 0.5
	congestionDuration     = 5 * time.Minute
)

// congestionDetector finds out whether a disk or the network limits the commits.
type congestionDetector struct {
	averageBusyShare float64
	lastCommitEnd    time.Time
	lastDetection    atomic.Pointer[time.Time]
}

// observeCommit must not be called concurrently.
func (d *congestionDetector) observeCommit(blockSize int, latency time.Duration) {
	busyShare := 0.0
	if blockSize >= congestedBlockSize && latency > congestedCommitLatency {
		busyShare = float64(latency) / float64(max(time.Since(d.lastCommitEnd), latency))
	}
	d.lastCommitEnd = time.Now()
	if updateAverage(&d.averageBusyShare, busyShare); d.averageBusyShare > congestedBusyShare {
		d.lastDetection.Store(new(d.lastCommitEnd))
	}
}

func (d *congestionDetector) isCongested() bool {
	detection := d.lastDetection.Load()
	return detection != nil && time.Since(*detection) < congestionDuration
}

// GetQueueDelay returns the time that a request waits for the start of its scan and of its commit.
func (s *Service) GetQueueDelay() time.Duration { return s.gate.GetScanDelay() + s.queue.getDelay() }

// IsQueueFull reports whether the append queue has room only for the requests that are already admitted.
func (s *Service) IsQueueFull() bool { return s.queue.getSize() > fullQueueSize }

// IsCongested reports whether smaller payloads would be committed sooner.
func (s *Service) IsCongested() bool { return s.congestion.isCongested() }
