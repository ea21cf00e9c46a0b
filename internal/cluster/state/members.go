package state

import (
	"errors"
	"slices"

	"flowdedup/internal/platform/model"
)

// ExcludeNode returns a copy of nodes without excluded.
func ExcludeNode(nodes []model.NodeID, excluded model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return node == excluded })
}

// SortNodes returns a sorted copy of nodes.
func SortNodes(nodes []model.NodeID) []model.NodeID { return slices.Sorted(slices.Values(nodes)) }

// AddFounder appends the replica and the process of member to the founders of g.
func (g *Group) AddFounder(member *Member) {
	g.Founders = append(g.Founders, member.GetReplica())
	g.FoundingProcesses = append(g.FoundingProcesses, member.Process)
}

// ListNodes returns the nodes that hold or should hold a replica, in ascending order.
func (g *Group) ListNodes() []model.NodeID {
	return slices.Compact(SortNodes(slices.Concat(g.Desired, g.Voters)))
}

// GetBalancedPartitionCount returns the most partitions that a node owns while no member is down, slow or draining.
func (s *State) GetBalancedPartitionCount() int {
	workerCount := max(len(s.Members), 1)
	if workerCount >= LargeClusterSize {
		workerCount -= len(s.MetadataGroup.Desired)
	}
	return (len(s.Partitions) + workerCount - 1) / workerCount
}

// IsWorker reports whether member is active and not reserved for the metadata group.
func (s *State) IsWorker(member *Member) bool {
	isReserved := len(s.Members) >= LargeClusterSize && slices.Contains(s.MetadataGroup.Desired, member.Process.Node)
	return member.IsActive() && !isReserved
}

// LookUpMembers returns the members among nodes.
func (s *State) LookUpMembers(nodes []model.NodeID) []*Member {
	var members []*Member
	for _, node := range nodes {
		if member := s.Members[node]; member != nil {
			members = append(members, member)
		}
	}
	return members
}

// ListAddresses returns the peer addresses of members.
func ListAddresses(members []*Member) []string {
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}

// CountDownMembers returns the number of members with IsDown.
func (s *State) CountDownMembers() (count int) {
	for _, member := range s.Members {
		if member.IsDown {
			count++
		}
	}
	return count
}

// IsSilent reports whether member is down and answers no calls. Evicted nodes answer.
func (s *State) IsSilent(member *Member) bool {
	return member.IsDown && s.Evictions[member.Process.Node] == nil
}

// Errors with which Run stops the node.
var (
	ErrRemoved = errors.New(
		"this node was removed from the cluster or declared lost: empty its data directory to add it again")
	ErrSuperseded = errors.New("another process has registered with this node's ID")
)
