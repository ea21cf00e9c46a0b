package bootstrap

import (
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// rediscoveryJitterPerNode is state.RetryJitterPerNode for discovery rounds.
const rediscoveryJitterPerNode = 40 * time.Millisecond

// Methods that every node serves.
var (
	discoverMethod = transport.Method[discoverRequest, discoverResponse]{Name: "metadata.Discover", IsDiscovery: true}
	// identifyMethod has no effect on the receiver if its request is empty.
	identifyMethod = transport.Method[discoverRequest, discoverResponse]{
		Name: discoverMethod.Name, IsAnonymous: true, IsDiscovery: true,
	}
	SnapshotMethod = transport.Method[transport.Empty, snapshotResponse]{Name: "metadata.Snapshot", IsDiscovery: true}
)

type discoverRequest struct {
	// Node and Address are the caller's. ClusterID and Version are those of its record, or zero.
	Node               model.NodeID
	Address            string
	ClusterID, Version uint64
	MoveStatus
	// CopyVersion is discoverResponse.CopyVersion of the caller.
	CopyVersion uint64 `cbor:",omitempty"`
}

type discoverResponse struct {
	Self state.Member
	// LatestFormat is the latest format version that the node reads.
	LatestFormat model.FormatVersion
	// Record is nil if the node belongs to no cluster.
	Record *Record
	// IncarnationID is read through GetIncarnationID.
	IncarnationID uint64 `cbor:"InstanceID"`
	HasLeader     bool
	MoveStatus
	// Seeds is set for a caller that waits to move, and Announcements for one with a record.
	Seeds         []string                      `cbor:",omitempty"`
	Announcements map[model.NodeID]Announcement `cbor:",omitempty"`
	// CopyVersion is the Version of the response to stateCopyMethod.
	CopyVersion uint64 `cbor:",omitempty"`

	// calledAddress is set by the caller.
	calledAddress string
}

type snapshotResponse struct{ Snapshot []byte }

// SnapshotTimeout limits a call that transfers a whole state.
const SnapshotTimeout = 3 * time.Second
