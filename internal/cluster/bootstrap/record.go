package bootstrap

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// GetPlacement converts group for package consensus.
func GetPlacement(current *state.State, group *state.Group) consensus.Placement {
	placement := consensus.Placement{FoundingProcesses: group.FoundingProcesses}
	for _, founder := range group.Founders {
		placement.Founders = append(placement.Founders,
			consensus.Peer{Node: founder.Node, StoreID: founder.StoreID, Address: current.GetAddress(founder.Node)})
	}
	for _, node := range group.Desired {
		placement.Desired = append(placement.Desired, consensus.Peer{Node: node, Address: current.GetAddress(node)})
	}
	placement.GetOverlap = func(first, second model.NodeID) int {
		if current.Members[first] == nil || current.Members[second] == nil {
			return 0
		}
		return state.GetOverlapCost(current.Members[first], current.Members[second])
	}
	return placement
}

// Record is the part of the state with which a node finds and starts the metadata group. Every
// node stores the newest that it has seen. It is immutable.
type Record struct {
	// Version is zero in the record from which a new cluster's first leader builds the state.
	Version       uint64
	Configuration state.Configuration
	MetadataGroup state.Group
	// Members holds the nodes of MetadataGroup.
	Members []*state.Member
	// LogStart is State.getLogStart. It is zero, and Overrides is nil, if a node of format version 5 has built or
	// forwarded the record.
	LogStart  model.Time         `cbor:",omitempty"`
	Overrides *control.Overrides `cbor:",omitempty"`
	// Version4Expiry is only read, by migrateState.
	Version4Expiry *state.Expiry `cbor:",omitempty"`
}

// NewRecord returns the record of a state.
func NewRecord(state *state.State) *Record {
	record := &Record{Version: state.Version, Configuration: state.GetConfiguration()}
	record.LogStart, record.Overrides = getLogStart(state), control.GetOverrides(state)
	record.MetadataGroup = state.MetadataGroup
	record.MetadataGroup.Leader = ""
	for _, member := range state.LookUpMembers(state.MetadataGroup.ListNodes()) {
		stable := *member
		stable.IsDown = false
		record.Members = append(record.Members, &stable)
	}
	return record
}

// BuildState returns a state with the Version zero, whose only members are those of the metadata group.
func (r *Record) BuildState() *state.State {
	state := new(state.State).Clone()
	state.SetConfiguration(r.Configuration)
	state.MetadataGroup = r.MetadataGroup
	for _, member := range r.Members {
		state.Members[member.Process.Node] = member
	}
	return state
}

func (r *Record) hasSameContent(other *Record) bool {
	aligned := *other
	aligned.Version, aligned.LogStart = r.Version, r.LogStart
	return r.countReleasedTerms() == other.countReleasedTerms() && reflect.DeepEqual(r, &aligned)
}

// FindRecord returns the record, or nil if this node belongs to no cluster.
func (n *Node) FindRecord() *Record { return n.record.Load() }

// GetRecord returns the record, or a zero record if this node belongs to no cluster.
func (n *Node) GetRecord() *Record { return cmp.Or(n.record.Load(), &Record{}) }

func (n *Node) setRecord(record *Record) {
	n.config.excludeEarlierReleases(state.ResolveFormat(record.Configuration.FormatVersion))
	n.record.Store(record)
}

// StoreRecord returns once this node's disk has a record that is as new as current, or the write has failed.
func (n *Node) StoreRecord(current *state.State) {
	if previous := n.record.Load(); previous != nil && current.Version > previous.Version {
		n.replaceRecord(NewRecord(current))
	}
}

// replaceRecord stores record if it is newer. The previous one still identifies the cluster, so a failed
// write is not fatal.
func (n *Node) replaceRecord(record *Record) {
	n.recordLock <- struct{}{}
	defer func() { <-n.recordLock }()
	previous := n.record.Load()
	if record.Version <= previous.Version {
		return
	}
	defer n.setRecord(record)
	if record.hasSameContent(previous) {
		return
	}
	if err := n.config.GetDirectory().WriteRecord(record, n.GetIncarnationID()); err != nil {
		n.config.Logger.Warn("cannot store the cluster record", "error", err)
	}
}

// checkRecord returns an error if this process may not be part of the cluster that record describes.
func (c *Config) checkRecord(record *Record) error {
	if slices.Contains(record.Configuration.Removed, c.Self.GetReplica()) {
		return state.ErrRemoved
	}
	if version := record.Configuration.FormatVersion; version > model.LatestFormatVersion {
		return fmt.Errorf("the cluster has format version %d, but this build supports versions up to %d",
			version, model.LatestFormatVersion)
	}
	return state.CheckSettingsMatch(c.Settings, record.Configuration.Settings)
}

// declareMetadataGroup starts the metadata group before this node has a state. The addresses of
// responders take precedence, because a restarted node cannot register a new one without a quorum.
func (n *Node) declareMetadataGroup(record *Record, responders []*discoverResponse) {
	state := record.BuildState()
	for node, entry := range n.ListAnnouncements() {
		if state.Members[node] != nil && !entry.IsWaiting {
			state.EditMember(node).Address = entry.Address
		}
	}
	for _, responder := range responders {
		state.Members[responder.Self.Process.Node] = &responder.Self
	}
	placement := GetPlacement(state, &state.MetadataGroup)
	placement.ListPendingWitnesses = n.NewWitnessLister(record)
	n.config.Consensus.SetPlacement(consensus.MetadataGroup, placement)
}

// RecoveryVersionGap puts a recovered state above every version that a lost replica has committed.
const RecoveryVersionGap = 1 << 32

// CountRecoveries returns the number of times that recoverState has added RecoveryVersionGap to version.
func CountRecoveries(version uint64) uint64 { return version / RecoveryVersionGap }
