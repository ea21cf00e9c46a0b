package metadata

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

// clusterRecord is the part of the state with which a node finds and starts the metadata group. Every
// node stores the newest that it has seen. It is immutable.
type clusterRecord struct {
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

func newClusterRecord(state *state.State) *clusterRecord {
	record := &clusterRecord{Version: state.Version, Configuration: state.GetConfiguration()}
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

func (r *clusterRecord) buildState() *state.State {
	state := new(state.State).Clone()
	state.SetConfiguration(r.Configuration)
	state.MetadataGroup = r.MetadataGroup
	for _, member := range r.Members {
		state.Members[member.Process.Node] = member
	}
	return state
}

func (r *clusterRecord) hasSameContent(other *clusterRecord) bool {
	aligned := *other
	aligned.Version, aligned.LogStart = r.Version, r.LogStart
	return r.countReleasedTerms() == other.countReleasedTerms() && reflect.DeepEqual(r, &aligned)
}

// getRecord returns the record, or a zero record if this node belongs to no cluster.
func (s *Service) getRecord() *clusterRecord { return cmp.Or(s.record.Load(), &clusterRecord{}) }

func (s *Service) setRecord(record *clusterRecord) {
	s.excludeEarlierReleases(state.ResolveFormat(record.Configuration.FormatVersion))
	s.record.Store(record)
}

// replaceRecord stores a newer record. The previous one still identifies the cluster, so a failed
// write is not fatal.
func (s *Service) replaceRecord(record *clusterRecord) {
	defer s.setRecord(record)
	if record.hasSameContent(s.record.Load()) {
		return
	}
	if err := s.getDirectory().writeRecord(record, s.getIncarnationID()); err != nil {
		s.config.Logger.Warn("cannot store the cluster record", "error", err)
	}
}

// checkRecord returns an error if this process may not be part of the cluster that record describes.
func (s *Service) checkRecord(record *clusterRecord) error {
	if slices.Contains(record.Configuration.Removed, s.config.Self.GetReplica()) {
		return state.ErrRemoved
	}
	if version := record.Configuration.FormatVersion; version > model.LatestFormatVersion {
		return fmt.Errorf("the cluster has format version %d, but this build supports versions up to %d",
			version, model.LatestFormatVersion)
	}
	return state.CheckSettingsMatch(s.config.Settings, record.Configuration.Settings)
}

// declarePlacements tells package consensus where the groups of state belong.
func (s *Service) declarePlacements(state *state.State) {
	var readded []consensus.Peer
	for _, removed := range state.Removed {
		if member := state.Members[removed.Node]; member != nil {
			readded = append(readded, consensus.Peer{Node: removed.Node, Address: member.Address})
		}
	}
	for id, group := range state.IterateGroups {
		placement := getPlacement(state, group)
		placement.Readded = readded
		for _, node := range group.Voters {
			if member := state.Members[node]; member != nil && member.IsDown {
				placement.Down = append(placement.Down, node)
			}
		}
		s.config.Consensus.SetPlacement(id, placement)
	}
}

// declareMetadataGroup starts the metadata group before this node has a state. The addresses of
// responders take precedence, because a restarted node cannot register a new one without a quorum.
func (s *Service) declareMetadataGroup(record *clusterRecord, responders []*discoverResponse) {
	state := record.buildState()
	for node, entry := range s.listAnnouncements() {
		if state.Members[node] != nil && !entry.IsWaiting {
			state.EditMember(node).Address = entry.Address
		}
	}
	for _, responder := range responders {
		state.Members[responder.Self.Process.Node] = &responder.Self
	}
	placement := getPlacement(state, &state.MetadataGroup)
	placement.ListPendingWitnesses = s.newWitnessLister(record)
	s.config.Consensus.SetPlacement(consensus.MetadataGroup, placement)
}
