package consensus

import (
	"errors"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/rows"
	"flowdedup/internal/platform/model"
)

// MaxCommandSize is the size limit of one proposed command, in bytes.
const MaxCommandSize = 16 << 20

var (
	// ErrNotLeader means that this node does not lead the group, and that the operation had no effect.
	ErrNotLeader = errors.New("this node is not the leader of the Raft group")
	// ErrOutcomeUnknown means that leadership ended after the command was appended. It may still commit.
	ErrOutcomeUnknown = errors.New("leadership ended before the command was applied")
	// ErrRowUnreadable means that neither this node nor a replica that has answered can read an attached row.
	ErrRowUnreadable = raftstore.ErrRowUnreadable
	// ErrRowLost accompanies ErrRowUnreadable if all replicas have answered.
	ErrRowLost = raftstore.ErrRowLost
)

// These types are part of this package's interface, so that its users need not know the store.
type (
	// GroupID identifies a Raft group within the cluster.
	GroupID = raftstore.GroupID
	// Peer identifies the data directory of a node, and how to reach it.
	Peer = raftstore.Peer
	// Reader is a consistent view of a StateMachine's keys.
	Reader = raftstore.Reader
	// Batch collects the writes of a StateMachine.
	Batch = raftstore.Batch
	// AttachedRows are immutable values that accompany a proposal.
	AttachedRows = raftstore.AttachedRows
	// Damage counts the attached rows that are known to be unreadable.
	Damage = rows.Damage
	// DiskSpace describes a node's disk.
	DiskSpace = raftstore.DiskSpace
)

// MetadataGroup is the group that holds the cluster metadata.
const MetadataGroup = raftstore.MetadataGroup

// GetPrefixEnd returns the lowest key above all keys that start with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte { return raftstore.GetPrefixEnd(prefix) }

// GetShardGroup returns the group that holds a registry shard.
func GetShardGroup(shard model.Shard) GroupID { return GroupID(shard) + 1 }

// Placement is the caller's declaration of where a group's replicas belong.
type Placement struct {
	// Founders are the initial replicas. Every node that sets them must pass the same nodes and store
	// IDs, for the life of the cluster. A node whose replica exists already, or that is not a founder,
	// may omit them.
	Founders []Peer
	// FoundingProcesses, if set, were running on Founders before any replica of the group existed. They cannot have
	// an outdated replica, so they start without the members that do not respond.
	FoundingProcesses []model.Process
	// Desired lists the nodes that should hold a replica, in order of preference as leader. Store IDs are
	// ignored. If it is empty, the group keeps its current nodes.
	Desired []Peer
	// GetOverlap, if set, returns a higher value the more failure domains two nodes share. It must not block.
	GetOverlap func(first, second model.NodeID) int
	// AcceptsNode, if set, is false for a node whose messages and probes the group ignores. It must not block.
	AcceptsNode func(model.NodeID) bool
	// Down lists nodes that must not lead. Such a node may be cut off from new placements, so the other
	// voters ask it for leadership.
	Down []model.NodeID
	// Readded lists the nodes that have joined under the ID of a removed node. A membership that still
	// names such a node has its old address. Store IDs are ignored.
	Readded []Peer
	// ListPendingWitnesses is set in a placement that is not from a leader, and returns the nodes that may know a newer
	// one. While there are any, a restarted replica is validated only by a majority of current voters, of which one has
	// a leader's placement. It is called after StateMachine.Load, and must not block.
	ListPendingWitnesses func() []model.NodeID
}

func (p *Placement) excludesNode(node model.NodeID) bool {
	return p.AcceptsNode != nil && !p.AcceptsNode(node)
}

// StateMachine is the replicated state of one group. Its methods are called from one goroutine at
// a time. An error from any of them stops the node, so a rejected command is a result, not an error.
type StateMachine interface {
	// Load replaces all in-memory state with the content of reader, which is valid during the call.
	// It is called when the replica starts, after a snapshot is installed, and with an empty reader
	// after the replica is deleted.
	Load(reader *Reader) error
	// Apply executes a committed command deterministically. It may retain command but not modify it.
	// On the proposing node, Propose returns result.
	Apply(batch *Batch, command []byte) (result any, err error)
	// ApplyLoss is called, in log order on every replica, where a forced reconfiguration took effect.
	// Commands that were committed before it may be missing from the state.
	ApplyLoss(batch *Batch) error
	// Flush is called after one or more calls of Apply or ApplyLoss, just before batch commits
	// atomically with the applied index. It writes the state that Apply changed only in memory.
	Flush(batch *Batch) error
}

// CommitObserver is a StateMachine that announces its state to the callers of Group.ReadLocal.
type CommitObserver interface {
	// ObserveCommit is called once reads observe the batch of the last Flush, and before any proposal of it returns.
	ObserveCommit()
}

// MachineFactory is a StateMachine whose quarantined replicas can be merged even at different applied indexes.
type MachineFactory interface {
	// NewMachine returns another machine of the same group, whose calls have no effect beyond their batch.
	NewMachine() StateMachine
}

// LossCommandBuilder is a StateMachine that needs input from outside its state after a forced reconfiguration.
type LossCommandBuilder interface {
	// BuildLossCommand returns a command that commits atomically with the reconfiguration, and follows ApplyLoss. It is
	// called only on the survivor, concurrently with the other methods, and must not block.
	BuildLossCommand() []byte
}

// GroupStatus is one node's view of a group.
type GroupStatus struct {
	Group GroupID
	// HasReplica is false if this node holds no replica. The other fields are then zero.
	HasReplica bool
	IsLeader   bool
	// Leader is empty if no leader is known.
	Leader       model.NodeID
	Term         uint64
	AppliedIndex uint64
	Replicas     []ReplicaStatus
	// IsSettled is true on a leader whose replicas are exactly the desired nodes, all active voters.
	IsSettled bool
	// AwaitsValidation is true until every member has answered the replica.
	AwaitsValidation bool
	// WaitingFor describes what keeps the group from being available or settled, or is empty.
	WaitingFor string
}

// ReplicaStatus describes one member of a group.
type ReplicaStatus struct {
	Peer
	IsLearner bool
}
