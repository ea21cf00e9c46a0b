package control

import (
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Heartbeat is the periodic report of a process to the leader.
type Heartbeat struct {
	Process   model.Process
	Version   uint64
	ClockSkew time.Duration
	Status    state.NodeStatus
	// TermID is the State.GetTermID of the state with Version.
	TermID uint64 `cbor:",omitempty"`
	// GroupedPartitions and GroupedCheckpoints are set only between GroupProgress and UngroupProgress.
	GroupedPartitions  []partitionGroup[state.PartitionProgress] `cbor:",omitempty"`
	GroupedCheckpoints []partitionGroup[state.CheckpointRange]   `cbor:",omitempty"`
	// Time is the node's cluster time before it built Status.
	Time model.Time `cbor:",omitempty"`
	// LatestFormat is the latest format version that the process reads.
	LatestFormat model.FormatVersion
	// Groups lists the Raft groups that the node leads.
	Groups []GroupReport `cbor:",omitempty"`
	// Detours lists the addresses that the node reaches only through another node.
	Detours []string `cbor:",omitempty"`
	// Round is that of the last heartbeatResponse before the node built Status.
	Round uint64 `cbor:",omitempty"`
	// UnreachablePeers lists the members that failed the node's last round of probes, if another passed it.
	UnreachablePeers []model.NodeID `cbor:",omitempty"`
	// IsClockDisputed asks the leader to compare its clock with the members', and to respond at once.
	IsClockDisputed bool `cbor:",omitempty"`
	// IsStopping is true in the last heartbeat of a process.
	IsStopping bool `cbor:",omitempty"`
}

// GroupReport describes a Raft group that the sender of a Heartbeat leads.
type GroupReport struct {
	Group  consensus.GroupID
	Term   uint64
	Voters []model.NodeID
	// IsSettled is consensus.GroupStatus.IsSettled.
	IsSettled bool `cbor:",omitempty"`
}

// LacksReport reports whether member is live, but its process has sent no heartbeat of round or a later one.
func (c *Controller) LacksReport(member *state.Member, round uint64) bool {
	if !member.IsLive() {
		return false
	}
	node := c.nodes[member.Process.Node]
	return node == nil || node.process != member.Process || node.round < round
}
