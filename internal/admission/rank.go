package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
)

const (
	// turnLength is the time for which ranks are constant. Each new set of admitted clients tears traces into new
	// shapes, and ranks that change continuously cause two to three times as many (journal/overload.md).
	turnLength = time.Minute
	// rankStep admits every client once in four turns at three times capacity, which is within the retries of the
	// OpenTelemetry Collector. It does not divide 1, so that every client has turns at any share.
	rankStep = 0.27
	// Above maxRepeatShare, so few clients send the requests that refusing one of them can leave the node idle.
	maxRepeatShare = 0.05
	// repeatDistance exceeds the number of requests that one of many connections delivers in one read.
	repeatDistance = 64
	// repeatSampleCount is the number of requests over which Ranker.repeatShare is averaged.
	repeatSampleCount = 512
)

// Ranker orders requests for admission. Its zero value is ready, and it is safe for concurrent use.
type Ranker struct {
	mutex sync.Mutex
	// recentClients is a ring buffer of the last requests' clients.
	recentClients [repeatDistance]uint64
	oldestIndex   int
	// repeatShare is the share of requests that came from the same client as the one repeatDistance before.
	repeatShare float64
}

// RankRequest returns a uniformly distributed value in [0, 1). A request is admitted if its rank is below the admitted
// share. now is cluster time, so that all nodes start a turn together. With few clients the rank is random.
func (r *Ranker) RankRequest(clientAddress string, now model.Time) float64 {
	client := xxh3.HashString(clientAddress)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repeatShare -= r.repeatShare / repeatSampleCount
	if client == r.recentClients[r.oldestIndex] {
		r.repeatShare += 1.0 / repeatSampleCount
	}
	r.recentClients[r.oldestIndex], r.oldestIndex = client, (r.oldestIndex+1)%repeatDistance
	if r.repeatShare > maxRepeatShare {
		return rand.Float64()
	}
	turn := float64(now.Sub(0) / turnLength)
	_, rank := math.Modf(float64(client)/math.MaxUint64 + turn*rankStep)
	return rank
}

// HasTurns reports whether ranks are constant for a turn, and not random.
func (r *Ranker) HasTurns() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.repeatShare <= maxRepeatShare
}
