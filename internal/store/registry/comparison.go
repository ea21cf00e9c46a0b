package registry

import (
	"context"
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/trend"
)

var compareBucketsMethod = newReadMethod[comparisonQuery, ComparisonPage]("registry.CompareBuckets")

// ComparedBuckets has the starts of the buckets that stand for a range and for its baseline, the newest first.
type ComparedBuckets struct {
	Current, Baseline []model.Time
	// KnownBefore is the end of the baseline. A flow that was first seen later has no FailingFlow.
	KnownBefore model.Time
	// OmitsShifts leaves ComparisonPage.Shifted empty.
	OmitsShifts bool
}

type comparisonQuery struct {
	Buckets ComparedBuckets
	From    model.Fingerprint
}

// ShownRecord is the record of a flow that has the most traces in the compared buckets of the range.
type ShownRecord struct {
	Key        RecordKey
	TraceCount uint64
}

// FlowDurations has the durations of one flow.
type FlowDurations struct {
	trend.Durations
	Shown ShownRecord
	// newestBucket is that of Newest.
	newestBucket model.Time
}

// AddRecord takes the records of the range, the newest first, and those of the baseline.
func (d *FlowDurations) AddRecord(record *Record, isCurrent bool) {
	if !isCurrent {
		d.Baseline.Merge(record.Counts.Durations)
		return
	}
	if len(d.Newest) == 0 || record.Key.Bucket == d.newestBucket {
		d.newestBucket = record.Key.Bucket
		d.Newest.Merge(record.Counts.Durations)
	}
	d.Current.Merge(record.Counts.Durations)
	d.Shown.offerRecord(record)
}

func (r *ShownRecord) offerRecord(record *Record) {
	if record.Counts.TraceCount > r.TraceCount {
		r.Key, r.TraceCount = record.Key, record.Counts.TraceCount
	}
}

// RangeCounts counts traces in the compared buckets.
type RangeCounts struct{ Current, Baseline uint64 }

// AddCounts adds other to c.
func (c *RangeCounts) AddCounts(other RangeCounts) {
	c.Current, c.Baseline = c.Current+other.Current, c.Baseline+other.Baseline
}

func (c *RangeCounts) addCount(count uint64, isCurrent bool) {
	if isCurrent {
		c.Current += count
	} else {
		c.Baseline += count
	}
}

// FailingFlow is a known flow with enough failing traces for a surge.
type FailingFlow struct {
	Shown ShownRecord
	// Root is the hash of its root's service and name.
	Root   uint64
	Errors RangeCounts
}

// ComparisonPage describes the announced flows in a range of fingerprints.
type ComparisonPage struct {
	Shifted []FlowDurations
	Failing []FailingFlow
	// RootTotals has each FailingFlow.Root (8 bytes), with its traces in both ranges (varints).
	RootTotals []byte
	Next       *model.Fingerprint
}

// VisitRootTotals decodes p.RootTotals. A root can occur in many pages.
func (p *ComparisonPage) VisitRootTotals(visit func(root uint64, traces RangeCounts)) error {
	packed := decoder{data: p.RootTotals}
	for packed.hasMore() {
		visit(packed.readInteger(), RangeCounts{Current: packed.readVarint(), Baseline: packed.readVarint()})
	}
	return packed.err
}

// VisitComparisons passes the pages of shard to visit. It needs model.FormatVersion6.
func (c *Client) VisitComparisons(
	ctx context.Context, shard model.Shard, buckets ComparedBuckets, visit func(*ComparisonPage) error,
) error {
	for from := new(model.Fingerprint); from != nil; {
		result, err := callShard(ctx, c, compareBucketsMethod, shard, comparisonQuery{Buckets: buckets, From: *from})
		if err == nil {
			err = visit(&result)
		}
		if err != nil {
			return err
		}
		from = result.Next
	}
	return nil
}

// comparedFlow has the sums of one flow.
type comparedFlow struct {
	shown          ShownRecord
	traces, errors RangeCounts
	isKnown        bool
}

// comparer is the state of one ComparisonPage.
type comparer struct {
	*Snapshot
	buckets ComparedBuckets
	starts  []model.Time
	// batches has the records of each of starts that are not compared yet, and nexts the keys after them.
	batches []recordBatch
	pending [][]*Record
	nexts   []key

	result      ComparisonPage
	shiftedSize int
	durations   FlowDurations
	flows       []comparedFlow
	// shapeLocations is parallel to flows.
	shapeLocations []Location
}

// compareBuckets merges the records of the buckets, which are each in order of fingerprint.
func (s *Snapshot) compareBuckets(query comparisonQuery) ComparisonPage {
	c := comparer{Snapshot: s, buckets: query.Buckets}
	c.starts = slices.Concat(c.buckets.Current, c.buckets.Baseline)
	c.batches, c.pending = make([]recordBatch, len(c.starts)), make([][]*Record, len(c.starts))
	for _, start := range c.starts {
		c.nexts = append(c.nexts, newKey(headerTable).addTime(start).addID(query.From))
	}
	for count := 1; ; count++ {
		lowest := c.findLowestFingerprint()
		if lowest == nil {
			break
		}
		if count > maxExaminedCount || c.shiftedSize >= maxPageSize || s.isPageOverdue(count) {
			c.result.Next = new(*lowest)
			break
		}
		c.compareFlow(*lowest)
	}
	c.addRoots()
	return c.result
}

// findLowestFingerprint returns nil at the end of all buckets.
func (c *comparer) findLowestFingerprint() (lowest *model.Fingerprint) {
	for index, start := range c.starts {
		if len(c.pending[index]) == 0 && c.nexts[index] != nil {
			c.nexts[index] = c.readBatch(&c.batches[index], c.nexts[index], newKey(headerTable).addTime(start+1))
			c.pending[index] = c.batches[index].records
		}
		records := c.pending[index]
		if len(records) > 0 && (lowest == nil || records[0].Key.Fingerprint.Compare(*lowest) < 0) {
			lowest = &records[0].Key.Fingerprint
		}
	}
	return lowest
}

// compareFlow takes the records of fingerprint from c.pending.
func (c *comparer) compareFlow(fingerprint model.Fingerprint) {
	var flow comparedFlow
	var shapeLocation Location
	c.durations.Current, c.durations.Baseline = c.durations.Current[:0], c.durations.Baseline[:0]
	c.durations.Newest, c.durations.Shown = c.durations.Newest[:0], ShownRecord{}
	for index, records := range c.pending {
		if len(records) == 0 || records[0].Key.Fingerprint != fingerprint {
			continue
		}
		record, isCurrent := records[0], index < len(c.buckets.Current)
		c.pending[index] = records[1:]
		if !record.IsAnnounced() {
			continue
		}
		if shapeLocation.size == 0 {
			shapeLocation, flow.isKnown = record.shapeLocation, record.FirstSeen < c.buckets.KnownBefore
		}
		if isCurrent {
			flow.shown.offerRecord(record)
		}
		flow.traces.addCount(record.Counts.TraceCount, isCurrent)
		flow.errors.addCount(record.Counts.ErrorCount, isCurrent)
		if !c.buckets.OmitsShifts && record.Counts.TraceCount >= trend.MinRecordTraceCount {
			c.durations.AddRecord(record, isCurrent)
		}
	}
	if shapeLocation.size > 0 {
		c.flows, c.shapeLocations = append(c.flows, flow), append(c.shapeLocations, shapeLocation)
	}
	if _, isShifted := c.durations.FindShift(); isShifted {
		const fixedSize, binSize = 128, 16
		c.shiftedSize += fixedSize + binSize*(2*len(c.durations.Current)+len(c.durations.Baseline))
		c.result.Shifted, c.durations = append(c.result.Shifted, c.durations), FlowDurations{}
	}
}

// addRoots sets the fields of the result that depend on the shapes.
func (c *comparer) addRoots() {
	totals := map[uint64]RangeCounts{}
	c.visitEncodedShapes(c.shapeLocations, func(index int, encoded []byte) {
		root, err := c.shapes.HashRootOperation(encoded)
		c.recordError(err)
		flow, total := &c.flows[index], totals[root]
		total.AddCounts(flow.traces)
		totals[root] = total
		if flow.isKnown && flow.errors.Current >= trend.MinSurgeCount {
			c.result.Failing = append(c.result.Failing, FailingFlow{Shown: flow.shown, Root: root, Errors: flow.errors})
		}
	})
	for root, total := range totals {
		c.result.RootTotals = binary.BigEndian.AppendUint64(c.result.RootTotals, root)
		c.result.RootTotals = appendVarints(c.result.RootTotals, total.Current, total.Baseline)
	}
}
