package registry

import (
	"cmp"
	"maps"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	// A journal below both of these, the latter in bytes, is not folded before the end of its bucket.
	minFoldedFlows = 32 << 10
	minFoldedSize  = 8 << 20
	// journalSizeFactor is the ratio of the journal's size to that of its flows' entries at which it is folded. It
	// bounds the replay, and the part of a fold's cost that falls on each claim.
	journalSizeFactor = 4
	// maxCountsLimit bounds the duration of a fold and of a replay, whatever the memory budgets are.
	maxCountsLimit = 64 << 20
	// countsMemoryDivisor gives the share of a node's memory budget for the caches of all its shards.
	countsMemoryDivisor = 16
	// countsMemoryFactor is the ratio of a cache's memory to its limit: the clean and the dirty entries may each reach
	// the limit, and the arrays have unused capacity.
	countsMemoryFactor = 3
)

// getCountsLimit returns the size of dirty entries for which every replica of shard has memory. Reports carry it, so
// that all replicas fold at the same command. It is zero before model.FormatVersion6.
func getCountsLimit(current *state.State, shard model.Shard) int {
	if !current.AllowsFormat(model.FormatVersion6) {
		return 0
	}
	limit, group := int64(maxCountsLimit), &current.Shards[shard]
	for _, node := range slices.Concat(group.Desired, group.Voters) {
		member := current.Members[node]
		if member == nil {
			continue
		}
		var shardCount int64
		for index := range current.Shards {
			if slices.Contains(current.Shards[index].Desired, node) || slices.Contains(current.Shards[index].Voters, node) {
				shardCount++
			}
		}
		limit = min(limit, member.MemoryBudget/countsMemoryDivisor/countsMemoryFactor/shardCount)
	}
	return int(limit)
}

func (u countsUsage) reachesLimit(limit int) bool {
	return u.flowCount >= minFoldedFlows && u.size >= limit
}

// isFull reports whether the journal must be folded. With a limit of zero it is the rule of format version 5.
func (c *countsCache) isFull(limit int) bool {
	return c.flows.dirty.reachesLimit(limit) ||
		c.journalSize >= max(minFoldedSize, journalSizeFactor*min(c.flows.dirty.size, limit))
}

func (m *reportMachine) appendJournal(intervalStart model.Time, claims []byte) {
	if len(claims) > 0 {
		rowKey := newKey(journalTable).addInteger(m.counts.journalLength)
		m.batch.SetParts(rowKey, key{}.addTime(intervalStart), claims)
		m.counts.journalLength++
		m.counts.journalSize += len(claims)
	}
}

func (m *reportMachine) replayJournal() {
	m.counts.mutex.Lock()
	m.counts.flows, m.counts.foldCount = flowCounts{}, invalidFoldCount
	m.counts.mutex.Unlock()
	m.counts.journalLength, m.counts.journalSize = 0, 0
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

// foldJournal writes the dirty entries to the counts table, and empties the journal. The cache keeps the entries of the
// open buckets, up to limit.
func (m *reportMachine) foldJournal(limit int) {
	if m.counts.journalLength > 0 {
		m.writeDirtyCounts()
		for index := range m.counts.journalLength {
			m.batch.Delete(newKey(journalTable).addInteger(index))
		}
		m.State.FoldCount++
	}
	cache, firstBucket := &m.counts, m.settings.GetBucket(m.State.Progress.Reported).From
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.journalLength, cache.journalSize, cache.foldCount = 0, 0, m.State.FoldCount
	cache.flows.markClean()
	// If not all entries fit, a flow with one trace is the least likely to be claimed again.
	hasRoom := !cache.flows.total.reachesLimit(limit)
	cache.flows.retainEntries(func(entry *countsEntry, retained countsUsage) bool {
		return entry.record.Bucket >= firstBucket && (hasRoom || entry.traceCount > 1) && !retained.reachesLimit(limit)
	})
}

// sortedEntry has what orders an entry, so that a sort seldom reads the entry.
type sortedEntry struct {
	leadingBits uint64
	index       int32
}

func (m *reportMachine) writeDirtyCounts() {
	entries, buckets := m.counts.flows.entries, map[model.Time][]sortedEntry{}
	for index := range entries {
		if record := &entries[index].record; entries[index].isDirty {
			buckets[record.Bucket] = append(growByDoubling(buckets[record.Bucket], 1),
				sortedEntry{record.Fingerprint.GetLeadingBits(), int32(index)})
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
		hashsort.Sort(buckets[bucket], func(entry *sortedEntry) uint64 { return entry.leadingBits },
			func(a, b sortedEntry) int {
				if a.leadingBits != b.leadingBits {
					return cmp.Compare(a.leadingBits, b.leadingBits)
				}
				return entries[a.index].record.Compare(entries[b.index].record)
			})
		m.writeCounts(tableID{Bucket: bucket, Table: countsTable}, buckets[bucket])
		m.State.NewestFoldedBucket = max(m.State.NewestFoldedBucket, bucket)
	}
}

// writeCounts stores the cached entries of order, which is by fingerprint, in the table id.
func (m *reportMachine) writeCounts(id tableID, order []sortedEntry) {
	addEntry := func(fingerprint, value []byte) { m.batch.Set(append(id.getRowPrefix(), fingerprint...), value) }
	if m.State.FormatVersion == formatVersion {
		builder := id.newBuilder(id.Bucket, m.takeTaskNumber(), m.batch.Set)
		addEntry = builder.AddEntry
		defer func() { m.changeSegments(segmentChange{Table: id, Added: builder.Finish()}) }()
	}
	var value []byte
	var counts Counts
	flows, lastIndex := &m.counts.flows, len(order)-1
	for position := range order {
		prefetch.LoadValue(&flows.entries[order[min(position+2*prefetch.Distance, lastIndex)].index])
		blocks := flows.getBlocks(&flows.entries[order[min(position+prefetch.Distance, lastIndex)].index])
		prefetch.LoadBytes(blocks, len(blocks)*binBlockSize)
		entry := &flows.entries[order[position].index]
		flows.readCounts(entry, &counts)
		value = appendCounts(value[:0], &counts)
		addEntry(entry.record.Fingerprint[:], value)
	}
}
