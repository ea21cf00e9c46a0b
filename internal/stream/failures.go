package stream

import (
	"sync"
	"time"

	"flowdedup/internal/platform/model"
)

// failurePenalty is how long other nodes are preferred to one that has failed.
const failurePenalty = 30 * time.Second

// failureLog records when each node last failed. The zero value is empty.
type failureLog struct {
	mutex sync.Mutex
	times map[model.NodeID]time.Time
}

func (l *failureLog) addFailure(node model.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.times == nil {
		l.times = map[model.NodeID]time.Time{}
	}
	l.times[node] = time.Now()
}

func (l *failureLog) hasFailedWithin(node model.NodeID, period time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	failedAt, hasFailed := l.times[node]
	return hasFailed && time.Since(failedAt) < period
}

// moveToEnd returns a copy of items in which those that satisfy isLast follow the others.
func moveToEnd[Item any](items []Item, isLast func(Item) bool) []Item {
	first := make([]Item, 0, len(items))
	var last []Item
	for _, item := range items {
		if isLast(item) {
			last = append(last, item)
		} else {
			first = append(first, item)
		}
	}
	return append(first, last...)
}
