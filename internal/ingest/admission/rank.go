package admission

import (
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// turnLength is the time for which ranks are constant. Each new set of admitted clients tears traces into new
	// shapes, and ranks that change continuously cause about twice as many (journal/overload.md).
	turnLength = 2 * time.Minute
	// rankStep admits every client once in four turns at three times capacity, and so in each bucket of the default
	// length. It does not divide 1, so that every client has turns at any share.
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
	mutex              sync.Mutex
	hosts, connections clientMix
}

// RankRequest returns a uniformly distributed value in [0, 1). A request is admitted if its rank is below the admitted
// share. now is cluster time, so that a host has the same rank on all its connections to all nodes. With few hosts,
// as behind a proxy, each connection has its own rank. With few connections the rank is random.
func (r *Ranker) RankRequest(clientAddress string, now model.Time) float64 {
	hostName, _, _ := net.SplitHostPort(clientAddress)
	host, connection := xxh3.HashString(hostName), xxh3.HashString(clientAddress)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hosts.addRequest(host)
	r.connections.addRequest(connection)
	switch {
	case r.hosts.isDiverse():
		return getTurnRank(host, now)
	case r.connections.isDiverse():
		return getTurnRank(connection, now)
	}
	return rand.Float64()
}

// HasTurns reports whether ranks are constant for a turn, and not random.
func (r *Ranker) HasTurns() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.connections.isDiverse()
}

func getTurnRank(client uint64, now model.Time) float64 {
	turn := float64(now.Sub(0) / turnLength)
	_, rank := math.Modf(float64(client)/math.MaxUint64 + turn*rankStep)
	return rank
}

// clientMix estimates the probability that two requests come from the same client.
type clientMix struct {
	// recentClients is a ring buffer.
	recentClients [repeatDistance]uint64
	oldestIndex   int
	repeatShare   float64
}

func (m *clientMix) addRequest(client uint64) {
	m.repeatShare -= m.repeatShare / repeatSampleCount
	if client == m.recentClients[m.oldestIndex] {
		m.repeatShare += 1.0 / repeatSampleCount
	}
	m.recentClients[m.oldestIndex], m.oldestIndex = client, (m.oldestIndex+1)%repeatDistance
}

func (m *clientMix) isDiverse() bool { return m.repeatShare <= maxRepeatShare }
