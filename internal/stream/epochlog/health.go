package epochlog

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stallTimeout is the age at which a running disk operation counts as stalled.
const stallTimeout = 4 * time.Second

// Health is the recent behaviour of the disk.
type Health struct {
	IsStalled bool
	// WriteError is the last write error since ProbeDisk last succeeded.
	WriteError error
	// WriteLatency is an exponential moving average of the duration of a synced write.
	WriteLatency time.Duration
	// ReadLatency is the same for a read.
	ReadLatency time.Duration
}

// GetMaxLatency returns the higher of the two latencies.
func (h Health) GetMaxLatency() time.Duration { return max(h.WriteLatency, h.ReadLatency) }

// IsFailed reports whether the disk is unfit for new records.
func (h Health) IsFailed() bool { return h.IsStalled || h.WriteError != nil }

type healthTracker struct {
	writes, reads host.LatencyAverage

	mutex sync.Mutex
	// startTimes holds a time.Time for each running operation, oldest first.
	startTimes list.List
	writeError error
}

// GetHealth returns the disk's health without accessing it.
func (s *Store) GetHealth() Health {
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	health := Health{
		WriteError: s.health.writeError, WriteLatency: s.health.writes.GetAverage(), ReadLatency: s.health.reads.GetAverage(),
	}
	if oldest := s.health.startTimes.Front(); oldest != nil {
		startTime, _ := oldest.Value.(time.Time)
		health.IsStalled = time.Since(startTime) > stallTimeout
	}
	return health
}

// ProbeDisk writes, reads and removes a small file, and sets Health.WriteError to the result.
func (s *Store) ProbeDisk() {
	probe := File{Kind: "probe"}
	err := s.replaceFile(probe, 0, func(output vfs.File) error {
		return s.writeDurably(output, make([]byte, 64*blockAlignment))
	})
	if input, err := s.openFile(probe); err == nil {
		host.EnableDirectIO(input.file)
		pages, _ := input.readPages(0, blockAlignment) // Only the duration matters.
		bufferpool.Put(pages.buffer)
		input.close()
	}
	s.health.setWriteError(errors.Join(err, s.RemoveFile(probe)))
}

func (t *healthTracker) beginOperation() *list.Element {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *healthTracker) endOperation(operation *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes.Remove(operation)
}

func (t *healthTracker) trackWrite(write func() error) error {
	defer t.writes.AddOperation(time.Now(), 0)
	return t.trackOperation(write)
}

// trackOperation records a stall or an error of write.
func (t *healthTracker) trackOperation(write func() error) error {
	defer t.endOperation(t.beginOperation())
	err := write()
	if err != nil {
		t.setWriteError(err)
	}
	return err
}

func (t *healthTracker) setWriteError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeError = err
}
