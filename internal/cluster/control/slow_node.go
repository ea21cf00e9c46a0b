package control

import (
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Pacing limits the whole cluster to the speed of its slowest node. So a node that advances, but stays behind while
// most others keep up, gets a smaller share of the partitions and leads no shard. It stays live, which marks nothing.

const (
	// slowNodeTimeout is how long a node may be behind without catching up before its share is halved.
	slowNodeTimeout = 20 * time.Second
	// After maxHalvingCount halvings, a node gets no partitions.
	maxHalvingCount = 4
	// shareRecoveryInterval is the time after the last change at which a share doubles.
	shareRecoveryInterval = 10 * time.Minute
)

// workShare is a node's share of the partitions, relative to that of the others.
type workShare struct {
	halvingCount int
	changedAt    time.Duration
	// behindSince is zero unless the node is behind. initialLag is its lag at that time.
	behindSince, initialLag time.Duration
	// lastBehindAt is the last time at which the node had an excess lag.
	lastBehindAt time.Duration
}

// checkSlow reports whether the node has advanced for timeout without reducing its lag by a quarter, and is over
// TransientLag behind. One that does not advance is replaying, or is left to suspendStalledNodes.
func (s *workShare) checkSlow(lag, timeout, now time.Duration) bool {
	if lag <= 0 {
		return false
	}
	s.lastBehindAt = now
	elapsed, increase := now-s.behindSince, lag-s.initialLag
	if s.behindSince != 0 && (elapsed < timeout || lag <= state.TransientLag) {
		return false
	}
	isSlow := s.behindSince != 0 && increase > -s.initialLag/4 && increase < elapsed-time.Second
	s.behindSince, s.initialLag = now, lag
	return isSlow
}

func (c *Controller) updateWorkShares(state *state.State, now time.Duration) {
	lags := c.measureOutlierLags(state)
	for id, node := range c.nodes {
		share, change, timeout := &node.share, 0, slowNodeTimeout
		// Each report lowers the lag by an interval, so a node has caught up only after a whole one without a lag.
		lag, isMeasured := lags[id]
		if !isMeasured || now-share.lastBehindAt > state.Settings.ReportInterval {
			share.behindSince = 0
		}
		// A suspension removes the lag, but not its cause, so the measurement ends when one starts.
		if node.suspendedUntil == now+suspensionDuration {
			timeout = 0
		}
		if share.checkSlow(lag, timeout, now) && share.halvingCount < maxHalvingCount &&
			(share.halvingCount > 0 || c.mayReduceWork(state, id, c.nodes.hasReducedShare)) {
			change = 1
		} else if share.halvingCount > 0 && now-share.changedAt > shareRecoveryInterval {
			change = -1
		}
		if change != 0 {
			share.halvingCount, share.changedAt = share.halvingCount+change, now
			c.logger.Warn("changing the share of a slow member", "member", id, "halving_count", share.halvingCount)
		}
	}
}

// measureOutlierLags returns each node's excess lag in assembly or storing. It omits a stage in which half of the nodes
// lag, because that is overload.
func (c *Controller) measureOutlierLags(current *state.State) map[model.NodeID]time.Duration {
	assembly, storing := map[model.NodeID]time.Duration{}, map[model.NodeID]time.Duration{}
	for index, assignment := range current.Partitions {
		if progress, _ := c.nodes.findProgress(assignment.Owner, model.Partition(index)); progress.Reported != 0 {
			assembly[assignment.Owner] = max(assembly[assignment.Owner],
				current.GetLag(progress.Reported)-state.GetNormalLag(current))
		}
	}
	for index, group := range current.Shards {
		if shard := c.observeShard(model.Shard(index)); shard.CompleteCursor != 0 && !c.nodes.isStoreFull(group) {
			backlog := shard.Reported.Sub(shard.CompleteCursor) - current.Settings.ReportInterval
			storing[group.Leader] = max(storing[group.Leader], backlog)
		}
	}
	lags := map[model.NodeID]time.Duration{}
	for _, stage := range []map[model.NodeID]time.Duration{assembly, storing} {
		if len(stage) > 0 && slices.Sorted(maps.Values(stage))[len(stage)/2] <= state.TransientLag/2 {
			for id, lag := range stage {
				lags[id] = max(lags[id], lag)
			}
		}
	}
	return lags
}

// applyWorkShares gives each slow member of pool the initial load that leaves it its share of partitionCount.
func (o observedNodes) applyWorkShares(pool *candidatePool, partitionCount int) {
	getShare := func(node model.NodeID) float64 {
		if count := o[node].share.halvingCount; count < maxHalvingCount {
			return 1 / float64(int(1)<<count)
		}
		return 0
	}
	total := 0.0
	for node := range pool.byNode {
		total += getShare(node)
	}
	for node, member := range pool.byNode {
		member.load = int(math.Ceil((1 - getShare(node)) * float64(partitionCount) / max(total, 1)))
	}
}

func (o observedNodes) hasReducedShare(member *state.Member) bool {
	return o[member.Process.Node].share.halvingCount > 0
}
