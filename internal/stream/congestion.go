package stream

import (
	"sync/atomic"
	"time"
)

// The streams are congested after congestedCommitCount consecutive slow commits of large blocks, and remain so for
// congestionDuration. A commit is slow if it takes more than congestedCommitLatency, and more than
// congestedBusyRatio times the committer's wait before it. A single stall does not count.
const (
	congestedCommitLatency = 25 * time.Millisecond
	congestedBusyRatio     = 3
	congestedBlockSize     = 3 << 20
	congestedCommitCount   = 6
	congestionDuration     = time.Minute
)

// congestionDetector finds out whether a disk or the network limits the commits.
type congestionDetector struct {
	slowCommitCount int
	lastCommitEnd   time.Time
	lastDetection   atomic.Pointer[time.Time]
}

// observeCommit must not be called concurrently.
func (d *congestionDetector) observeCommit(blockSize int, latency time.Duration) {
	waitTime := time.Since(d.lastCommitEnd) - latency
	d.lastCommitEnd = time.Now()
	isSlow := blockSize >= congestedBlockSize && latency > congestedCommitLatency && latency/congestedBusyRatio > waitTime
	if d.slowCommitCount++; !isSlow {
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
