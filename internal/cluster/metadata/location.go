package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Copies of a cluster's data directories have its ID and its members' addresses. Their calls must have no effect on the
// original, so the transport checks an instance ID, which is the cluster ID until the cluster forks. A node forks if
// it starts at a new address and knows none of its seeds. The new ID depends only on the previous ID and the seeds, so
// copies that name each other agree on it. A node without a leader takes the ID of its seeds, so a node that has only
// moved finds its cluster again. move.go has the conditions for that.

const (
	locationFileName = "location"
	// forkFileName is a second copy of a fork's location, because inferLocation yields the original's instance ID.
	forkFileName = "fork"
	// maxReplacedIncarnationCount bounds location.ReplacedIncarnations.
	maxReplacedIncarnationCount = 256
)

// location is where a data directory last joined its cluster.
type location struct {
	InstanceID uint64
	// Address is the node's peer address, or empty if it is unknown.
	Address string
	// Peers holds the addresses of the seeds and of the metadata group, in ascending order.
	Peers []string
	// MayBeUnlisted is true until the cluster is known to have listed the node as a member. Earlier releases omit it.
	MayBeUnlisted bool `cbor:",omitempty"`
	// JoinedVersion is the State.Version at the last join.
	JoinedVersion uint64 `cbor:",omitempty"`
	// ReplacedIncarnations lists the latest processes that were marked down when this directory replaced them. Restored
	// replicas do not consult such a member: see witness.go.
	ReplacedIncarnations []uint64 `cbor:",omitempty"`
}

// isAheadOf reports whether the directory has joined as node in a version that state lacks.
func (l *location) isAheadOf(state *State, node model.NodeID) bool {
	member := state.Members[node]
	if member == nil {
		return !l.MayBeUnlisted
	}
	// A forced recovery can lose a registration too, and it needs the replicas of the survivors.
	return slices.Contains(l.ReplacedIncarnations, member.Process.Incarnation) &&
		countRecoveries(state.Version) <= countRecoveries(l.JoinedVersion)
}

func (s *Service) getLocationPath() string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, locationFileName)
}

// loadLocation sets the instance ID of a node that belongs to the cluster of record.
func (s *Service) loadLocation(record *clusterRecord) error {
	data, err := host.ReadFile(s.config.Host.Disk, s.getLocationPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", s.getLocationPath(), err)
	}
	s.startLocation = location{} // Decoding does not reset omitted fields.
	if decodeFile(data, &s.startLocation) != nil && !s.loadForkLocation() {
		inferred := inferLocation(record, s.config.Self.Process.Node)
		if errors.Is(err, fs.ErrNotExist) && record.Configuration.FormatVersion < model.FormatVersion4 {
			inferred.MayBeUnlisted = false // The directory is from the first release, which has no such file.
		}
		// The record can change before the node has joined, so a later start could not detect this move.
		if err := s.saveLocation(inferred); err != nil && s.hasMoved() && s.startLocation.Address != "" {
			return err
		}
	}
	isKnown := func(seed string) bool { return slices.Contains(s.startLocation.Peers, seed) }
	switch {
	case !s.hasMoved():
		s.setInstance(s.startLocation.InstanceID, moveComplete)
	case slices.ContainsFunc(s.config.Seeds, isKnown):
		s.setInstance(s.startLocation.InstanceID, moveWaiting)
	default:
		s.setInstance(s.getForkID(), moveForked)
	}
	return nil
}

func (s *Service) getForkPath() string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, forkFileName)
}

// loadForkLocation sets startLocation from its second copy, and reports whether that exists and is intact.
func (s *Service) loadForkLocation() bool {
	s.startLocation = location{}
	data, err := host.ReadFile(s.config.Host.Disk, s.getForkPath())
	return err == nil && decodeFile(data, &s.startLocation) == nil
}

// writeForkLocation stores the second copy of stored, if the directory has ever joined a fork.
func (s *Service) writeForkLocation(stored location) error {
	_, err := s.config.Host.Disk.Stat(s.getForkPath())
	if errors.Is(err, fs.ErrNotExist) && stored.InstanceID == s.getRecord().Configuration.ClusterID {
		return nil
	}
	return s.writeLocationFile(s.getForkPath(), stored)
}

// getForkID returns the instance ID of the copies that have this node's founders as their seeds.
func (s *Service) getForkID() uint64 {
	seeds := slices.Sorted(slices.Values(s.listFounderAddresses()))
	return xxh3.HashStringSeed(strings.Join(seeds, ","), s.startLocation.InstanceID) | 1
}

// inferLocation replaces a location file that is missing or damaged.
func inferLocation(record *clusterRecord, node model.NodeID) location {
	return location{
		InstanceID:    record.Configuration.ClusterID,
		Address:       record.buildState().GetAddress(node),
		Peers:         listAddresses(record.Members),
		MayBeUnlisted: true,
	}
}

// hasMoved is also true if the previous address is unknown. It requires that the node has a record.
func (s *Service) hasMoved() bool { return s.startLocation.Address != s.config.Self.Address }

// getCurrentLocation returns the location of this process in the cluster of record.
func (s *Service) getCurrentLocation(record *clusterRecord, instanceID uint64) location {
	peers := slices.Concat(s.config.Seeds, listAddresses(record.Members))
	slices.Sort(peers)
	return location{InstanceID: instanceID, Address: s.config.Self.Address, Peers: slices.Compact(peers)}
}

func (s *Service) writeLocation(stored location) error {
	return s.writeLocationFile(s.getLocationPath(), stored)
}

func (s *Service) writeLocationFile(path string, stored location) error {
	if err := host.WriteFile(s.config.Host.Disk, path, encodeFile(model.OldestFormatVersion, stored)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// saveLocation sets startLocation. It must precede the node's first heartbeat.
func (s *Service) saveLocation(stored location) error {
	s.startLocation = stored
	return s.writeLocation(stored)
}

// confirmLocation stores the location at which this process has joined.
func (s *Service) confirmLocation() {
	s.moveState.Store(int32(moveComplete))
	replaced := s.startLocation.ReplacedIncarnations
	if s.replacedIncarnation != 0 {
		replaced = append(slices.Clip(replaced), s.replacedIncarnation)
	}
	s.updateLocation(replaced[max(0, len(replaced)-maxReplacedIncarnationCount):])
}

func (s *Service) updateLocation(replacedIncarnations []uint64) {
	current := s.getCurrentLocation(s.record.Load(), s.config.Transport.GetClusterID())
	current.JoinedVersion, current.ReplacedIncarnations = s.GetState().Version, replacedIncarnations
	s.storeJoinedLocation(current)
}

// updatePeers follows confirmLocation. It forgets the addresses that the metadata group has left, since copies that
// start there must fork.
func (s *Service) updatePeers() {
	current := s.joinedLocation
	current.Peers = s.getCurrentLocation(s.record.Load(), 0).Peers
	if !slices.Equal(current.Peers, s.joinedLocation.Peers) {
		s.storeJoinedLocation(current)
	}
}

func (s *Service) storeJoinedLocation(current location) {
	s.joinedLocation = current
	// With the previous location, the next start repeats the decisions of this one.
	if err := errors.Join(s.writeLocation(current), s.writeForkLocation(current)); err != nil {
		s.config.Logger.Warn("cannot store the node's location", "error", err)
	}
}

// checkUnlistedDirectory returns an error if this directory has joined the cluster, although state lacks that
// registration. Its replicas are then from a history that a restore has discarded, and would replace the current ones.
func (s *Service) checkUnlistedDirectory(ctx context.Context, state *State) (mayJoin bool, err error) {
	switch {
	case !s.startLocation.isAheadOf(state, s.config.Self.Process.Node):
		return true, nil
	case s.confirmedVersion == 0:
		// state may be from a deposed leader, which cannot commit the operation.
		ctx, cancel := context.WithTimeout(ctx, leaderCallTimeout)
		defer cancel()
		if response, err := s.sendOperation(ctx, operation{RunControlStep: true}); err == nil {
			s.confirmedVersion = response.Version
		}
	case state.Version >= s.confirmedVersion:
		err = errUnlistedDirectory
	}
	return false, err
}

// resolveMove returns once a node that has moved may take part in an instance.
func (s *Service) resolveMove(ctx context.Context) error {
	if s.getMoveStatus().IsWaiting {
		return s.waitForMove(ctx)
	}
	if s.hasMoved() {
		s.config.Logger.Warn("the directory knows neither this address nor a seed: "+
			"this node works only with the cluster of its seeds", "previous_address", s.startLocation.Address)
	}
	return nil
}

// followSeeds takes the instance ID of a seed that has a better claim to it than this node, and reports whether it has.
// responses are from nodes with this node's cluster ID.
func (s *Service) followSeeds(responses []*discoverResponse) bool {
	seeds := slices.DeleteFunc(slices.Clone(responses), func(r *discoverResponse) bool {
		return !slices.Contains(s.config.Seeds, r.calledAddress) || r.IsWaiting || r.Self.Process == s.config.Self.Process
	})
	index := slices.IndexFunc(seeds, func(seed *discoverResponse) bool {
		return seed.getInstanceID() != s.config.Transport.GetClusterID() && s.hasBetterClaim(seed, seeds, responses)
	})
	if index < 0 || s.hasLeaderContact() {
		return false
	}
	seed, state := seeds[index], moveAdmitted
	if seed.IsNewFork {
		state = moveForked
	} else if seed.getInstanceID() == s.startLocation.InstanceID && s.hasMoved() {
		state = moveWaiting
	}
	s.config.Logger.Info("joining the cluster of a seed", "seed", seed.calledAddress)
	s.setInstance(seed.getInstanceID(), state)
	return true
}

// hasBetterClaim reports whether this node must join the instance of seed, which is one of seeds.
func (s *Service) hasBetterClaim(seed *discoverResponse, seeds, responses []*discoverResponse) bool {
	ownID, otherID := s.config.Transport.GetClusterID(), seed.getInstanceID()
	seedCounts := map[uint64]int{}
	for _, other := range seeds {
		seedCounts[other.getInstanceID()]++
	}
	agreeingCount := seedCounts[otherID]
	if moveState(s.moveState.Load()) == moveForked {
		isFounder := slices.ContainsFunc(s.listFounderAddresses(), func(founder string) bool {
			return s.isOwnAddress(founder, responses)
		})
		// Founders whose seeds are in another order derive different IDs. The most common wins, and then the lowest.
		isPreferred := cmp.Or(cmp.Compare(agreeingCount, seedCounts[ownID]+1), cmp.Compare(ownID, otherID)) > 0
		return seed.HasLeader || !seed.IsNewFork || !isFounder || isPreferred
	}
	if s.getMoveStatus().IsWaiting && otherID == s.getForkID() && !seed.HasMoved {
		return true // The seed has completed the fork that this node would start.
	}
	// inferLocation cannot know that the cluster has forked.
	isInferred := s.startLocation.MayBeUnlisted && ownID == seed.Record.Configuration.ClusterID && !isClosed(s.joined)
	if isInferred && !seed.IsNewFork && slices.ContainsFunc(seed.Record.Members, func(member *Member) bool {
		return member.getReplica() == s.config.Self.getReplica() && member.Address == s.config.Self.Address
	}) {
		return true
	}
	if seedCounts[ownID] > 0 {
		return false
	}
	// The address of one seed may have passed to a copy, unless the operator has added that seed since the last join.
	isIntended := !isClosed(s.joined) && !slices.Contains(s.startLocation.Peers, seed.calledAddress) ||
		2*agreeingCount > len(s.listFounderAddresses())
	return isIntended && (seed.HasLeader || seed.IsNewFork)
}

// checkUnknownAddress returns a fork to its previous instance, if its location has no address and the metadata group
// has registered the node at the current one. The node then rejoins although its seeds are gone.
func (s *Service) checkUnknownAddress(ctx context.Context, record *clusterRecord) {
	if s.startLocation.Address != "" || !s.getMoveStatus().IsNewFork {
		return
	}
	registrations := callEach(ctx, record.Members, recoveryTimeout, s.fetchRegistration)
	if slices.ContainsFunc(registrations, func(member *Member) bool { return member.Address == s.config.Self.Address }) {
		s.setInstance(s.startLocation.InstanceID, moveAdmitted)
	}
}

// getInstanceID requires that r has a Record.
func (r *discoverResponse) getInstanceID() uint64 {
	return cmp.Or(r.InstanceID, r.Record.Configuration.ClusterID)
}

// selectSeedInstance returns those of responses that belong to the same instance as the first seed with a cluster.
// Without such a seed, it selects an instance for which isMemberOfInstance is true.
func (s *Service) selectSeedInstance(ctx context.Context, responses []*discoverResponse) []*discoverResponse {
	responses = slices.DeleteFunc(slices.Clone(responses), func(r *discoverResponse) bool {
		return r.Record == nil || r.IsWaiting
	})
	index := slices.IndexFunc(responses, func(r *discoverResponse) bool {
		return slices.Contains(s.config.Seeds, r.calledAddress)
	})
	if index < 0 {
		index = slices.IndexFunc(responses, func(r *discoverResponse) bool { return s.isMemberOfInstance(ctx, r) })
	}
	if index < 0 {
		return nil
	}
	instanceID := responses[index].getInstanceID()
	return slices.DeleteFunc(responses, func(r *discoverResponse) bool { return r.getInstanceID() != instanceID })
}

// isMemberOfInstance reports whether this node's address belongs to the instance of caller, which is not a seed. A fork
// also calls the addresses in its backup, which belong to the original instance.
func (s *Service) isMemberOfInstance(ctx context.Context, caller *discoverResponse) bool {
	instanceID, state := caller.getInstanceID(), caller.Record.buildState()
	hasJoinedHere := func(state *State) bool {
		return slices.ContainsFunc(state.listMembers(), func(member *Member) bool {
			return member.Address == s.config.Self.Address && member.ForkID == instanceID
		})
	}
	if instanceID == state.ClusterID || hasJoinedHere(state) {
		return true
	}
	state, err := s.fetchSnapshot(ctx, &caller.Self)
	return err == nil && hasJoinedHere(state)
}
