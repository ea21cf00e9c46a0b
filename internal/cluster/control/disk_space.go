package control

import (
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Member.IsDiskFilling is set and cleared at these values of NodeStatus.DiskUsagePercent. Streams are released in
// steps, so a single threshold would change followers at each one. A node refuses requests from 80% on.
const (
	diskHighWatermarkPercent = 65
	diskLowWatermarkPercent  = 50
)

// spaceRecoveryDelay covers one expiry, which the shards apply up to 10 s apart. Meanwhile the replicas pause and
// resume storing at different times.
const spaceRecoveryDelay = 20 * time.Second

func (c *Controller) markFillingDisks(state *state.State) {
	for id, node := range c.nodes {
		member, percent := state.Members[id], node.status.DiskUsagePercent
		isFilling := percent >= diskHighWatermarkPercent || member.IsDiskFilling && percent > diskLowWatermarkPercent
		if node.hasReported && isFilling != member.IsDiskFilling {
			state.EditMember(id).IsDiskFilling = isFilling
		}
	}
}

// isStoreFull reports whether a majority of the replicas of group has no room. A shard works without a minority.
func (o observedNodes) isStoreFull(group state.Group) bool {
	return o.hasMajority(group, func(status *state.NodeStatus) bool { return status.IsStoreFull })
}

// isStoringPaused reports whether a majority of the replicas of group has NodeStatus.IsStoringPaused.
func (o observedNodes) isStoringPaused(group state.Group) bool {
	return o.hasMajority(group, func(status *state.NodeStatus) bool { return status.IsStoringPaused })
}

// observeSpaceShortage reports whether a majority of the replicas of shard has had NodeStatus.IsStoringPaused within
// spaceRecoveryDelay.
func (c *Controller) observeSpaceShortage(current *state.State, shard model.Shard, now time.Duration) bool {
	observed := c.observeShard(shard)
	if c.nodes.isStoringPaused(current.Shards[shard]) {
		observed.keepsLeaderUntil = now + spaceRecoveryDelay
	}
	return now < observed.keepsLeaderUntil
}

// hasMajority reports whether the status of a majority of group.Voters satisfies isMatch.
func (o observedNodes) hasMajority(group state.Group, isMatch func(*state.NodeStatus) bool) bool {
	matchCount := 0
	for _, id := range group.Voters {
		if node := o[id]; node != nil && isMatch(&node.status) {
			matchCount++
		}
	}
	return 2*matchCount > len(group.Voters)
}
