package metadata

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

const (
	// extraSeedCount is the number of randomly chosen addresses that a discovery round asks besides the
	// founders and the metadata group.
	extraSeedCount = 4
	// rediscoveryInterval is the time between discovery rounds of a node that has no leader.
	rediscoveryInterval = time.Second
	waitingLogInterval  = 10 * time.Second
)

func (s *Service) handleDiscover(_ context.Context, request *discoverRequest) (*discoverResponse, error) {
	if s.hasDamagedRecord && s.record.Load() == nil {
		if !request.IsWaiting && request.Version > 0 {
			s.newerRecordAddress.Store(&request.Address)
		}
		// A response without a record would let CreateCluster succeed.
		return nil, errors.New("this node's cluster record is damaged")
	}
	if request.ClusterID != 0 {
		s.lastCallerAddress.Store(&request.Address)
	}
	if !request.IsWaiting && request.Version > max(s.getRecord().Version, s.GetState().Version) {
		s.newerRecordAddress.Store(&request.Address)
	}
	response := &discoverResponse{
		Self: s.config.Self, LatestFormat: model.LatestFormatVersion, Record: s.record.Load(),
		IncarnationID: s.getIncarnationID(), moveStatus: s.getMoveStatus(), HasLeader: s.hasLeaderContact(),
		CopyVersion: s.getStartCopy().Version,
	}
	if request.IsWaiting {
		response.Seeds = s.config.Seeds
	}
	if !request.IsWaiting {
		s.recordWitnessCopy(request.ClusterID, request.CopyVersion)
		s.recordWitness(request.Node, request.Version)
	}
	if response.Record != nil && request.ClusterID == response.Record.Configuration.ClusterID {
		s.recordPeerAddress(request.Node, request.Address, request.moveStatus)
		response.Announcements = s.listAnnouncements()
	}
	return response, nil
}

func (s *Service) listFounderAddresses() []string {
	return s.config.Seeds[:min(state.GroupSize, len(s.config.Seeds))]
}

// listFounderResponses returns those of responses that are from the first three seeds.
func (s *Service) listFounderResponses(responses []*discoverResponse) []*discoverResponse {
	return slices.DeleteFunc(slices.Clone(responses), func(response *discoverResponse) bool {
		return !slices.Contains(s.listFounderAddresses(), response.calledAddress)
	})
}

// listDiscoveryAddresses returns the founders, the known metadata nodes, the witnesses, a few others and extraAddress,
// unless that is nil. The leader also asks a few members that are down, which thereby learn its address.
func (s *Service) listDiscoveryAddresses(record *clusterRecord, extraAddress *string) []string {
	addresses := slices.Concat(s.listFounderAddresses(), state.ListAddresses(record.Members))
	addresses = append(addresses, state.ListAddresses(s.locateMembers(record.buildState()).ListMembers())...)
	// Without a record, the node cannot tell whether its replica is a copy that lists the original's addresses.
	if record.Configuration.ClusterID != 0 {
		addresses = append(addresses, state.ListAddresses(s.listUncheckedMembers(record))...)
	}
	members := s.locateMembers(s.GetState()).ListMembers()
	others := slices.Concat(s.config.Seeds[len(s.listFounderAddresses()):], state.ListAddresses(members))
	addresses = append(addresses, sampleAddresses(others)...)
	if s.leader.Load() != nil {
		addresses = append(addresses,
			sampleAddresses(state.ListAddresses(slices.DeleteFunc(members, (*state.Member).IsLive)))...)
	}
	if extraAddress != nil {
		addresses = append(addresses, *extraAddress)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *Service) buildDiscoverRequest(record *clusterRecord) *discoverRequest {
	return &discoverRequest{
		Node: s.config.Self.Process.Node, Address: s.config.Self.Address,
		ClusterID: record.Configuration.ClusterID, Version: record.Version,
		moveStatus: s.getMoveStatus(), CopyVersion: s.getStartCopy().Version,
	}
}

// runDiscoveryRound asks listDiscoveryAddresses for their records.
func (s *Service) runDiscoveryRound(ctx context.Context) []*discoverResponse {
	record := s.getRecord()
	request := s.buildDiscoverRequest(record)
	return transport.CallEach(ctx, s.listDiscoveryAddresses(record, s.newerRecordAddress.Swap(nil)), state.PeerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			response, err := discoverMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, request)
			if err == nil {
				s.recordResponse(response, request.ClusterID)
			} else if transport.IsClusterMismatch(err) && slices.Contains(s.config.Seeds, address) {
				response, err = identifyMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, &discoverRequest{})
			}
			if err == nil {
				response.calledAddress = address
			}
			return response, err
		})
}

// recordResponse handles the response of a node that belongs to this incarnation or to no cluster.
func (s *Service) recordResponse(response *discoverResponse, clusterID uint64) {
	node, record := response.Self.Process.Node, cmp.Or(response.Record, &clusterRecord{})
	if !response.IsWaiting {
		s.recordWitnessCopy(record.Configuration.ClusterID, response.CopyVersion)
		s.recordWitness(node, record.Version)
	}
	if clusterID != 0 && record.Configuration.ClusterID == clusterID {
		s.recordPeerAddress(node, response.Self.Address, response.moveStatus)
		for other, entry := range response.Announcements {
			s.recordAnnouncement(other, entry, false)
		}
	}
}

// sampleAddresses shuffles addresses and returns up to extraSeedCount of them.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), extraSeedCount)]
}

func findNewestRecord(responses []*discoverResponse) *clusterRecord {
	var newest *clusterRecord
	for _, response := range responses {
		if response.Record != nil && (newest == nil || response.Record.Version > newest.Version) {
			newest = response.Record
		}
	}
	return newest
}

// listLeaderAddresses returns the addresses at which to look for the metadata leader.
func (s *Service) listLeaderAddresses() []string {
	if s.leader.Load() != nil {
		return []string{s.config.Self.Address}
	}
	state := s.GetState()
	if record := s.record.Load(); record != nil && (state.Version == 0 || record.Version > state.Version) {
		state = record.buildState()
	}
	return s.locateMembers(state).ListGroupAddresses(&state.MetadataGroup)
}
