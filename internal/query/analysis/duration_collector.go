package analysis

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"unsafe"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// The histograms of a large bucket do not fit in memory. So a request for shifts scans each bucket once for a small
// index, and then reads the histograms of the flows with enough traces in batches.

const (
	// comparedBatchSize is the number of records from which a batch takes no further flow.
	comparedBatchSize = query.PageMemory / query.RecordMemory
	// shiftsMemory is the least that findShifts needs.
	shiftsMemory = 3 * query.PageMemory
)

// durationComparison covers all duration bands of one flow, because a shift moves traces between them.
type durationComparison struct {
	current, baseline model.Histogram
	// shown is the record of the current range with the most traces.
	shown      registry.RecordKey
	shownCount uint64
}

func (c *durationComparison) addRecord(record *registry.Record, isCurrent bool) {
	if !isCurrent {
		c.baseline.Merge(record.Counts.Durations)
		return
	}
	c.current.Merge(record.Counts.Durations)
	if record.Counts.TraceCount > c.shownCount {
		c.shown, c.shownCount = record.Key, record.Counts.TraceCount
	}
}

// durationEntry is a record in a durationCollector. The records of one durationComparison have equal keys.
type durationEntry struct {
	key         uint64
	fingerprint model.Fingerprint
	traceCount  uint32
	// bucketIndex is an index into durationCollector.starts.
	bucketIndex uint32
}

// durationCollector is the index of the compared records.
type durationCollector struct {
	// starts has the compared buckets. The first currentCount are those of the current range.
	starts       []model.Time
	currentCount int
	entries      []durationEntry
}

func (c *durationCollector) isCurrent(bucketIndex int) bool { return bucketIndex < c.currentCount }

// addRecord returns the bytes by which c has grown.
func (c *durationCollector) addRecord(key uint64, record *registry.Record, bucketIndex int) int {
	oldCapacity := cap(c.entries)
	c.entries = append(c.entries, durationEntry{
		key: key, fingerprint: record.Key.Fingerprint,
		traceCount: uint32(min(record.Counts.TraceCount, math.MaxUint32)), bucketIndex: uint32(bucketIndex),
	})
	return (cap(c.entries) - oldCapacity) * int(unsafe.Sizeof(durationEntry{}))
}

// iterateFlows yields the consecutive entries that have equal keys.
func iterateFlows(entries []durationEntry) iter.Seq[[]durationEntry] {
	return func(yield func([]durationEntry) bool) {
		for start, end := 0, 0; start < len(entries); start = end {
			for end < len(entries) && entries[end].key == entries[start].key {
				end++
			}
			if !yield(entries[start:end]) {
				return
			}
		}
	}
}

// canShowShift reports whether flow has enough traces in both ranges.
func (c *durationCollector) canShowShift(flow []durationEntry) bool {
	var currentCount, baselineCount uint64
	for _, entry := range flow {
		if c.isCurrent(int(entry.bucketIndex)) {
			currentCount += uint64(entry.traceCount)
		} else {
			baselineCount += uint64(entry.traceCount)
		}
	}
	_, _, isKnown := getRankInterval(min(currentCount, baselineCount), 0.5)
	return isKnown
}

// countReader returns the record of each of keys, with its counts.
type countReader func(keys []registry.RecordKey) ([]*registry.Record, error)

// visitComparisons passes the comparison of each flow that can show a shift to visit. It reads each record once.
func (c *durationCollector) visitComparisons(readCounts countReader, visit func(*durationComparison) error) error {
	slices.SortFunc(c.entries, func(left, right durationEntry) int {
		if left.key != right.key {
			return cmp.Compare(left.key, right.key)
		}
		return cmp.Or(cmp.Compare(left.bucketIndex, right.bucketIndex), left.fingerprint.Compare(right.fingerprint))
	})
	var batch []durationEntry
	for flow := range iterateFlows(c.entries) {
		if c.canShowShift(flow) {
			batch = append(batch, flow...)
		}
		if len(batch) >= comparedBatchSize {
			if err := c.compareBatch(batch, readCounts, visit); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return c.compareBatch(batch, readCounts, visit)
}

func (c *durationCollector) compareBatch(
	batch []durationEntry, readCounts countReader, visit func(*durationComparison) error,
) error {
	keys := make([]registry.RecordKey, len(batch))
	for index, entry := range batch {
		keys[index] = registry.RecordKey{Bucket: c.starts[entry.bucketIndex], Fingerprint: entry.fingerprint}
	}
	records, err := readCounts(keys)
	if err != nil {
		return err
	}
	for flow := range iterateFlows(batch) {
		comparison := new(durationComparison)
		for index, entry := range flow {
			comparison.addRecord(records[index], c.isCurrent(int(entry.bucketIndex)))
		}
		records = records[len(flow):]
		if err := visit(comparison); err != nil {
			return err
		}
	}
	return nil
}

// collectDurations adds the records of the bucket at bucketIndex that match labels. If hasBands, their key is the hash
// of their structure or their alias, and otherwise a part of their fingerprint. It returns the records that lack an
// alias although they need one.
func (r *reader) collectDurations(
	ctx context.Context, collector *durationCollector, labels *shape.Filter, aliases records.BandAliases, bucketIndex int,
	hasBands bool,
) (unaliased []registry.RecordKey, _ error) {
	start := collector.starts[bucketIndex]
	recordQuery := registry.RecordQuery{Bucket: start, MinTraceCount: minComparedCount}
	if !collector.isCurrent(bucketIndex) {
		labels = new(shape.Filter) // A flow without a record in the current range is not compared.
	}
	if !hasBands && labels.IsEmpty() {
		recordQuery.Detail = registry.WithoutShape
	}
	hashPage := func(ctx context.Context, page []*registry.Record) ([]hashedRecord, error) {
		return r.hashRecords(ctx, page, aliases, hasBands)
	}
	source := query.ConvertPages(r.NewRecordSource(recordQuery), hashPage)
	err := query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(hashed hashedRecord) error {
		if hashed.needsAlias {
			unaliased = append(unaliased, hashed.record.Key)
		}
		isMatch, err := r.MatchLabels(ctx, labels, hashed.record.Key, hashed.record.Shape)
		if !isMatch {
			return err
		}
		return r.RetainMemory(ctx, collector.addRecord(hashed.key, hashed.record, bucketIndex))
	})
	if err != nil {
		return nil, err
	}
	return unaliased, r.ConfirmRetained(ctx, start)
}

type hashedRecord struct {
	key    uint64
	record *registry.Record
	// needsAlias is true if the representative is too large for one shape, so that key is not valid.
	needsAlias bool
}

// hashRecords omits the records that are not compared. page is from one shard. It is safe for concurrent use.
func (r *reader) hashRecords(
	ctx context.Context, page []*registry.Record, aliases records.BandAliases, hasBands bool,
) (hashed []hashedRecord, err error) {
	var truncatedKeys []registry.RecordKey
	var truncatedIndexes []int
	var decoder shape.Decoder
	var hasher shape.Hasher
	for _, record := range page {
		if record.Counts.TraceCount < minComparedCount || !record.IsAnnounced() {
			continue
		}
		key := record.Key.Fingerprint.GetLeadingBits() // Consecutive keys are then adjacent in their shard.
		if alias, hasAlias := aliases[record.Key.Fingerprint]; hasAlias {
			key = alias
		} else if hasBands {
			r.Gate.YieldToRequests()
			flow, err := decoder.Decode(record.Shape)
			if err != nil {
				return nil, err
			}
			// The traces of one flow can be cut differently, and those of several flows equally.
			if flow.IsTruncated() {
				truncatedKeys, truncatedIndexes = append(truncatedKeys, record.Key), append(truncatedIndexes, len(hashed))
			} else {
				key = hasher.HashStructure(flow)
			}
		}
		hashed = append(hashed, hashedRecord{key: key, record: record})
	}
	return hashed, r.VisitRebuiltShapes(ctx, truncatedKeys, false, func(index int, whole *shape.Shape, isPart bool) {
		result := &hashed[truncatedIndexes[index]]
		result.key, result.needsAlias = hasher.HashStructure(whole), isPart
	})
}
