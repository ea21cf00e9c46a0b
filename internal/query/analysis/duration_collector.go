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
	"flowdedup/internal/store/trend"
)

// The shards cannot compare the duration bands of one flow, which have unrelated fingerprints, and the histograms of a
// large bucket do not fit in memory. So a request scans each bucket once for a small index, and then reads the
// histograms of the flows with enough traces in batches. Before format version 6, it does so without bands too.

// comparedBatchSize is the number of records from which a batch takes no further flow.
const comparedBatchSize = query.PageMemory / query.RecordMemory

// durationEntry is a record in a durationCollector. The records of one flow have equal keys.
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
	return trend.CanShowShift(min(currentCount, baselineCount))
}

// countReader returns the record of each of keys, with its counts.
type countReader func(keys []registry.RecordKey) ([]*registry.Record, error)

// visitComparisons passes the comparison of each flow that can show a shift to visit. It reads each record once.
func (c *durationCollector) visitComparisons(
	readCounts countReader, visit func(*registry.FlowDurations) error,
) error {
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
	batch []durationEntry, readCounts countReader, visit func(*registry.FlowDurations) error,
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
		comparison := new(registry.FlowDurations)
		for index, entry := range flow {
			comparison.AddRecord(records[index], c.isCurrent(int(entry.bucketIndex)))
		}
		records = records[len(flow):]
		if err := visit(comparison); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) hasBands(starts []model.Time) bool {
	return slices.ContainsFunc(starts, func(start model.Time) bool {
		return len(r.State.Identity.GetRules(start).DurationThresholds) > 0
	})
}

// scanDurations passes the durations of each flow of buckets that matches labels and can show a shift to visit.
func (r *reader) scanDurations(
	ctx context.Context, buckets registry.ComparedBuckets, labels *shape.Filter,
	visit func(*registry.FlowDurations) error,
) error {
	collector := &durationCollector{
		starts: slices.Concat(buckets.Current, buckets.Baseline), currentCount: len(buckets.Current),
	}
	if err := r.fillCollector(ctx, collector, labels); err != nil {
		return err
	}
	defer r.FreeMemory(query.PageMemory)
	if err := r.RetainMemory(ctx, query.PageMemory); err != nil {
		return err
	}
	readCounts := func(keys []registry.RecordKey) ([]*registry.Record, error) {
		defer r.RecordProgress()
		r.Gate.YieldToRequests()
		return r.LookUpRecords(ctx, keys, registry.CountsOnly)
	}
	return collector.visitComparisons(readCounts, visit)
}

// fillCollector scans each bucket of collector.
func (r *reader) fillCollector(ctx context.Context, collector *durationCollector, labels *shape.Filter) error {
	hasBands := r.hasBands(collector.starts)
	aliases := records.BandAliases{}
	for index := 0; index < len(collector.starts); index++ {
		unaliased, err := r.collectDurations(ctx, collector, labels, aliases, index, hasBands)
		for _, key := range unaliased {
			if _, hasAlias := aliases[key.Fingerprint]; !hasAlias && err == nil {
				err = r.AddBandAliases(ctx, aliases, key)
			}
		}
		if err != nil {
			return err
		}
		if len(unaliased) > 0 { // The new aliases can apply to any record so far.
			collector.entries, index = collector.entries[:0], -1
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
	recordQuery := registry.RecordQuery{Bucket: start, MinTraceCount: trend.MinRecordTraceCount}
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
		if record.Counts.TraceCount < trend.MinRecordTraceCount || !record.IsAnnounced() {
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
