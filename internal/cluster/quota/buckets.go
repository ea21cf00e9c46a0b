package quota

import (
	"cmp"
	"math"
	"time"
)

const (
	// storeReplicaCount is the number of copies of a record, unless the cluster has fewer nodes.
	storeReplicaCount = 3
	// incidentShare is the part of the store that one service may use ahead of the store's pace.
	incidentShare = 0.1
	// recurringShare is the same with recurring flows included. Those are the cluster's usual work, and their size is an
	// estimate, so it applies only above minRecurringFill.
	recurringShare, minRecurringFill = 0.5, 0.8

	// storingRatePerCore is the traces per second that a core stores besides its other work.
	storingRatePerCore = 5000
	// maxStoringBacklog is the storing time that one service may owe.
	maxStoringBacklog = 15 * time.Second
	// behindDivisor lowers both once decisions lag, which shows that they were too high.
	behindDivisor = 10

	// A partition is assembled on one core, and holds an open trace in memory at once.
	maxOneTraceRate, maxOneTraceSpans = 20_000, 2_000_000

	// maxDebtTime bounds the time for which a full bucket stays full without input.
	maxDebtTime = time.Hour
)

// leakyBucket allows each service rate per second, plus size at once. It is for work that a cluster has no usual amount
// of, so a service needs no comparison with others or with its past.
type leakyBucket struct {
	resource Resource
	// extraMeasure, unless it is Spans, is added to measure.
	measure, extraMeasure Measure
	rate, size            float64
	causes                []Cause
}

const (
	// The buckets from firstStoredBucket on measure what is stored, and the others what is offered.
	firstStoredBucket = 3
	bucketCount       = 5
)

type bucketSet [bucketCount]leakyBucket

// getBuckets paces the store over the retention. NovelBytes predicts StoredBytes a window ahead, but misses the flows
// whose labels are all known.
func getBuckets(input Input) bucketSet {
	replicaCount := min(cmp.Or(input.Report.nodeCount, storeReplicaCount), storeReplicaCount)
	capacity := input.Report.StoreCapacity / float64(replicaCount)
	pace, storingRate := capacity/input.Retention.Seconds(), float64(input.Report.CoreCount*storingRatePerCore)
	if input.IsBehind {
		storingRate /= behindDivisor
	}
	recurringSize := math.Inf(1)
	if input.Report.StoreFill > minRecurringFill {
		recurringSize = recurringShare * capacity
	}
	return bucketSet{
		{StoreSpace, NovelBytes, Spans, pace, incidentShare * capacity, []Cause{UniqueNames}},
		{StoringTime, NovelTraces, HubLinks, storingRate, storingRate * maxStoringBacklog.Seconds(),
			[]Cause{HubOfLinks, UniqueNames}},
		{AssemblyMemory, RepeatedSpans, Spans, maxOneTraceRate, maxOneTraceSpans, []Cause{ConstantTraceID}},
		firstStoredBucket: {StoreSpace, StoredBytes, Spans, pace, incidentShare * capacity,
			[]Cause{ConstantTraceID, UniqueNames, HubOfLinks, NewFlows}},
		{StoreSpace, StoredBytes, RecurringBytes, pace, recurringSize, []Cause{NewFlows}},
	}
}

func (b *leakyBucket) getInflow(rates *Usage) float64 {
	if b.extraMeasure == Spans {
		return rates[b.measure]
	}
	return rates[b.measure] + rates[b.extraMeasure]
}

// updateLevels adds the latest sample. Of a rejected service, it adds only what is still being stored.
func (h *serviceHistory) updateLevels(buckets *bucketSet, elapsed time.Duration, isRejected bool) {
	for index := range buckets {
		bucket, inflow := &buckets[index], 0.0
		if !isRejected || index >= firstStoredBucket {
			inflow = bucket.getInflow(&h.latest)
		}
		level := h.levels[index] + (inflow-bucket.rate)*elapsed.Seconds()
		h.levels[index] = min(max(level, 0), bucket.size+bucket.rate*maxDebtTime.Seconds())
	}
}

// findOverflow returns the first bucket that is full and still filling, or nil.
func (h *serviceHistory) findOverflow(buckets *bucketSet) *leakyBucket {
	for index := range buckets {
		bucket := &buckets[index]
		if bucket.size > 0 && h.levels[index] > bucket.size && bucket.getInflow(&h.latest) > bucket.rate {
			return bucket
		}
	}
	return nil
}

// resetLevels leaves room for the first flows of a repaired service, but not for another incident.
func (h *serviceHistory) resetLevels(buckets *bucketSet) {
	const maxFill = 0.95
	for index := range buckets {
		h.levels[index] = min(h.levels[index], maxFill*buckets[index].size)
	}
}
