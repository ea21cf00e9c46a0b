package control

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
)

const (
	slowDiskFactor = 10
	// suspectDiskTimeout is how long SuspectDiskLatency must be exceeded if only sealing is behind. A large trace also
	// delays sealing, and causes a burst of reads on the nodes that hold its spans.
	suspectDiskTimeout = 20 * time.Second
	// A disk operation may wait this often for a processor, which is part of its measured latency.
	processorWaitCount = 4
)

type diskLatencies struct{ write, read, store time.Duration }

// getMedianLatencies returns nil if too few members report for a comparison.
func (c *Controller) getMedianLatencies(now time.Duration) *diskLatencies {
	var writes, reads, stores []time.Duration
	for _, node := range c.nodes {
		if c.isReporting(node, now) && !node.status.IsDiskFailed {
			writes, reads = append(writes, node.status.WriteLatency), append(reads, node.status.ReadLatency)
			if node.status.StoreBytes > 0 { // Most nodes of a large cluster have no Raft store.
				stores = append(stores, node.status.StoreLatency)
			}
		}
	}
	if len(writes) < max(state.GroupSize, len(c.nodes)/2) {
		return nil
	}
	return &diskLatencies{write: getUpperMedian(writes), read: getUpperMedian(reads), store: getUpperMedian(stores)}
}

// getUpperMedian sorts latencies, and returns the upper middle element or zero.
func getUpperMedian(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// isSuspectDisk reports whether a latency of status exceeds SuspectDiskLatency and slowDiskFactor times its median.
func isSuspectDisk(status *state.NodeStatus, medians *diskLatencies) bool {
	isSuspect := func(latency, median time.Duration) bool {
		return latency > max(state.SuspectDiskLatency, slowDiskFactor*median)
	}
	return medians != nil && (isSuspect(status.WriteLatency, medians.write) ||
		isSuspect(status.ReadLatency, medians.read) || isSuspect(status.StoreLatency, medians.store))
}

// checkSlowDisk updates n.suspectDisk, and reports whether n has FaultSlowDisk. Such a node still makes progress, but
// every reader waits for it.
func (n *observedNode) checkSlowDisk(current *state.State, medians *diskLatencies, now time.Duration) bool {
	status := &n.status
	isStarved := max(status.WriteLatency, status.ReadLatency, status.StoreLatency) <=
		processorWaitCount*status.SchedulingDelay
	// The disk of an overloaded node may only have more work than the others.
	isSuspect := isSuspectDisk(status, medians) && !isStarved && !status.IsOverloaded
	suspectDuration := n.suspectDisk.measureStall(0, isSuspect, now)
	switch {
	case current.GetEvictionFault(n.process.Node) == state.FaultSlowDisk:
		return isSuspectDisk(status, medians)
	case isSuspect && current.IsBehind(), suspectDuration > suspectDiskTimeout && current.IsSealingBehind():
		return true
	}
	return medians != nil && !isStarved && status.WriteLatency > max(state.SlowDiskLatency, slowDiskFactor*medians.write)
}

// needsSlowDisk reports whether a member with a slow disk must stay up beside otherCount available members. It must
// while over a tenth of the members are unavailable, because its copies and its capacity may then be needed.
func needsSlowDisk(memberCount, otherCount int) bool {
	return otherCount+1 < memberCount-memberCount/suspensionDivisor
}
