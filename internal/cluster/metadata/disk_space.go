package metadata

// Member.IsDiskFilling is set and cleared at these values of NodeStatus.DiskUsagePercent. Streams are released in
// steps, so a single threshold would change followers at each one. A node refuses requests from 80% on.
const (
	diskHighWatermarkPercent = 65
	diskLowWatermarkPercent  = 50
)

func (c *controller) markFillingDisks(state *State) {
	for id, node := range c.nodes {
		member, percent := state.Members[id], node.status.DiskUsagePercent
		isFilling := percent >= diskHighWatermarkPercent || member.IsDiskFilling && percent > diskLowWatermarkPercent
		if node.hasReported && isFilling != member.IsDiskFilling {
			state.editMember(id).IsDiskFilling = isFilling
		}
	}
}

// compareDiskSpace orders the members with filling disks last, so that they keep their space for their own clients.
func compareDiskSpace(a, b *Member) int {
	switch {
	case a.IsDiskFilling == b.IsDiskFilling:
		return 0
	case a.IsDiskFilling:
		return 1
	default:
		return -1
	}
}

// isStoreFull reports whether a majority of the replicas of group has no room. A shard works without a minority.
func (c *controller) isStoreFull(group Group) bool {
	fullCount := 0
	for _, id := range group.Voters {
		if node := c.nodes[id]; node != nil && node.status.IsStoreFull {
			fullCount++
		}
	}
	return 2*fullCount > len(group.Voters)
}
