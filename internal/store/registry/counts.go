package registry

import (
	"errors"
	"math"
	"slices"
	"sync"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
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
	// repeated copies the entries that the last fold wrote to the counts table and that are likely to be claimed again.
	repeated flowCounts

	// mutex guards the fields below against the readers. Only the state machine writes them.
	mutex sync.RWMutex
	flows flowCounts
	// foldCount is the ShardState.FoldCount of the rows to which flows is relative.
	foldCount uint64
}

func (c *countsCache) isFull() bool {
	return len(c.flows.entries) >= maxCachedFlows || c.journalSize >= maxJournalSize
}

func (c *countsCache) resetFlows(foldCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.journalLength, c.journalSize, c.foldCount = 0, 0, foldCount
	c.flows.removeAll()
	c.repeated = flowCounts{}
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
		} else if entry := cache.flows.findEntry(record.Key, -1); entry != nil {
			record.Counts = Counts{}
			cache.flows.readCounts(entry, &record.Counts)
		}
	}
}

// loadFoldedCounts adds the flows of the packed claims that are in the counts table to the cache.
func (m *machine) loadFoldedCounts(bucket model.Time, claims []byte) {
	var records []RecordKey
	var claim storedClaim
	for packed := (decoder{data: claims}); bucket <= m.State.NewestFoldedBucket && packed.hasMore(); {
		packed.readClaim(&claim, 0)
		claim.Record.Bucket = bucket
		if m.counts.flows.findEntry(claim.Record, -1) != nil {
			continue
		}
		if entry := m.counts.repeated.findEntry(claim.Record, -1); entry != nil {
			m.counts.repeated.readCounts(entry, &claim.counts)
			m.counts.flows.addCounts(claim.Record, &claim.counts)
		} else {
			records = append(growByDoubling(records, 1), claim.Record)
		}
	}
	slices.SortFunc(records, RecordKey.Compare)
	records = slices.Compact(records)
	m.visitRecordValues(countsTable, records, func(index int, value *decoder) {
		value.readCounts(&claim.counts)
		m.counts.flows.addCounts(records[index], &claim.counts)
	})
}

// countClaims adds the packed claims to the cache. It calls visit for the first claim of each flow, and for the later
// ones that flowCounts.addExternalParent selects.
func (m *machine) countClaims(
	intervalStart model.Time, claims []byte, visit func(member Member, isComplete, isWinner bool),
) (totals Totals) {
	m.counts.mutex.Lock()
	defer m.counts.mutex.Unlock()
	var claim storedClaim
	claim.Record.Bucket = m.settings.GetBucket(intervalStart).From
	m.loadFoldedCounts(claim.Record.Bucket, claims)
	packed := decoder{data: claims}
	for packed.hasMore() {
		packed.readClaim(&claim, intervalStart)
		isWinner := m.counts.flows.addCounts(claim.Record, &claim.counts)
		needsCheck := claim.hasExternalParent && m.counts.flows.addExternalParent(claim.Record, intervalStart, isWinner)
		if isWinner || needsCheck {
			visit(claim.Member, claim.isComplete, isWinner)
		}
		totals.TraceCount += claim.counts.TraceCount
		totals.ErrorCount += claim.counts.ErrorCount
	}
	m.recordError(packed.err)
	return totals
}

// externalParentOffset is added to the start of a packed claim that has an external parent. It exceeds every interval.
const externalParentOffset model.Time = 1 << 26

// appendClaim packs claim for countClaims.
func appendClaim(data []byte, claim *model.Claim, intervalStart model.Time) []byte {
	data = append(append(data, claim.Fingerprint[:]...), claim.Trace.ID[:]...)
	start := claim.Trace.Start
	if claim.HasExternalParent {
		start += externalParentOffset
	}
	data = appendFlaggedTime(data, intervalStart, start, claim.IsComplete)
	counts := Counts{TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, Durations: claim.Durations}
	return appendCounts(data, &counts)
}

// storedClaim is a decoded result of appendClaim.
type storedClaim struct {
	Member
	isComplete, hasExternalParent bool
	counts                        Counts
}

// readClaim keeps the bucket of claim, and reuses the array of its durations.
func (d *decoder) readClaim(claim *storedClaim, intervalStart model.Time) {
	claim.Record.Fingerprint, claim.Trace.ID = d.readID(), d.readID()
	claim.Trace.Start, claim.isComplete = d.readFlaggedTime(intervalStart)
	if claim.hasExternalParent = claim.Trace.Start-intervalStart >= externalParentOffset; claim.hasExternalParent {
		claim.Trace.Start -= externalParentOffset
	}
	d.readCounts(&claim.counts)
}

func (m *machine) appendJournal(intervalStart model.Time, claims []byte) {
	if len(claims) > 0 {
		rowKey := newKey(journalTable).addInteger(m.counts.journalLength)
		m.batch.SetParts(rowKey, key{}.addTime(intervalStart), claims)
		m.counts.journalLength++
		m.counts.journalSize += len(claims)
	}
}

func (m *machine) replayJournal() {
	m.counts.resetFlows(invalidFoldCount)
	m.scanPrefix(newKey(journalTable), func(_, value *decoder) bool {
		intervalStart := value.readTime()
		m.countClaims(intervalStart, value.data, func(Member, bool, bool) {})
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
	entries := m.counts.flows.entries
	order := make([]int32, len(entries))
	for index := range order {
		order[index] = int32(index)
	}
	getBucket := func(index int32) model.Time { return entries[index].record.Bucket }
	for bucket, indexes := range groupByBucket(order, getBucket) {
		hashsort.Sort(indexes, func(index *int32) uint64 { return entries[*index].record.Fingerprint.GetLeadingBits() },
			func(a, b int32) int { return entries[a].record.Compare(entries[b].record) })
		m.writeCounts(tableID{Bucket: bucket, Table: countsTable}, indexes)
		m.State.NewestFoldedBucket = max(m.State.NewestFoldedBucket, bucket)
	}
	for index := range m.counts.journalLength {
		m.batch.Delete(newKey(journalTable).addInteger(index))
	}
	m.State.FoldCount++
	repeated := m.counts.flows.selectRepeated(m.settings.GetBucket(m.State.Progress.Reported).From)
	m.counts.resetFlows(m.State.FoldCount)
	m.counts.repeated = repeated
}

// writeCounts stores the cached entries at indexes, which are in order of fingerprint, in the table id.
func (m *machine) writeCounts(id tableID, indexes []int32) {
	addEntry := func(fingerprint, value []byte) { m.batch.Set(append(id.getRowPrefix(), fingerprint...), value) }
	if m.State.FormatVersion == formatVersion {
		builder := id.newBuilder(id.Bucket, m.takeTaskNumber(), m.batch.Set)
		addEntry = builder.AddEntry
		defer func() { m.changeSegments(segmentChange{Table: id, Added: builder.Finish()}) }()
	}
	var value []byte
	var counts Counts
	for _, index := range indexes {
		entry := &m.counts.flows.entries[index]
		m.counts.flows.readCounts(entry, &counts)
		value = appendCounts(value[:0], &counts)
		addEntry(entry.record.Fingerprint[:], value)
	}
}
