package bootstrap

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// Errors that stop a process.
var (
	ErrUnlistedDirectory = errors.New("the cluster runs from disks that are older than this node's last join, so the " +
		"node keeps its data directory: it may have the only copies of later records, so save it, and then empty it to " +
		"add the node again")
	ErrOutdatedGroup = errors.New("this node has followed a metadata group that has restarted from old disks: restart it")
)

// Membership is a Node's access to the part of its process that follows the metadata leader.
type Membership struct {
	// GetState returns the newest state from a leader, and GetReplicaState that of the local replica. Each has the
	// Version zero if there is none.
	GetState, GetReplicaState func() *state.State
	GetTime                   func() model.Time
	// GetContactTime returns when the last heartbeat response arrived, or nil.
	GetContactTime                       func() *time.Time
	HasLeaderContact, HasLease, IsLeader func() bool
	// SendOperation returns once a leader has committed the operation.
	SendOperation func(context.Context, control.Operation) (*control.OperationResponse, error)
}

// Node is the state of one process in the phases that the package comment lists.
type Node struct {
	config *Config
	member Membership

	phase atomic.Int32
	// record is nil until the node belongs to a cluster.
	record atomic.Pointer[Record]
	// recordLock has an element during replaceRecord. A sync.Mutex that is held during a write would stop virtual time.
	recordLock chan struct{}
	// startCopy is the file stateCopyFileName as of the start, until this process replaces it, or nil.
	startCopy atomic.Pointer[stateCopy]
	// witnessCopyVersion is the highest CopyVersion in the discovery messages of this cluster.
	witnessCopyVersion atomic.Uint64
	// hasDamagedRecord is true if the directory belongs to a cluster although record was nil at the start.
	hasDamagedRecord bool
	// adoptionMutex orders the first assignment of record with the answers to a creator.
	adoptionMutex    sync.Mutex
	preparationCount atomic.Uint64
	// isBound is closed at that assignment.
	isBound chan struct{}
	// isCreating is true while handleCreate runs.
	isCreating atomic.Bool
	// lastCallerAddress is that of the last discovery caller that belongs to a cluster.
	lastCallerAddress atomic.Pointer[string]
	// startLocation is where the data directory had last joined when this process started.
	startLocation Location
	// joinedLocation is the location that this process has stored when it joined.
	joinedLocation Location
	// replacedRunID is added to location.ReplacedRunIDs at the join. It belongs to the caller of PrepareRegistration.
	replacedRunID uint64
	// confirmedVersion belongs to checkUnlistedDirectory.
	confirmedVersion uint64
	announcements    announcementTable
	// newerRecordAddress is that of the last discovery caller with a newer record. It leads a node with an
	// old or empty disk to the cluster after all of its seeds and recorded peers have been removed.
	newerRecordAddress atomic.Pointer[string]
	// witnessVersions maps a model.NodeID to the lowest record version that the node has reported to this process.
	witnessVersions sync.Map
	// discoveredAddresses maps a model.NodeID to the last address that the node has given in a discovery call.
	discoveredAddresses sync.Map

	historyMutex sync.Mutex
	history      processHistory
}

// Open reads the data directory. It fails if that may not take part in its cluster.
func Open(config *Config, member Membership) (*Node, error) {
	n := &Node{config: config, member: member, isBound: make(chan struct{}), recordLock: make(chan struct{}, 1)}
	n.announcements.entries = map[model.NodeID]Announcement{}
	if err := n.loadDirectory(); err != nil {
		return nil, err
	}
	n.loadStateCopy()
	return n, nil
}

// RegisterHandlers serves the calls that need no leader.
func (n *Node) RegisterHandlers() {
	discoverMethod.Handle(n.config.Transport, n.handleDiscover)
	createMethod.Handle(n.config.Transport, n.handleCreate)
	prepareCreationMethod.Handle(n.config.Transport, n.prepareCreation)
	SnapshotMethod.Handle(n.config.Transport, func(context.Context, *transport.Empty) (*snapshotResponse, error) {
		return &snapshotResponse{Snapshot: state.EncodeSnapshot(n.member.GetState())}, nil
	})
	stateCopyMethod.Handle(n.config.Transport, func(context.Context, *transport.Empty) (*stateCopy, error) {
		return n.getStartCopy(), nil
	})
}

// GetLastKnownState is GetState for a node that may be unable to join because the cluster has no
// quorum. The result may be stale, or list only the members of the metadata group, or be empty.
// It has the addresses that members have announced but could not register.
func (n *Node) GetLastKnownState() *state.State { return n.LocateMembers(n.GetStoredState()) }

// GetStoredState is GetLastKnownState with the registered addresses.
func (n *Node) GetStoredState() *state.State {
	if state := n.member.GetState(); state.Version != 0 {
		return state
	}
	state, record := n.member.GetReplicaState(), n.record.Load()
	if state.Version == 0 && record != nil {
		return record.BuildState()
	}
	return state
}
