package registry

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"flowdedup/internal/model"
)

// The journal is folded into the counts table when it reaches either limit.
const (
	maxCachedFlows = 32 << 10
	maxJournalSize = 8 << 20
)

// invalidFoldCount matches no snapshot, so readers retry while the cache is being loaded.
const invalidFoldCount = math.MaxUint64

var errStaleSnapshot = errors.New("the counts were folded during the read")

// countsCache holds the current counts of the flows that the journal mentions. The journal has the
// claims of each report as one row, so a claim of a cached flow costs no storage operation.
type countsCache struct {
	journalLength uint64
	journalSize   int

	// mutex guards the fields below against the readers. Only the state machine writes them.
	mutex sync.RWMutex
	flows map[RecordKey]*Counts
	// foldCount is the ShardState.FoldCount of the rows to which flows is relative.
	foldCount uint64
}

func (c *countsCache) isFull() bool {
	return len(c.flows) >= maxCachedFlows || c.journalSize >= maxJournalSize
}

func (c *countsCache) resetFlows(foldCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.journalLength, c.journalSize, c.flows, c.foldCount = 0, 0, map[RecordKey]*Counts{}, foldCount
}

// overlayCounts replaces the folded counts of records with the cached ones, which are at least as
// new as s. It fails with errStaleSnapshot if a fold has moved counts to rows that s does not have.
func (s *Snapshot) overlayCounts(records ...*Record) {
	cache := &s.machine.counts
	foldedBefore := s.machine.settings.GetBucket(s.State.Progress.Reported).From
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	for _, record := range records {
		if record.Key.Bucket < foldedBefore {
			continue
		}
		if cache.foldCount != s.State.FoldCount {
			s.recordError(errStaleSnapshot)
		} else if cached := cache.flows[record.Key]; cached != nil {
			record.Counts = *cached
			record.Counts.Durations = slices.Clone(cached.Durations)
		}
	}
}

// loadFoldedCounts adds the flows of the packed claims that have rows in the counts table to the cache.
func (m *machine) loadFoldedCounts(bucket model.Time, claims []byte) {
	var records []RecordKey
	var claim model.Claim
	for packed := (decoder{data: claims}); bucket <= m.State.NewestFoldedBucket && packed.hasMore(); {
		packed.readClaim(&claim, 0)
		if record := (RecordKey{Bucket: bucket, Fingerprint: claim.Fingerprint}); m.counts.flows[record] == nil {
			records = append(records, record)
		}
	}
	getKey := func(index int) key { return newKey(countsTable).addRecord(records[index]) }
	m.visitRows(len(records), getKey, func(index int, value []byte) {
		row, counts := decoder{data: value}, new(Counts)
		row.readCounts(counts)
		m.recordError(row.err)
		m.counts.flows[records[index]] = counts
	})
}

// countClaims adds the packed claims to the cache. It calls visitWinner for the first claim of each flow.
func (m *machine) countClaims(
	intervalStart model.Time, claims []byte, visitWinner func(member Member, isComplete bool),
) (totals Totals) {
	m.counts.mutex.Lock()
	defer m.counts.mutex.Unlock()
	member := Member{Record: RecordKey{Bucket: m.settings.GetBucket(intervalStart).From}}
	m.loadFoldedCounts(member.Record.Bucket, claims)
	var claimed model.Claim
	packed := decoder{data: claims}
	for packed.hasMore() {
		packed.readClaim(&claimed, intervalStart)
		member.Record.Fingerprint, member.Trace = claimed.Fingerprint, claimed.Trace
		counts := m.counts.flows[member.Record]
		if counts == nil {
			counts = new(Counts)
			m.counts.flows[member.Record] = counts
		}
		if counts.TraceCount == 0 {
			visitWinner(member, claimed.IsComplete)
		}
		counts.TraceCount += claimed.TraceCount
		counts.ErrorCount += claimed.ErrorCount
		counts.Durations.Merge(claimed.Durations)
		totals.TraceCount += claimed.TraceCount
		totals.ErrorCount += claimed.ErrorCount
	}
	m.recordError(packed.err)
	return totals
}

// appendClaim packs claim for countClaims.
func appendClaim(data []byte, claim *model.Claim, intervalStart model.Time) []byte {
	data = append(append(data, claim.Fingerprint[:]...), claim.Trace.ID[:]...)
	data = appendFlaggedTime(data, intervalStart, claim.Trace.Start, claim.IsComplete)
	counts := Counts{TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, Durations: claim.Durations}
	return appendCounts(data, &counts)
}

// readClaim reads the result of appendClaim. It reuses the array of claim.Durations.
func (d *decoder) readClaim(claim *model.Claim, intervalStart model.Time) {
	claim.Fingerprint, claim.Trace.ID = d.readID(), d.readID()
	claim.Trace.Start, claim.IsComplete = d.readFlaggedTime(intervalStart)
	counts := Counts{Durations: claim.Durations}
	d.readCounts(&counts)
	claim.TraceCount, claim.ErrorCount, claim.Durations = counts.TraceCount, counts.ErrorCount, counts.Durations
}

func (m *machine) appendJournal(intervalStart model.Time, claims []byte) {
	if len(claims) > 0 {
		rowKey := newKey(journalTable).addInteger(m.counts.journalLength)
		m.batch.Set(rowKey, append(key{}.addTime(intervalStart), claims...))
		m.counts.journalLength++
		m.counts.journalSize += len(claims)
	}
}

func (m *machine) replayJournal() {
	m.counts.resetFlows(invalidFoldCount)
	m.scanPrefix(newKey(journalTable), func(_, value *decoder) bool {
		intervalStart := value.readTime()
		m.countClaims(intervalStart, value.data, func(Member, bool) {})
		m.counts.journalLength++
		m.counts.journalSize += len(value.data)
		return true
	})
	m.counts.mutex.Lock()
	defer m.counts.mutex.Unlock()
	m.counts.foldCount = m.State.FoldCount
}

// foldJournal writes the cache to the counts table, and empties the cache and the journal.
func (m *machine) foldJournal() {
	if m.counts.journalLength == 0 {
		return
	}
	var row []byte
	for _, record := range slices.SortedFunc(maps.Keys(m.counts.flows), RecordKey.Compare) {
		row = appendCounts(row[:0], m.counts.flows[record])
		m.batch.Set(newKey(countsTable).addRecord(record), row)
		m.State.NewestFoldedBucket = max(m.State.NewestFoldedBucket, record.Bucket)
	}
	for index := range m.counts.journalLength {
		m.batch.Delete(newKey(journalTable).addInteger(index))
	}
	m.State.FoldCount++
	m.counts.resetFlows(m.State.FoldCount)
}
