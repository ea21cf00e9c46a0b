package bootstrap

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

// Location is where a data directory last joined its cluster.
type Location struct {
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
	DivergedFrom *Record `cbor:",omitempty"`
}

// isAheadOf reports whether the directory has joined as node in a version that state lacks.
func (l *Location) isAheadOf(state *state.State, node model.NodeID) bool {
	member := state.Members[node]
	if member == nil {
		return !l.MayBeUnlisted
	}
	// A forced recovery can lose a registration too, and it needs the replicas of the survivors.
	return slices.Contains(l.ReplacedRunIDs, member.Process.RunID) &&
		CountRecoveries(state.Version) <= CountRecoveries(l.JoinedVersion)
}

// hasMoved is also true if the previous address is unknown. It requires that the node has a record.
func (n *Node) hasMoved() bool { return n.startLocation.Address != n.config.Self.Address }

// getCurrentLocation returns the location of this process in the cluster of record.
func (c *Config) getCurrentLocation(record *Record, incarnationID uint64) Location {
	peers := slices.Concat(c.Seeds, state.ListAddresses(record.Members))
	slices.Sort(peers)
	return Location{IncarnationID: incarnationID, Address: c.Self.Address, Peers: slices.Compact(peers)}
}

// ConfirmLocation stores the location at which this process has joined.
func (n *Node) ConfirmLocation() {
	n.enterPhase(phaseJoined)
	replaced := n.startLocation.ReplacedRunIDs
	if n.replacedRunID != 0 {
		replaced = append(slices.Clip(replaced), n.replacedRunID)
	}
	n.joinedLocation = n.config.getCurrentLocation(n.record.Load(), n.GetIncarnationID())
	n.joinedLocation.JoinedVersion = n.member.GetState().Version
	n.joinedLocation.ReplacedRunIDs = replaced[max(0, len(replaced)-maxReplacedRunCount):]
	n.config.storeLocation(n.joinedLocation)
}

// StoreExitLocation stores what the next start must know about cause, with which metadata.Service.Run ends.
func (n *Node) StoreExitLocation(cause error) {
	stored := n.startLocation
	if n.GetPhase() == phaseJoined {
		stored = n.joinedLocation
	}
	if removal, isRemoval := errors.AsType[*RemovalError](cause); isRemoval {
		stored.DivergedFrom = removal.record
		n.config.storeLocation(stored)
	} else if n.GetPhase() == phaseJoined && n.hasMetOtherGroup(cause) {
		// That group may lack this process's registration, which must not stop the next start.
		stored.JoinedVersion, stored.ReplacedRunIDs = n.member.GetState().Version, nil
		n.config.storeLocation(stored)
	}
}

// hasMetOtherGroup reports whether cause comes from other metadata replicas than those that have registered this
// process. If the same replicas lack that registration, they were rolled back, and the directory is unlisted.
func (n *Node) hasMetOtherGroup(cause error) bool {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	return errors.Is(cause, ErrOutdatedGroup) || errors.Is(cause, state.ErrSuperseded) &&
		!slices.Equal(n.history.registered.MetadataGroup.Voters, n.member.GetState().MetadataGroup.Voters)
}

// storeLocation only logs a failure: with the previous location, the next start repeats the decisions of this one.
func (c *Config) storeLocation(current Location) {
	if err := c.GetDirectory().WriteLocation(current); err != nil {
		c.Logger.Warn("cannot store the node's location", "error", err)
	}
}

// checkUnlistedDirectory returns an error if this directory has joined the cluster, although state lacks that
// registration or a later return. Its replicas are then from a history that the cluster lacks, and would replace the
// current ones.
func (n *Node) checkUnlistedDirectory(ctx context.Context, current *state.State) (mayJoin bool, err error) {
	copied, copyErr := state.ApplyDeltas(&state.State{}, n.getStartCopy().Snapshot)
	hasRunAhead := copyErr == nil && n.config.hasRunAheadOf(current, copied)
	switch {
	case !hasRunAhead && !n.startLocation.isAheadOf(current, n.config.Self.Process.Node):
		return true, nil
	case n.confirmedVersion == 0:
		// state may be from a deposed leader, which cannot commit the operation.
		ctx, cancel := context.WithTimeout(ctx, state.LeaderCallTimeout)
		defer cancel()
		if response, err := n.member.SendOperation(ctx, control.Operation{RunControlStep: true}); err == nil {
			n.confirmedVersion = response.Version
		}
	case current.Version >= n.confirmedVersion:
		err = ErrUnlistedDirectory
	}
	return false, err
}

// PrepareRegistration returns the request that replaces the process that state lists for this node. It is nil if this
// process must wait for a later state, and with an error if it must stop.
func (n *Node) PrepareRegistration(ctx context.Context, state *state.State) (*control.Registration, error) {
	request := &control.Registration{Member: n.config.Self, LatestFormat: model.LatestFormatVersion}
	if id := n.GetIncarnationID(); id != state.ClusterID {
		request.Member.IncarnationID = id
	}
	if previous := state.Members[n.config.Self.Process.Node]; previous != nil {
		request.Replaces = previous.Process.RunID
		if isFenced, err := n.checkPredecessor(ctx, state, previous); err != nil || !isFenced {
			return nil, err
		}
	}
	if mayJoin, err := n.checkUnlistedDirectory(ctx, state); !mayJoin {
		return nil, err
	}
	if !state.IsLive(n.config.Self.Process.Node) {
		n.replacedRunID = request.Replaces
	}
	return request, nil
}
