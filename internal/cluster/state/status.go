package state

import (
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// Add returns the sum of c and other.
func (c Counters) Add(other Counters) Counters {
	return Counters{c.SpansAccepted + other.SpansAccepted, c.RequestsRefused + other.RequestsRefused}
}

const (
	// SlowDiskLatency is the NodeStatus.WriteLatency above which a disk may count as slow. It must also
	// exceed slowDiskFactor times the median, because overload slows the disks of all nodes.
	SlowDiskLatency = 300 * time.Millisecond
	// SuspectDiskLatency replaces SlowDiskLatency, also for NodeStatus.ReadLatency and NodeStatus.StoreLatency, once
	// decisions or sealing lag.
	SuspectDiskLatency = 100 * time.Millisecond
)

// Stage is the part of the pipeline that is furthest behind.
type Stage struct {
	// Name is a noun phrase, such as "assembly of partition 3".
	Name string
	// Node does the work. It is empty if no node does.
	Node model.NodeID
	// StallDuration is the time for which the stage has made no progress, or zero below a stall timeout.
	StallDuration time.Duration `cbor:",omitempty"`
}

// NodeStatus is the progress and load that a node reports in each heartbeat.
type NodeStatus struct {
	// IsWritable is true while the node has a stream to append to.
	IsWritable   bool `cbor:",omitempty"`
	IsDiskFailed bool `cbor:",omitempty"`
	// LacksStandby is true while the failure of one follower would interrupt the node's appends.
	LacksStandby bool `cbor:",omitempty"`
	// WriteLatency is the recent average duration of a synced write.
	WriteLatency time.Duration `cbor:",omitempty"`
	// ReadLatency is the recent average duration of a read of a stream file.
	ReadLatency time.Duration `cbor:",omitempty"`
	// StoreLatency is the higher of those for a read and for a sync of the Raft store's files.
	StoreLatency time.Duration `cbor:",omitempty"`
	// SchedulingDelay is the recent peak of the time for which a goroutine waited for a processor.
	SchedulingDelay time.Duration `cbor:",omitempty"`
	// HasInvalidCertificate is true while the node's certificate is outside its validity period, by the node's clock.
	HasInvalidCertificate bool `cbor:",omitempty"`
	// StreamBytes is the size of the node's stream files.
	StreamBytes int64 `cbor:",omitempty"`
	// CopiedFileCount counts the stream files that this process has fetched from other holders.
	CopiedFileCount int64 `cbor:",omitempty"`
	// DamagedCount counts the stream epochs and the blocks of stored traces that the node has yet to restore.
	// LostBlockCount counts the blocks that no replica has either.
	DamagedCount   int `cbor:",omitempty"`
	LostBlockCount int `cbor:",omitempty"`
	// HasQuarantine is true if the node had a corrupt Raft store on its disk when it started.
	HasQuarantine bool `cbor:",omitempty"`
	// DiskUsagePercent is the used part of the disk budget, or of the space on the file system if that is less.
	DiskUsagePercent int `cbor:",omitempty"`
	// StoreBytes is the size of the node's registry replicas, and IsStoreFull is true at its budget.
	StoreBytes  int64 `cbor:",omitempty"`
	IsStoreFull bool  `cbor:",omitempty"`
	// IsStoringPaused is true while the node has no disk space for more stored traces. It implies IsStoreFull.
	IsStoringPaused bool `cbor:",omitempty"`
	// DiskShortage says why the node has no disk space for requests, or is empty.
	DiskShortage string `cbor:",omitempty"`
	// MemoryBudget is the node's whole budget in bytes, or zero until it has started its pipeline.
	MemoryBudget int64 `cbor:",omitempty"`
	// AssemblyBytes is the assembler's memory, and IsAssemblyFull is true at its budget.
	AssemblyBytes  int64 `cbor:",omitempty"`
	IsAssemblyFull bool  `cbor:",omitempty"`
	// IsOverloaded is true if the node has recently refused requests for lack of CPU time or bandwidth.
	IsOverloaded bool `cbor:",omitempty"`
	// Export is nil until the node has started its pipeline.
	Export *ExportStatus `cbor:",omitempty"`
	// Archive is nil if the node has no archive, or has not started its pipeline.
	Archive *ArchiveStatus `cbor:",omitempty"`
	// HasFullPort is true if an OTLP port has recently closed a connection because of its connection limit.
	HasFullPort bool `cbor:",omitempty"`
	// ObsoleteClients lists some hosts that have recently sent the header flowdedup-on-limit.
	ObsoleteClients []string `cbor:",omitempty"`
	// HasClosedPorts is true between two leases, once the last request has ended.
	HasClosedPorts bool `cbor:",omitempty"`
	// Refusals lists the node's refusals that State.Refusals lacks.
	Refusals RefusalHistory `cbor:",omitempty"`
	// OldestCommitWait is the time since which a request has waited for its commit, the start of a recent pause, or 0.
	OldestCommitWait model.Time `cbor:",omitempty"`
	// Rejections lists the node's rejections that State.Rejections lacks.
	Rejections RejectionPeriods `cbor:",omitempty"`
	// Usage is nil while the node starts.
	Usage *quota.Report `cbor:",omitempty"`
	// Counters counts from the start of this process.
	Counters Counters
	// Partitions covers the partitions that the node assembles as owner or successor.
	Partitions []PartitionProgress `cbor:",omitempty"`
	// Checkpoints has the newest synced range of each partition, in ascending order of partition.
	Checkpoints []CheckpointRange `cbor:",omitempty"`
	// Shards covers the shards that the node leads. Other replicas may be included.
	Shards []ShardProgress `cbor:",omitempty"`
	// LinkBacklog is the largest backlog of links in the shards that the node leads, or zero while they are on schedule.
	LinkBacklog time.Duration `cbor:",omitempty"`
	// LossyBuckets has an entry for each shard that the node leads: the retained buckets in which it found data missing.
	LossyBuckets map[model.Shard][]model.TimeRange `cbor:",omitempty"`
	// StreamEnds has the last committed extent of each open stream that the node writes.
	StreamEnds map[model.StreamID]Extent `cbor:",omitempty"`
	// ExpiredBefore has, for the shards that the node leads, the time before which they have removed their buckets.
	ExpiredBefore map[model.Shard]model.Time `cbor:",omitempty"`
}

// ExportStatus describes a node's export of stored traces.
type ExportStatus struct {
	IsEnabled bool `cbor:",omitempty"`
	// Lag is the time since the oldest unexported trace was stored, over the shards that the node leads.
	Lag time.Duration `cbor:",omitempty"`
	// Skips is the sum over the same shards.
	Skips ExportSkips `cbor:",omitzero"`
}

// Counters are the ingest totals of a process or of the cluster.
type Counters struct {
	SpansAccepted   uint64 `cbor:"1,keyasint,omitempty"`
	RequestsRefused uint64 `cbor:"2,keyasint,omitempty"`
}

// PartitionProgress is one node's progress in one partition.
type PartitionProgress struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	// Epoch is the last epoch processed. It also advances during a takeover's replay.
	Epoch model.Epoch
	// Reported is the time before which every shard has acknowledged the partition's reports.
	Reported model.Time
}

// ShardProgress is the committed progress of one shard.
type ShardProgress struct {
	_     struct{} `cbor:",toarray"`
	Shard model.Shard
	// Reported is the lowest of the shard's partition cursors.
	Reported model.Time
	// CompleteCursor is the window start before which every complete representative is stored.
	CompleteCursor model.Time
	// Cursor is the window start before which every class of work is finished.
	Cursor model.Time
}

// ClusterStatus is the metadata leader's description of the cluster.
type ClusterStatus struct {
	Time   model.Time
	Leader model.NodeID
	// Nodes is in ascending order of node ID.
	Nodes []MemberStatus
	// DecisionLag is the time since the close of the oldest window whose complete representative
	// may not be stored.
	DecisionLag time.Duration
	// IsCatchingUp is true while DecisionLag is above normal, or a live node is taking over a partition.
	IsCatchingUp bool `cbor:",omitempty"`
	// Refusal is State.Refusal.
	Refusal string
	// IsStoreFull is true if a majority of some shard's replicas has NodeStatus.IsStoreFull.
	IsStoreFull bool `cbor:",omitempty"`
	// WaitingFor names, in sentences, the failures that block decisions.
	WaitingFor   []string
	SlowestStage Stage
	// LeaderlessGroups lists the shards' groups that have no leader although no voter is down.
	LeaderlessGroups []consensus.GroupID `cbor:",omitempty"`
	// SilentNodes lists the live members that have sent no heartbeat since the request.
	SilentNodes []model.NodeID `cbor:",omitempty"`
	// CutOffNodes lists the nodes that are an end of the most detours.
	CutOffNodes []model.NodeID
	// DegradedStreamCount and DegradedGroupCount count the streams and checkpoints, and the Raft groups, that are not
	// known to have all of their copies on live nodes.
	DegradedStreamCount, DegradedGroupCount int
	// ColocatedGroupCount counts the Raft groups whose voters share a machine or a zone that a move would separate.
	ColocatedGroupCount int `cbor:",omitempty"`
	// ColocatedStreamCount is the same for the copies of streams and checkpoints.
	ColocatedStreamCount int `cbor:",omitempty"`
}

// MemberStatus describes one member in a ClusterStatus.
type MemberStatus struct {
	Member Member
	// Status is the last one reported, without Partitions, Checkpoints, Shards and Usage.
	Status NodeStatus
	// Fault is empty unless the node cannot work or is on probation.
	Fault Fault `cbor:",omitempty"`
	// ClockSkew is the node's wall clock minus cluster time.
	ClockSkew      time.Duration
	PartitionCount int
	// ReplicaCount and LeaderCount count Raft groups.
	ReplicaCount int
	LeaderCount  int
	// StreamCount counts the streams of which the node holds a copy.
	StreamCount int
	// IsDrained is true once a draining node holds no partition, checkpoint or replica, and no stream other than
	// those that it has opened during the drain.
	IsDrained bool
	// LatestFormat is the latest format version that the node is known to read. It is zero if the leader does not
	// track format versions.
	LatestFormat model.FormatVersion `cbor:",omitempty"`
}
