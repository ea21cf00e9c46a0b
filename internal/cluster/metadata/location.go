package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Copies of a cluster's data directories have its ID and its members' addresses. Their calls must have no effect on the
// original, so the transport checks an instance ID, which is the cluster ID until the cluster forks. A node forks if
// it starts at a new address and knows none of its seeds. The new ID depends only on the cluster ID and the seeds, so
// copies that name each other agree on it. A node without a leader takes the ID of its seeds, so a node that has only
// moved finds its cluster again.

const locationFileName = "location"

// location is where a data directory last joined its cluster.
type location struct {
	InstanceID uint64
	// Address is the node's peer address, or empty if it is unknown.
	Address string
	// Peers holds the addresses of the seeds and of the metadata group, in ascending order.
	Peers []string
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
	if decodeFile(data, &s.startLocation) != nil {
		// The record can change before the node has joined, so a later start could not detect this move.
		if err := s.saveLocation(inferLocation(record, s.config.Self.Process.Node)); err != nil && s.hasMoved() {
			return err
		}
	}
	instanceID := s.startLocation.InstanceID
	if s.hasMoved() {
		seeds := slices.Sorted(slices.Values(s.listFounderAddresses()))
		instanceID = xxh3.HashStringSeed(strings.Join(seeds, ","), record.Configuration.ClusterID) | 1
		s.isNewFork.Store(true)
	}
	s.config.Transport.SetClusterID(instanceID)
	return nil
}

// inferLocation replaces a location file that is missing or damaged.
func inferLocation(record *clusterRecord, node model.NodeID) location {
	return location{
		InstanceID: record.Configuration.ClusterID,
		Address:    record.buildState().GetAddress(node),
		Peers:      listAddresses(record.Members),
	}
}

func (s *Service) hasMoved() bool {
	return s.startLocation.Address != "" && s.startLocation.Address != s.config.Self.Address
}

// getCurrentLocation returns the location of this process in the cluster of record.
func (s *Service) getCurrentLocation(record *clusterRecord, instanceID uint64) location {
	peers := slices.Concat(s.config.Seeds, listAddresses(record.Members))
	slices.Sort(peers)
	return location{InstanceID: instanceID, Address: s.config.Self.Address, Peers: slices.Compact(peers)}
}

func (s *Service) writeLocation(stored location) error {
	data := encodeFile(model.OldestFormatVersion, stored)
	if err := host.WriteFile(s.config.Host.Disk, s.getLocationPath(), data); err != nil {
		return fmt.Errorf("write %s: %w", s.getLocationPath(), err)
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
	s.isNewFork.Store(false)
	current := s.getCurrentLocation(s.record.Load(), s.config.Transport.GetClusterID())
	if reflect.DeepEqual(current, s.startLocation) {
		return
	}
	// With the previous location, the next start repeats the decisions of this one.
	if err := s.writeLocation(current); err != nil {
		s.config.Logger.Warn("cannot store the node's location", "error", err)
	}
}

// resolveMove returns a node that has moved to its previous instance, if that had one of its seeds.
func (s *Service) resolveMove(ctx context.Context) error {
	isKnown := func(seed string) bool { return slices.Contains(s.startLocation.Peers, seed) }
	switch {
	case !s.hasMoved():
		return nil
	case slices.ContainsFunc(s.config.Seeds, isKnown):
		return s.joinInstance(ctx, s.startLocation.InstanceID)
	default:
		s.config.Logger.Warn("the address and all seeds have changed: this node works only with the cluster of its seeds",
			"previous_address", s.startLocation.Address)
		return nil
	}
}

// followSeeds takes the instance ID of a seed that has a better claim to it than this node. responses are from nodes
// with this node's cluster ID.
func (s *Service) followSeeds(ctx context.Context, responses []*discoverResponse) error {
	ownID := s.config.Transport.GetClusterID()
	for _, response := range responses {
		hasBetterClaim := response.HasLeader || s.isNewFork.Load() && !response.IsNewFork
		if response.getInstanceID() != ownID && hasBetterClaim && !s.hasLeaderContact() {
			s.config.Logger.Info("joining the cluster of a seed", "seed", response.calledAddress)
			return s.joinInstance(ctx, response.getInstanceID())
		}
	}
	return nil
}

func (s *Service) joinInstance(ctx context.Context, instanceID uint64) error {
	if instanceID == s.startLocation.InstanceID {
		if err := s.checkNotRunningAt(ctx, s.startLocation.Address); err != nil {
			return err
		}
	}
	s.config.Transport.SetClusterID(instanceID)
	s.isNewFork.Store(false)
	return nil
}

// checkNotRunningAt returns an error if another process at address uses the original of this data directory.
func (s *Service) checkNotRunningAt(ctx context.Context, address string) error {
	if address == "" || address == s.config.Self.Address {
		return nil
	}
	peer := transport.Peer{Address: address}
	response, err := identifyMethod.CallWithTimeout(ctx, peerCallTimeout, s.config.Transport, peer, &discoverRequest{})
	if err == nil && response.Self.getReplica() == s.config.Self.getReplica() &&
		response.Self.Process != s.config.Self.Process {
		return fmt.Errorf("the data directory is a copy of the one that node %q is using at %s: "+
			"stop that node first, or give this one seeds that name only other copies", response.Self.Process.Node, address)
	}
	return nil
}

// getInstanceID requires that r has a Record.
func (r *discoverResponse) getInstanceID() uint64 {
	return cmp.Or(r.InstanceID, r.Record.Configuration.ClusterID)
}

// selectSeedInstance returns those of responses that belong to the same instance as the first seed with a cluster.
func (s *Service) selectSeedInstance(responses []*discoverResponse) []*discoverResponse {
	responses = slices.DeleteFunc(slices.Clone(responses), func(r *discoverResponse) bool { return r.Record == nil })
	if len(responses) == 0 {
		return nil
	}
	seedIndex := slices.IndexFunc(responses, func(r *discoverResponse) bool {
		return slices.Contains(s.config.Seeds, r.calledAddress)
	})
	instanceID := responses[max(seedIndex, 0)].getInstanceID()
	return slices.DeleteFunc(responses, func(r *discoverResponse) bool { return r.getInstanceID() != instanceID })
}
