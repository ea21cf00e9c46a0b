package stream

import (
	"math"
	"sync"
	"time"
)

const (
	// readRatioTimeConstant is long enough to ignore the start of a bucket. Its requests are read a window after they
	// were logged, when fewer and fewer flows are new.
	readRatioTimeConstant = time.Minute
	// minFrequentReadRatio is somewhat above the ratio at which inflating gzip again costs as much CPU time as logging
	// all requests with FieldLZ (journal/store-speed.md).
	minFrequentReadRatio = 0.6
)

// readRatio is the recent number of extractions for each logged request. The zero value is ready.
type readRatio struct {
	mutex sync.Mutex
	// Both counts decay exponentially.
	loggedCount, readCount float64
	decayedAt              time.Time
}

func (r *readRatio) addCounts(loggedCount, readCount float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if elapsed := time.Since(r.decayedAt); elapsed >= time.Second {
		factor := math.Exp(-elapsed.Seconds() / readRatioTimeConstant.Seconds())
		r.loggedCount, r.readCount, r.decayedAt = factor*r.loggedCount, factor*r.readCount, time.Now()
	}
	r.loggedCount, r.readCount = r.loggedCount+loggedCount, r.readCount+readCount
}

func (r *readRatio) getRatio() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.readCount / max(r.loggedCount, 1)
}

// HasFrequentReads reports whether most of the requests that this node logs are read again for traces to store.
func (s *Service) HasFrequentReads() bool { return s.readRatio.getRatio() > minFrequentReadRatio }
