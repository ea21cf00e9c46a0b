package assembly

import (
	"math"
	"slices"
	"sync"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/platform/model"
)

// A lookup finds incoming links by their arrival time, which all links of one request share. Scanning those for each of
// their targets would take quadratic time, so the first such lookup indexes them. The same holds for windows.

// minIndexedRecordCount is the number of skipped records of one time at which a lookup builds a linkIndex.
const minIndexedRecordCount = 256

// linkIndex has a sorted entry for each run of one arrival time: 32 bits of the target's hash, and the
// Continuation.Skip of the first link. A run is a sequence of consecutive records with one ID.
type linkIndex []uint64

const linkIndexEntrySize = 8

// linkIndexes holds an engine's indexes by arrival time. It is safe for concurrent use.
type linkIndexes struct {
	mutex      sync.Mutex
	byArrival  map[model.Time]linkIndex
	entryCount int
}

func (l *linkIndexes) getIndex(arrival model.Time) linkIndex {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byArrival[arrival]
}

func (l *linkIndexes) setIndex(arrival model.Time, index linkIndex) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byArrival == nil {
		l.byArrival = map[model.Time]linkIndex{}
	}
	l.entryCount += cap(index) - cap(l.byArrival[arrival])
	l.byArrival[arrival] = index
}

func (l *linkIndexes) releaseBefore(before model.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for arrival, index := range l.byArrival {
		if arrival < before {
			l.entryCount -= cap(index)
			delete(l.byArrival, arrival)
		}
	}
}

func (l *linkIndexes) getMemorySize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entryCount * linkIndexEntrySize
}

// runCounter counts the runs and the records of the latest time in a scan.
type runCounter struct {
	arrival               model.Time
	target                model.TraceID
	runCount, recordCount int
}

func (c *runCounter) addLink(link record) {
	if link.Time != c.arrival {
		*c = runCounter{arrival: link.Time, target: *link.ID, runCount: 1}
	} else if *link.ID != c.target {
		c.target, c.runCount = *link.ID, c.runCount+1
	}
	c.recordCount++
}

func (e *engine) getLinkIndexEntry(target *model.TraceID, skip int) uint64 {
	return getTableKey(target, e.hashSeed).hash&^math.MaxUint32 | uint64(skip)
}

// ensureIndex adds the index of arrival to indexes, unless it exists. log must have all records of that time.
func (e *engine) ensureIndex(indexes *linkIndexes, log checkpoint.Log, arrival model.Time) error {
	if indexes.getIndex(arrival) != nil {
		return nil
	}
	var index linkIndex
	var runs runCounter
	linkCount := 0
	addLink := func(link record) bool {
		if runs.addLink(link); runs.runCount > len(index) {
			index = append(index, e.getLinkIndexEntry(link.ID, linkCount))
		}
		linkCount++
		return true
	}
	_, err := e.records.scanRecords(nil, log, Continuation{Time: arrival}, arrival+1, addLink)
	if err == nil {
		slices.Sort(index)
		indexes.setIndex(arrival, index)
	}
	return err
}

// scanIndex is recorder.scanRecords for the records of query.Target at query.Next.Time, which has index.
func (e *engine) scanIndex(
	cache *checkpoint.BlockCache, log checkpoint.Log, index linkIndex, query LinkQuery, visit func(record) bool,
) (*Continuation, error) {
	sought := e.getLinkIndexEntry(&query.Target, query.Next.Skip)
	hasTargetHash := func(entry uint64) bool { return entry^sought <= math.MaxUint32 }
	position, isRunStart := slices.BinarySearch(index, sought)
	if !isRunStart && position > 0 && hasTargetHash(index[position-1]) {
		position--
	}
	for ; position < len(index) && hasTargetHash(index[position]); position++ {
		start := Continuation{Time: query.Next.Time, Skip: max(query.Next.Skip, int(uint32(index[position])))}
		var isInRun bool
		next, err := e.records.scanRecords(cache, log, start, start.Time+1, func(link record) bool {
			isInRun = *link.ID == query.Target
			return isInRun && visit(link)
		})
		if err != nil || isInRun && next != nil {
			return next, err
		}
	}
	return nil, nil
}
