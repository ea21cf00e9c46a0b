package stream

import (
	"sync/atomic"
	"time"
)

// The streams are congested after congestedCommitCount consecutive commits of large blocks that each took
// more than congestedCommitLatency, and remain so for congestionDuration. A single stall does not count.
const (
	congestedCommitLatency = 25 * time.Millisecond
	congestedBlockSize     = 6 << 20
	congestedCommitCount   = 6
	congestionDuration     = time.Minute
)

// congestionDetector finds out whether a disk or the network limits the commits.
type congestionDetector struct {
	slowCommitCount int
	lastDetection   atomic.Pointer[time.Time]
}

// observeCommit must not be called concurrently.
func (d *congestionDetector) observeCommit(blockSize int, latency time.Duration) {
	if d.slowCommitCount++; blockSize < congestedBlockSize || latency <= congestedCommitLatency {
		d.slowCommitCount = 0
	} else if d.slowCommitCount >= congestedCommitCount {
		d.lastDetection.Store(new(time.Now()))
	}
}

func (d *congestionDetector) isCongested() bool {
	detection := d.lastDetection.Load()
	return detection != nil && time.Since(*detection) < congestionDuration
}

// GetQueueDelay returns the time that a request waits for the start of its scan and of its commit.
func (s *Service) GetQueueDelay() time.Duration { return s.gate.GetScanDelay() + s.queue.getDelay() }

// IsCongested reports whether smaller payloads would be committed sooner.
func (s *Service) IsCongested() bool { return s.congestion.isCongested() }
