package quota

import (
	"cmp"
	"math"
	"time"
)

const (
	// storeReplicaCount is the number of copies of a record, unless the cluster has fewer nodes.
	storeReplicaCount = 3
	// incidentShare is the part of the store that one service's new flows may use ahead of the store's pace.
	incidentShare = 0.1
	// recurringShare is the same with recurring flows included. Those are the cluster's usual work, so it applies only
	// above minRecurringFill.
	recurringShare, minRecurringFill = 0.5, 0.8

	// storingRatePerCore is the traces per second that a core stores besides its other work.
	storingRatePerCore = 10_000
	// maxStoringBacklog is the storing time that one service may owe.
	maxStoringBacklog = 15 * time.Second
	// behindDivisor lowers both once storing lags, which shows that they were too high.
	behindDivisor = 10

	// MaxOneTraceRate is in spans a second. A partition is assembled on one core, and holds an open trace in memory.
	MaxOneTraceRate, maxOneTraceSpans = 20_000, 2_000_000
)

// leakyBucket allows each service rate of measure per second, plus size at once. It is for work that a cluster has no
// usual amount of, so a service needs no comparison with others or with its past.
type leakyBucket struct {
	resource   Resource
	measure    Measure
	rate, size float64
	causes     []Cause
}

const (
	newFlowsBucket = 0
	bucketCount    = 5
)

type bucketSet [bucketCount]leakyBucket

// getBuckets paces the store over the retention.
func getBuckets(input Input) *bucketSet {
	replicaCount := min(cmp.Or(input.Report.nodeCount, storeReplicaCount), storeReplicaCount)
	capacity := input.Report.StoreCapacity / float64(replicaCount)
	pace, storingRate := capacity/input.Retention.Seconds(), float64(input.Report.CoreCount*storingRatePerCore)
	// Links hold back only the sealing of buckets, so their backlog does not show in IsStoringBehind.
	linkRate := storingRate
	if input.IsStoringBehind || input.Report.AreLinksBehind {
		linkRate /= behindDivisor
	}
	if input.IsStoringBehind {
		storingRate /= behindDivisor
	}
	recurringSize, backlog := math.Inf(1), storingRate*maxStoringBacklog.Seconds()
	if input.Report.StoreFill > minRecurringFill {
		recurringSize = recurringShare * capacity
	}
	return &bucketSet{
		newFlowsBucket: {StoreSpace, NewStoredBytes, pace, incidentShare * capacity,
			[]Cause{ConstantTraceID, UniqueNames, HubOfLinks, NewFlows}},
		{StoreSpace, StoredBytes, pace, recurringSize, []Cause{NewFlows}},
		{StoringTime, NovelTraces, storingRate, backlog, []Cause{UniqueNames}},
		{StoringTime, HubLinks, linkRate, linkRate * maxStoringBacklog.Seconds(), []Cause{HubOfLinks}},
		{AssemblyMemory, RepeatedSpans, MaxOneTraceRate, maxOneTraceSpans, []Cause{ConstantTraceID}},
	}
}
