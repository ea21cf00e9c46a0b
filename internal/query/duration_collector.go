package query

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"unsafe"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// A request for changes holds collectedUnitSize bytes of histograms at once, and more units if the node can spare them.
const (
	collectedUnitSize = 16 << 20
	maxSpareUnits     = 15
	// typicalComparisonSize allows for about 25 bins in each range. Most flows of a large bucket have few traces.
	typicalComparisonSize = 1 << 10
	// shiftsMemory is the least that findShifts needs.
	shiftsMemory = collectedUnitSize + 3*pageMemory
)

// durationComparison covers all duration bands of one flow, because a shift moves traces between them.
type durationComparison struct {
	current, baseline model.Histogram
	// shown is the record of the current range with the most traces.
	shown      registry.RecordKey
	shownCount uint64
}

func (c *durationComparison) getSize() int {
	return 2*entryMemory + (cap(c.current)+cap(c.baseline))*int(unsafe.Sizeof(model.HistogramBin{}))
}

// durationCollector holds the comparisons of the flows whose keys are in [firstKey, lastKey]. When those exceed
// maxSize, it lowers lastKey and leaves the other flows to another pass.
type durationCollector struct {
	firstKey, lastKey uint64
	size, maxSize     int
	comparisons       map[uint64]*durationComparison
}

// addRecord must get the records of the current range first.
func (c *durationCollector) addRecord(key uint64, record *registry.Record, isCurrent bool) {
	comparison := c.comparisons[key]
	if comparison == nil {
		if !isCurrent || key < c.firstKey || key > c.lastKey {
			return
		}
		comparison = new(durationComparison)
		c.comparisons[key], c.size = comparison, c.size+comparison.getSize()
	}
	c.size -= comparison.getSize()
	if !isCurrent {
		comparison.baseline.Merge(record.Counts.Durations)
	} else if comparison.current.Merge(record.Counts.Durations); record.Counts.TraceCount > comparison.shownCount {
		comparison.shown, comparison.shownCount = record.Key, record.Counts.TraceCount
	}
	for c.size += comparison.getSize(); c.size > c.maxSize && len(c.comparisons) > 1; {
		c.lastKey -= (c.lastKey-c.firstKey)/4 + 1
		maps.DeleteFunc(c.comparisons, func(key uint64, other *durationComparison) bool {
			if key > c.lastKey {
				c.size -= other.getSize()
			}
			return key > c.lastKey
		})
	}
}

// visitComparisons passes the comparison of each flow to visit. scan adds the same records in each call.
func visitComparisons(maxSize int, scan func(*durationCollector) error, visit func(*durationComparison) error) error {
	for firstKey := uint64(0); ; {
		collector := &durationCollector{
			firstKey: firstKey, lastKey: math.MaxUint64, maxSize: maxSize, comparisons: map[uint64]*durationComparison{},
		}
		if err := scan(collector); err != nil {
			return err
		}
		for _, comparison := range collector.comparisons {
			if err := visit(comparison); err != nil {
				return err
			}
		}
		if collector.lastKey == math.MaxUint64 {
			return nil
		}
		firstKey = collector.lastKey + 1
	}
}

// collectDurations adds the records of the bucket at start that match labels. If hasBands, their key is the hash of
// their structure or their alias, and otherwise a part of their fingerprint. It returns the records that lack an alias
// although they need one.
func (r *reader) collectDurations(
	ctx context.Context, collector *durationCollector, labels *shape.Filter, aliases bandAliases, start model.Time,
	isCurrent, hasBands bool,
) (unaliased []registry.RecordKey, _ error) {
	query := registry.RecordQuery{Bucket: start, MinTraceCount: minComparedCount}
	if !isCurrent {
		labels = new(shape.Filter) // The collector has only the flows that match.
	}
	if !hasBands && labels.IsEmpty() {
		query.Detail = registry.WithoutShape
	}
	hashPage := func(ctx context.Context, page []*registry.Record) ([]hashedRecord, error) {
		return r.hashRecords(ctx, page, aliases, hasBands)
	}
	source := convertPages(r.newRecordSource(query), hashPage)
	err := scanShards(ctx, r, orderedScan, source, func(hashed hashedRecord) error {
		if hashed.needsAlias {
			unaliased = append(unaliased, hashed.record.Key)
		}
		isMatch, err := r.matchLabels(ctx, labels, hashed.record.Key, hashed.record.Shape)
		if isMatch {
			collector.addRecord(hashed.key, hashed.record, isCurrent)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return unaliased, r.confirmRetained(ctx, start)
}

type hashedRecord struct {
	key    uint64
	record *registry.Record
	// needsAlias is true if the representative is too large for one shape, so that key is not valid.
	needsAlias bool
}

// hashRecords omits the records that are not compared. records are in one shard. It is safe for concurrent use.
func (r *reader) hashRecords(
	ctx context.Context, records []*registry.Record, aliases bandAliases, hasBands bool,
) (hashed []hashedRecord, err error) {
	var truncatedKeys []registry.RecordKey
	var truncatedIndexes []int
	var decoder shape.Decoder
	var hasher shape.Hasher
	for _, record := range records {
		if record.Counts.TraceCount < minComparedCount || !record.IsAnnounced() {
			continue
		}
		key := getFingerprintPrefix(record.Key)
		if alias, hasAlias := aliases[record.Key.Fingerprint]; hasAlias {
			key = alias
		} else if hasBands {
			r.handler.config.Gate.YieldToRequests()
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
	return hashed, r.visitRebuiltShapes(ctx, truncatedKeys, false, func(index int, whole *shape.Shape, isPart bool) {
		result := &hashed[truncatedIndexes[index]]
		result.key, result.needsAlias = hasher.HashStructure(whole), isPart
	})
}

func getFingerprintPrefix(key registry.RecordKey) uint64 {
	return binary.LittleEndian.Uint64(key.Fingerprint[:])
}
