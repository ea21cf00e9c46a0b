package assembly

import (
	"cmp"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// minZoneCount is the number of zones from which the Raft groups survive the loss of any one.
const minZoneCount = state.GroupSize

// getMemoryLimit returns the part of budget that node may fill. The rest is reserved for the partitions
// that it takes over if one machine or one of at least minZoneCount zones fails, because their spans are acknowledged
// and cannot be refused. The reserve is released while a member is down, the node's partitions move, or it has those of
// a slow or draining member.
func getMemoryLimit(state *state.State, node model.NodeID, budget int64) int64 {
	zones := map[string]bool{}
	for _, member := range state.Members {
		if member.IsDown {
			return budget
		}
		zones[member.Zone] = true
	}
	var ownedCount, takeoverCount int64
	self, standbyCounts := state.Members[node], map[string]int64{}
	for index, copies := range state.Checkpoints {
		assignment := state.Partitions[index]
		if assignment.Successor == node || assignment.Owner == node && assignment.Successor != "" {
			return budget
		}
		if assignment.Owner == node {
			ownedCount++
		} else if copies.Standby == node && self != nil && state.IsLive(assignment.Owner) {
			owner, domain := state.Members[assignment.Owner], string(assignment.Owner) // A node on this machine can fail alone.
			if owner.Zone != self.Zone && len(zones) >= minZoneCount {
				domain = "zone " + owner.Zone
			} else if owner.Machine != self.Machine {
				domain = cmp.Or(owner.Machine, domain)
			}
			standbyCounts[domain]++
			takeoverCount = max(takeoverCount, standbyCounts[domain])
		}
	}
	if takeoverCount == 0 || ownedCount > int64(state.GetBalancedPartitionCount()) {
		return budget
	}
	return budget * ownedCount / (ownedCount + takeoverCount)
}

// estimateReplaySize returns the memory that the owned partitions will gain before they are as large as those that are
// furthest ahead. The caller holds mutex.
func (s *Service) estimateReplaySize(state *state.State) int64 {
	var newestEpoch model.Epoch
	var ownedCount, totalSize, newestCount, newestSize int
	for _, assignment := range state.Partitions {
		if assignment.Owner == s.config.Node {
			ownedCount++
		}
	}
	for _, p := range s.partitions {
		if totalSize += p.memorySize; p.nextEpoch > newestEpoch {
			newestEpoch, newestCount, newestSize = p.nextEpoch, 0, 0
		}
		if p.nextEpoch == newestEpoch {
			newestCount, newestSize = newestCount+1, newestSize+p.memorySize
		}
	}
	// A few partitions, which may hold one large trace, are extrapolated only to as many others.
	return int64(max(newestSize*min(ownedCount, 2*newestCount)/max(newestCount, 1)-totalSize, 0))
}
