package state

import (
	"cmp"
	"maps"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// View is a node's read access to the metadata.
type View interface {
	// GetState returns the newest state that this node has received.
	GetState() *State
	// WatchState returns that state and a channel that is closed when a newer one arrives.
	WatchState() (*State, <-chan struct{})
	// GetTime returns cluster time. It never decreases.
	GetTime() model.Time
}

// State is one version of the metadata. It is immutable, with everything that it references.
type State struct {
	Version   uint64
	ClusterID uint64
	// FormatVersion is the latest format version that every member reads. It never decreases. See AllowsFormat.
	FormatVersion model.FormatVersion
	// Version4From is zero unless the cluster had an earlier version. A node that has read an epoch from this time on
	// knows of version 4.
	Version4From model.Time
	// Version5From is the same for version 5.
	Version5From model.Time
	// Version6From is the same for version 6.
	Version6From model.Time
	Settings     model.Settings
	Limits       model.Limits
	Identity     model.IdentityHistory
	// KeepRules is nil until a rule is added.
	KeepRules *model.KeepRules
	// Masking is nil until it is set.
	Masking *model.Masking
	// Erasures is nil until the first erasure.
	Erasures *model.Erasures
	// Archive is nil until a node has had an archive.
	Archive *Archive
	// ExpectedNodeCount is the number of members for which a new cluster waits briefly before it
	// places its shards.
	ExpectedNodeCount int
	Members           map[model.NodeID]*Member
	// Removed lists the most recently removed data directories, which may not join again.
	Removed []Replica
	// Streams lists the open streams and the sealed streams that have unreleased extents.
	Streams      map[model.StreamID]*Stream
	LastStreamID model.StreamID
	// Partitions is indexed by model.Partition.
	Partitions []Assignment
	// MetadataGroup is the Raft group that owns this state.
	MetadataGroup Group
	// Shards holds the registry's Raft groups, indexed by model.Shard.
	Shards []Group
	// Time is the cluster time at which this version was proposed.
	Time model.Time
	// Frontier is the epoch at or below which no new stream starts.
	Frontier model.Epoch
	// Reported is the time before which every shard has applied every partition's reports.
	Reported model.Time
	// CompleteCursor is the window start before which every complete representative is stored.
	CompleteCursor model.Time
	// Cursor is the window start before which every shard has finished all of its work.
	Cursor model.Time
	// IndexWatermark is read through GetIndexWatermark. It is zero until the first version sets it.
	IndexWatermark model.Epoch
	// CheckpointTime is the time before which two nodes have synced the checkpoint segments of every partition. While it
	// is zero, a takeover replays from IndexWatermark. It is at or before Reported.
	CheckpointTime model.Time
	// Checkpoints is indexed by model.Partition.
	Checkpoints []CheckpointCopies
	// Losses lists the arrival times of spans that may be lost because every copy was declared lost.
	Losses []model.TimeRange
	// Refusal is the reason for which the whole cluster refuses spans, or empty.
	Refusal string
	// MaxSpanRate is the spans per second that each node may accept while decisions lag, or 0 for any number.
	MaxSpanRate float64
	// OwedBytes estimates the disk space of one replica of the records that the acknowledged spans will add. It is zero
	// before model.FormatVersion7.
	OwedBytes int64
	// Refusals lists when any node may have refused spans, except by a service's limit.
	Refusals   RefusalHistory
	Rejections Rejections
	// ServiceLimits is indexed by quota.NormalizeName.
	ServiceLimits map[string]*quota.Limit
	// ServiceHistory is nil until a leader has measured the services.
	ServiceHistory *quota.Snapshot
	Expiry         Expiry
	// Commands holds the results of operators' recent commands by their IDs.
	Commands map[uint64]*CommandResult
	// Evictions has an entry for each member that is down for a Fault.
	Evictions map[model.NodeID]*Eviction
	// Terms identifies the history of this state, oldest first.
	Terms []Term
	// ColdStartTime is set only by a leader of format version 5, when it has continued from its disk after a stop of the
	// metadata group. The nodes of that version then retain released logs.
	ColdStartTime model.Time
}

// Member is a node of the cluster.
type Member struct {
	// Process is the node's most recently registered run.
	Process model.Process
	// Address is the node's peer address.
	Address string
	// APIAddress is the address of the node's HTTP API, for display.
	APIAddress string
	Machine    string
	Zone       string
	// Options is nil if they are unknown, because a build of format version 3 has handled the registration.
	Options *Options `cbor:",omitempty"`
	// MemoryBudget is the node's last NodeStatus.MemoryBudget. It is zero before model.FormatVersion6.
	MemoryBudget int64 `cbor:",omitempty"`
	// IsDown is true while the node sends no heartbeats, reports a failed disk or is evicted.
	IsDown bool
	// IsDiskFilling is true while the node is close to refusing requests for lack of disk space.
	IsDiskFilling bool `cbor:",omitempty"`
	// IsDraining is true while the node hands over its work.
	IsDraining bool
	// LastStreamBeforeDrain is State.LastStreamID at the start of the drain.
	LastStreamBeforeDrain model.StreamID `cbor:",omitempty"`
	// IsLeaving is true for a drained node that must seal its streams. It is removed once they are copied.
	IsLeaving bool `cbor:",omitempty"`
	// IncarnationID is the incarnation in which Process has registered, or zero for the first.
	IncarnationID uint64 `cbor:"ForkID,omitempty"`
	// IsMoveWaiting is set only by GetLastKnownState, for a node that may not join from its new Address yet.
	IsMoveWaiting bool `cbor:"-"`
}

// Assignment names the nodes that assemble a partition.
type Assignment struct {
	Owner model.NodeID
	// Successor, if set, also assembles the partition and becomes Owner once it is up and has caught up.
	Successor model.NodeID
}

// Group is the placement of one Raft group.
type Group struct {
	// Founders are the replicas that create the group. They are empty until the group is placed, and
	// never change afterwards.
	Founders []Replica
	// FoundingProcesses were running on Founders when they were chosen. A build of format version 3 drops the field.
	FoundingProcesses []model.Process `cbor:",omitempty"`
	// Desired lists the nodes that should hold the group, the preferred leader first.
	Desired []model.NodeID
	// Voters lists the voting replicas in ascending order, as last reported by Leader.
	Voters []model.NodeID
	// Leader is the last node known to lead the group. It is a hint, and may be empty.
	Leader model.NodeID
	// LossyBuckets is a shard's entry in NodeStatus.LossyBuckets, as last reported by Leader.
	LossyBuckets []model.TimeRange `cbor:",omitempty"`
}

// Replica identifies one data directory of a node.
type Replica struct {
	Node    model.NodeID
	StoreID uint64
}

// ListGroupAddresses returns the peer addresses of the nodes that may lead group, most likely first.
func (s *State) ListGroupAddresses(group *Group) []string {
	var live, down []string
	for _, node := range slices.Concat([]model.NodeID{group.Leader}, group.Voters, group.Desired) {
		member := s.Members[node]
		switch {
		case member == nil || slices.Contains(live, member.Address) || slices.Contains(down, member.Address):
		case member.IsDown:
			down = append(down, member.Address)
		default:
			live = append(live, member.Address)
		}
	}
	return append(live, down...)
}

// ListShardAddresses returns the peer addresses of the nodes that may lead shard, most likely first.
func (s *State) ListShardAddresses(shard model.Shard) []string {
	return s.ListGroupAddresses(&s.Shards[shard])
}

// GetAddress returns the peer address of node, or "" if node is not a member.
func (s *State) GetAddress(node model.NodeID) string {
	if member := s.Members[node]; member != nil {
		return member.Address
	}
	return ""
}

// GetPeer returns the destination of a call to node. Its address is empty if node is not a member.
func (s *State) GetPeer(node model.NodeID) transport.Peer {
	return transport.Peer{Node: node, Address: s.GetAddress(node)}
}

// GetPeer returns the destination of a call to m.
func (m *Member) GetPeer() transport.Peer {
	return transport.Peer{Node: m.Process.Node, Address: m.Address}
}

// GetEpochRules returns the identity rules and the keep rules for the spans that arrive in epoch.
func (s *State) GetEpochRules(epoch model.Epoch) model.EpochRules {
	rules := s.Identity.GetEpochRules(s.Settings, epoch)
	rules.IsVersion5 = !s.AllowsFormat(model.FormatVersion6) || s.Settings.GetEpochStart(epoch) < s.Version6From
	if s.KeepRules != nil {
		rules.KeepRules, rules.Start = s.KeepRules, s.Settings.GetEpochStart(epoch)
		rules.KeepVersion = s.KeepRules.GetVersion(rules.Start)
	}
	return rules
}

// GetBodyWatermark returns the oldest epoch whose requests a materializer can still fetch, or the archive needs.
func (s *State) GetBodyWatermark() model.Epoch {
	return s.Settings.GetEpoch(min(s.GetLookbackStart(), s.Archive.GetWatermark()))
}

// GetIndexWatermark returns the oldest epoch whose index is kept. It is never after GetBodyWatermark.
func (s *State) GetIndexWatermark() model.Epoch {
	if s.IndexWatermark != 0 {
		return s.IndexWatermark
	}
	return s.Settings.GetEpoch(s.Cursor.Add(-2 * (s.Settings.Window + s.Settings.Lookback)))
}

// GetReplayWatermark returns the oldest epoch that a takeover without a checkpoint reads, to classify every span on
// which a lookup can depend. A recoverable trace opened up to a lookback before Cursor, and its link can mean a window
// that is another lookback older.
func (s *State) GetReplayWatermark() model.Epoch {
	gap := s.Settings.Window + s.Settings.Lookback
	return s.Settings.GetEpoch(s.Cursor.Add(-max(gap, 2*s.Settings.Lookback) - gap))
}

// AdvanceIndexWatermark releases the indexes that neither a takeover nor a fetch needs. It gives up a checkpoint that
// is so old that a replay needs fewer indexes. s must not be published yet.
func (s *State) AdvanceIndexWatermark() {
	// A replay starts at IndexWatermark, which the archive can delay.
	replayed, checkpoint := min(s.GetReplayWatermark(), s.GetBodyWatermark()), s.Settings.GetEpoch(s.CheckpointTime)
	s.IndexWatermark = max(s.GetIndexWatermark(), replayed, min(checkpoint, s.GetBodyWatermark()))
	if s.CheckpointTime != 0 && checkpoint < replayed {
		s.clearCheckpoints()
	}
}

// GroupSize is the number of replicas of a Raft group, and the minimum size of a cluster.
const GroupSize = 3

// IsActive reports whether m exists and may be given work.
func (m *Member) IsActive() bool { return m.IsLive() && !m.IsDraining }

// IsLive reports whether m exists and is not down.
func (m *Member) IsLive() bool { return m != nil && !m.IsDown }

// GetReplica returns the data directory of m's process.
func (m *Member) GetReplica() Replica {
	return Replica{Node: m.Process.Node, StoreID: m.Process.StoreID}
}

// IsLive reports whether node is a member that is not down.
func (s *State) IsLive(node model.NodeID) bool { return s.Members[node].IsLive() }

// HasDownMember reports whether any member is down.
func (s *State) HasDownMember() bool { return s.CountDownMembers() > 0 }

// IsMoving reports whether partition has a successor, which includes an owner that has failed.
func (s *State) IsMoving(partition model.Partition) bool {
	return int(partition) < len(s.Partitions) && s.Partitions[partition].Successor != ""
}

// IsRegistered reports whether process is the most recently registered run of a member.
func (s *State) IsRegistered(process model.Process) bool {
	member := s.Members[process.Node]
	return member != nil && member.Process == process
}

// ListMembers returns the members in ascending order of node ID.
func (s *State) ListMembers() []*Member {
	return slices.SortedFunc(maps.Values(s.Members), func(a, b *Member) int {
		return cmp.Compare(a.Process.Node, b.Process.Node)
	})
}

// IterateGroups yields the metadata group and then each shard's group.
func (s *State) IterateGroups(yield func(consensus.GroupID, *Group) bool) {
	if !yield(consensus.MetadataGroup, &s.MetadataGroup) {
		return
	}
	for shard := range s.Shards {
		if !yield(consensus.GetShardGroup(model.Shard(shard)), &s.Shards[shard]) {
			return
		}
	}
}

// Clone returns a copy whose fields, map entries, Partitions, Checkpoints and Shards may be assigned.
// Whatever those reference is still shared with s.
func (s *State) Clone() *State {
	next := *s
	next.Members, next.Streams = cloneMap(s.Members), cloneMap(s.Streams)
	next.ServiceLimits, next.Commands = cloneMap(s.ServiceLimits), cloneMap(s.Commands)
	next.Partitions, next.Shards = slices.Clone(s.Partitions), slices.Clone(s.Shards)
	next.Checkpoints, next.Evictions = slices.Clone(s.Checkpoints), cloneMap(s.Evictions)
	return &next
}

// cloneMap is maps.Clone with a result that is never nil.
func cloneMap[Key comparable, Value any](source map[Key]Value) map[Key]Value {
	if source == nil {
		return map[Key]Value{}
	}
	return maps.Clone(source)
}

// EditMember replaces a member of a cloned state with a copy, which it returns.
func (s *State) EditMember(node model.NodeID) *Member {
	member := *s.Members[node]
	s.Members[node] = &member
	return &member
}

// EditStream replaces a stream of a cloned state with a copy whose Copies may be modified.
func (s *State) EditStream(id model.StreamID) *Stream {
	stream := *s.Streams[id]
	stream.Copies = slices.Clone(stream.Copies)
	s.Streams[id] = &stream
	return &stream
}
