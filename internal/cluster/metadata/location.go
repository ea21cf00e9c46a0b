package metadata

import (
	"context"
	"errors"
	"slices"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxReplacedRunCount bounds location.ReplacedRunIDs.
const maxReplacedRunCount = 256

// location is where a data directory last joined its cluster.
type location struct {
	IncarnationID uint64 `cbor:"InstanceID"`
	// IsRestored is true from RestoreDirectory until the node has joined the new incarnation.
	IsRestored bool `cbor:",omitempty"`
	// Address is the node's peer address, or empty if it is unknown.
	Address string
	// Peers holds the addresses of the seeds and of the metadata group, in ascending order.
	Peers []string
	// MayBeUnlisted is true until the cluster is known to have listed the node as a member.
	MayBeUnlisted bool `cbor:",omitempty"`
	// JoinedVersion is the State.Version at the last join.
	JoinedVersion uint64 `cbor:",omitempty"`
	// ReplacedRunIDs lists the latest processes that were marked down when this directory replaced them. Replicas with
	// old disks do not consult such a member: see witness.go.
	ReplacedRunIDs []uint64 `cbor:"ReplacedIncarnations,omitempty"`
	// DivergedFrom, unless nil, is the record that checkDivergence has refused.
	DivergedFrom *clusterRecord `cbor:",omitempty"`
}

// isAheadOf reports whether the directory has joined as node in a version that state lacks.
func (l *location) isAheadOf(state *state.State, node model.NodeID) bool {
	member := state.Members[node]
	if member == nil {
		return !l.MayBeUnlisted
	}
	// A forced recovery can lose a registration too, and it needs the replicas of the survivors.
	return slices.Contains(l.ReplacedRunIDs, member.Process.RunID) &&
		countRecoveries(state.Version) <= countRecoveries(l.JoinedVersion)
}

// hasMoved is also true if the previous address is unknown. It requires that the node has a record.
func (s *Service) hasMoved() bool { return s.startLocation.Address != s.config.Self.Address }

// getCurrentLocation returns the location of this process in the cluster of record.
func (s *Service) getCurrentLocation(record *clusterRecord, incarnationID uint64) location {
	peers := slices.Concat(s.config.Seeds, state.ListAddresses(record.Members))
	slices.Sort(peers)
	return location{IncarnationID: incarnationID, Address: s.config.Self.Address, Peers: slices.Compact(peers)}
}

// confirmLocation stores the location at which this process has joined.
func (s *Service) confirmLocation() {
	s.enterPhase(phaseJoined)
	replaced := s.startLocation.ReplacedRunIDs
	if s.replacedRunID != 0 {
		replaced = append(slices.Clip(replaced), s.replacedRunID)
	}
	s.joinedLocation = s.getCurrentLocation(s.record.Load(), s.getIncarnationID())
	s.joinedLocation.JoinedVersion = s.GetState().Version
	s.joinedLocation.ReplacedRunIDs = replaced[max(0, len(replaced)-maxReplacedRunCount):]
	s.storeLocation(s.joinedLocation)
}

// storeExitLocation stores what the next start must know about cause, with which Run ends.
func (s *Service) storeExitLocation(cause error) {
	stored := s.startLocation
	if isClosed(s.joined) {
		stored = s.joinedLocation
	}
	if removal, isRemoval := errors.AsType[*RemovalError](cause); isRemoval {
		stored.DivergedFrom = removal.record
		s.storeLocation(stored)
	} else if isClosed(s.joined) && (errors.Is(cause, errOutdatedGroup) || errors.Is(cause, state.ErrSuperseded)) {
		// The cluster may lack this process's registration, which must not stop the next start.
		stored.JoinedVersion, stored.ReplacedRunIDs = s.GetState().Version, nil
		s.storeLocation(stored)
	}
}

// storeLocation only logs a failure: with the previous location, the next start repeats the decisions of this one.
func (s *Service) storeLocation(current location) {
	if err := s.getDirectory().writeLocation(current); err != nil {
		s.config.Logger.Warn("cannot store the node's location", "error", err)
	}
}

// checkUnlistedDirectory returns an error if this directory has joined the cluster, although state lacks that
// registration. Its replicas are then from a history that the cluster lacks, and would replace the current ones.
func (s *Service) checkUnlistedDirectory(ctx context.Context, current *state.State) (mayJoin bool, err error) {
	switch {
	case !s.startLocation.isAheadOf(current, s.config.Self.Process.Node):
		return true, nil
	case s.confirmedVersion == 0:
		// state may be from a deposed leader, which cannot commit the operation.
		ctx, cancel := context.WithTimeout(ctx, state.LeaderCallTimeout)
		defer cancel()
		if response, err := s.sendOperation(ctx, control.Operation{RunControlStep: true}); err == nil {
			s.confirmedVersion = response.Version
		}
	case current.Version >= s.confirmedVersion:
		err = errUnlistedDirectory
	}
	return false, err
}
