package admission

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// rotationPeriod is the time in which each client passes through all ranks. A shorter one tears traces into
	// more shapes. A longer one would outlast the retries of the OpenTelemetry Collector.
	rotationPeriod = 2 * time.Minute
	// Above maxRepeatShare, so few clients send the requests that refusing one of them can leave the node idle.
	maxRepeatShare = 0.05
	// repeatSampleCount is the number of requests over which Ranker.repeatShare is averaged.
	repeatSampleCount = 512
)

// Ranker orders requests for admission. Its zero value is ready, and it is safe for concurrent use.
type Ranker struct {
	mutex      sync.Mutex
	lastClient uint64
	// repeatShare is the share of requests that came from the same client as the previous one.
	repeatShare float64
}

// RankRequest returns a uniformly distributed value in [0, 1). A request is admitted if its rank is below the admitted
// share. A client's rank changes slowly, so the same clients are admitted for seconds at a time, which tears traces
// into fewer distinct shapes than a random choice does. With few clients the rank is random.
func (r *Ranker) RankRequest(clientAddress string) float64 {
	client := xxh3.HashString(clientAddress)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repeatShare -= r.repeatShare / repeatSampleCount
	if client == r.lastClient {
		r.repeatShare += 1.0 / repeatSampleCount
	}
	r.lastClient = client
	if r.repeatShare > maxRepeatShare {
		return rand.Float64()
	}
	return float64((client+uint64(time.Now().UnixNano()))%uint64(rotationPeriod)) / float64(rotationPeriod)
}
