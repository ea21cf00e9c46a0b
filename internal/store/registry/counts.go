package registry

import (
	"errors"
	"math"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
)

// claimBatchSize is the number of claims whose cache misses overlap.
const claimBatchSize = 64

// invalidFoldCount matches no snapshot, so readers retry while the cache is being loaded.
const invalidFoldCount = math.MaxUint64

var errStaleSnapshot = errors.New("the counts were folded during the read")

// countsCache holds the current counts of the flows of the open buckets. The journal has the claims of each report as
// one row, so a claim of a cached flow costs no storage operation.
//
// The dirty entries are those of the flows in the journal, and are equal on all replicas. The clean ones repeat the
// counts table. A replica lacks them after Load, so nothing that it writes may depend on them.
type countsCache struct {
	journalLength uint64
	journalSize   int
	claimBatch    [claimBatchSize]storedClaim

	// mutex guards the fields below against the readers. Only the state machine writes them.
	mutex sync.RWMutex
	flows flowCounts
	// foldCount is the ShardState.FoldCount of the rows to which flows is relative.
	foldCount uint64
}

// overlayCounts replaces the folded counts of records with the cached ones, which are at least as
// new as s. It fails with errStaleSnapshot if a fold has moved counts to rows that s does not have.
func (s *Snapshot) overlayCounts(records ...*Record) {
	cache := &s.machine.counts
	foldedBefore := s.settings.GetBucket(s.State.Progress.Reported).From
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	for _, record := range records {
		if record.Key.Bucket < foldedBefore {
			continue
		}
		if cache.foldCount != s.State.FoldCount {
			s.recordError(errStaleSnapshot)
		} else if entry := cache.flows.findEntry(record.Key); entry != nil {
			record.Counts = Counts{}
			cache.flows.readCounts(entry, &record.Counts)
		}
	}
}

// candidateClaim is a claim that may need a task: it has an external parent, or isFirst of its flow in the cache.
type candidateClaim struct {
	trace                                  model.TraceKey
	entryIndex                             int32
	isFirst, isComplete, hasExternalParent bool
}

// countClaims adds the packed claims to the cache. It calls visit for the first claim of each flow, and for the later
// ones that countsEntry.addExternalParent selects.
func (m *reportMachine) countClaims(
	intervalStart model.Time, claims []byte, visit func(member Member, isComplete, isWinner bool),
) Totals {
	m.counts.mutex.Lock()
	defer m.counts.mutex.Unlock()
	bucket := m.settings.GetBucket(intervalStart).From
	packed := decoder{data: claims}
	totals, candidates := m.counts.addClaims(bucket, intervalStart, &packed)
	m.recordError(packed.err)
	if bucket <= m.State.NewestFoldedBucket {
		m.loadFoldedCounts(candidates)
	}
	for _, claim := range candidates {
		entry := &m.counts.flows.entries[claim.entryIndex]
		isWinner := claim.isFirst && !entry.isLoaded
		needsCheck := claim.hasExternalParent && entry.addExternalParent(intervalStart, isWinner)
		if isWinner || needsCheck {
			visit(Member{Record: entry.record, Trace: claim.trace}, claim.isComplete, isWinner)
		}
	}
	return totals
}

func (c *countsCache) addClaims(
	bucket, intervalStart model.Time, packed *decoder,
) (totals Totals, candidates []candidateClaim) {
	for packed.hasMore() {
		count := 0
		for ; count < claimBatchSize && packed.hasMore(); count++ {
			c.claimBatch[count].Record.Bucket = bucket
			packed.readClaim(&c.claimBatch[count], intervalStart)
		}
		c.flows.findOrAddEntries(c.claimBatch[:count])
		for index := range count {
			claim := &c.claimBatch[index]
			entry := &c.flows.entries[claim.entryIndex]
			if isFirst := entry.traceCount == 0; isFirst || claim.hasExternalParent {
				candidates = append(growByDoubling(candidates, 1),
					candidateClaim{claim.Trace, claim.entryIndex, isFirst, claim.isComplete, claim.hasExternalParent})
			}
			c.flows.addCounts(entry, &claim.counts)
			totals.TraceCount += claim.counts.TraceCount
			totals.ErrorCount += claim.counts.ErrorCount
		}
	}
	return totals, candidates
}

// loadFoldedCounts adds the counts that the counts table has to the entries that candidates have created.
func (m *reportMachine) loadFoldedCounts(candidates []candidateClaim) {
	flows := &m.counts.flows
	var records []RecordKey
	for _, claim := range candidates {
		if claim.isFirst {
			records = append(growByDoubling(records, 1), flows.entries[claim.entryIndex].record)
		}
	}
	slices.SortFunc(records, RecordKey.Compare)
	records = slices.Compact(records)
	var counts Counts
	m.visitRecordValues(countsTable, records, func(index int, value *decoder) {
		value.readCounts(&counts)
		entry := flows.findEntry(records[index])
		flows.addCounts(entry, &counts)
		entry.isLoaded = true
	})
}
