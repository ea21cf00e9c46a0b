package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
)

const (
	// SlowDiskLatency is the NodeStatus.WriteLatency above which a disk may count as slow. It must also
	// exceed slowDiskFactor times the median, because overload slows the disks of all nodes.
	SlowDiskLatency = 300 * time.Millisecond
	slowDiskFactor  = 10
	// SuspectDiskLatency replaces SlowDiskLatency, also for NodeStatus.ReadLatency, once decisions are behind.
	SuspectDiskLatency = 100 * time.Millisecond
	// A disk operation may wait this often for a processor, which is part of its measured latency.
	processorWaitCount = 4
)

// sleepAndMeasureDelay is host.Sleep, and updates s.schedulingDelay with the time by which it returns late.
func (s *Service) sleepAndMeasureDelay(ctx context.Context, duration time.Duration) error {
	dueTime := time.Now().Add(duration)
	err := host.Sleep(ctx, duration)
	s.schedulingDelay.Store(max(int64(min(time.Since(dueTime), time.Second)), s.schedulingDelay.Load()*7/8))
	return err
}

type diskLatencies struct{ write, read time.Duration }

// getMedianLatencies returns nil if too few members report for a comparison.
func (c *controller) getMedianLatencies(now time.Duration) *diskLatencies {
	var writes, reads []time.Duration
	for _, node := range c.nodes {
		if c.isReporting(node, now) && !node.status.IsDiskFailed {
			writes, reads = append(writes, node.status.WriteLatency), append(reads, node.status.ReadLatency)
		}
	}
	if len(writes) < max(groupSize, len(c.nodes)/2) {
		return nil
	}
	slices.Sort(writes)
	slices.Sort(reads)
	return &diskLatencies{write: writes[len(writes)/2], read: reads[len(reads)/2]}
}

// hasSlowDisk reports whether node has FaultSlowDisk. Such a node still makes progress, but every reader waits for it.
func hasSlowDisk(state *State, node *observedNode, medians *diskLatencies) bool {
	if medians == nil {
		return false
	}
	status := &node.status
	isEvicted := state.GetEvictionFault(node.process.Node) == FaultSlowDisk
	if !isEvicted && max(status.WriteLatency, status.ReadLatency) <= processorWaitCount*status.SchedulingDelay {
		return false
	}
	// The disk of an overloaded node may only have more work than the others.
	if state.IsBehind() && !status.IsOverloaded || isEvicted {
		return status.WriteLatency > max(SuspectDiskLatency, slowDiskFactor*medians.write) ||
			status.ReadLatency > max(SuspectDiskLatency, slowDiskFactor*medians.read)
	}
	return status.WriteLatency > max(SlowDiskLatency, slowDiskFactor*medians.write)
}

// needsSlowDisk reports whether a member with a slow disk must stay up beside otherCount available members. It must
// while over a tenth of the members are unavailable, because its copies and its capacity may then be needed.
func needsSlowDisk(memberCount, otherCount int) bool {
	return otherCount+1 < memberCount-memberCount/suspensionDivisor
}
