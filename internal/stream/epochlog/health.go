package epochlog

import (
	"container/list"
	"errors"
	"sync"
	"time"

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
}

// IsFailed reports whether the disk is unfit for new records.
func (h Health) IsFailed() bool { return h.IsStalled || h.WriteError != nil }

type healthTracker struct {
	mutex sync.Mutex
	// startTimes holds a time.Time for each running operation, oldest first.
	startTimes   list.List
	writeError   error
	writeLatency time.Duration
}

// GetHealth returns the disk's health without accessing it.
func (s *Store) GetHealth() Health {
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	health := Health{WriteError: s.health.writeError, WriteLatency: s.health.writeLatency}
	if oldest := s.health.startTimes.Front(); oldest != nil {
		startTime, _ := oldest.Value.(time.Time)
		health.IsStalled = time.Since(startTime) > stallTimeout
	}
	return health
}

// ProbeDisk writes and removes a small file, and sets Health.WriteError to the result.
func (s *Store) ProbeDisk() {
	probe := File{Kind: "probe"}
	err := s.replaceFile(probe, func(output vfs.File) error {
		return s.writeDurably(output, make([]byte, 64*blockAlignment))
	})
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
	startTime := time.Now()
	err := t.trackOperation(write)
	t.addWriteLatency(time.Since(startTime))
	return err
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

// addWriteLatency caps latency, so that the few writes in progress during a pause move the average little.
func (t *healthTracker) addWriteLatency(latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeLatency += (min(latency, time.Second) - t.writeLatency) / 16
}

func (t *healthTracker) setWriteError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeError = err
}
