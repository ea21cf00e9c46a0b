package bootstrap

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
	// RediscoveryInterval is the time between discovery rounds of a node that has no leader.
	RediscoveryInterval = time.Second
	waitingLogInterval  = 10 * time.Second
)

func (n *Node) handleDiscover(_ context.Context, request *discoverRequest) (*discoverResponse, error) {
	if n.hasDamagedRecord && n.record.Load() == nil {
		if !request.IsWaiting && request.Version > 0 {
			n.newerRecordAddress.Store(&request.Address)
		}
		// A response without a record would let CreateCluster succeed.
		return nil, errors.New("this node's cluster record is damaged")
	}
	if request.ClusterID != 0 {
		n.lastCallerAddress.Store(&request.Address)
	}
	if !request.IsWaiting && request.Version > max(n.GetRecord().Version, n.member.GetState().Version) {
		n.newerRecordAddress.Store(&request.Address)
	}
	response := &discoverResponse{
		Self: n.config.Self, LatestFormat: model.LatestFormatVersion, Record: n.record.Load(),
		IncarnationID: n.GetIncarnationID(), MoveStatus: n.GetMoveStatus(), HasLeader: n.member.HasLeaderContact(),
		CopyVersion: n.getStartCopy().Version,
	}
	if request.IsWaiting {
		response.Seeds = n.config.Seeds
	}
	if !request.IsWaiting {
		n.recordWitnessCopy(request.ClusterID, request.CopyVersion)
		n.recordWitness(request.Node, request.Version)
	}
	if response.Record != nil && request.ClusterID == response.Record.Configuration.ClusterID {
		n.recordPeerAddress(request.Node, request.Address, request.MoveStatus)
		response.Announcements = n.ListAnnouncements()
	}
	return response, nil
}

func (c *Config) listFounderAddresses() []string {
	return c.Seeds[:min(state.GroupSize, len(c.Seeds))]
}

// listFounderResponses returns those of responses that are from the first three seeds.
func (c *Config) listFounderResponses(responses []*discoverResponse) []*discoverResponse {
	return slices.DeleteFunc(slices.Clone(responses), func(response *discoverResponse) bool {
		return !slices.Contains(c.listFounderAddresses(), response.calledAddress)
	})
}

// listDiscoveryAddresses returns the founders, the known metadata nodes, the witnesses, a few others and extraAddress,
// unless that is nil. The leader also asks a few members that are down, which thereby learn its address.
func (n *Node) listDiscoveryAddresses(record *Record, extraAddress *string) []string {
	addresses := slices.Concat(n.config.listFounderAddresses(), state.ListAddresses(record.Members))
	addresses = append(addresses, state.ListAddresses(n.LocateMembers(record.BuildState()).ListMembers())...)
	// Without a record, the node cannot tell whether its replica is a copy that lists the original's addresses.
	if record.Configuration.ClusterID != 0 {
		addresses = append(addresses, state.ListAddresses(n.listUncheckedMembers(record))...)
	}
	members := n.LocateMembers(n.member.GetState()).ListMembers()
	others := slices.Concat(n.config.Seeds[len(n.config.listFounderAddresses()):], state.ListAddresses(members))
	addresses = append(addresses, sampleAddresses(others)...)
	if n.member.IsLeader() {
		addresses = append(addresses,
			sampleAddresses(state.ListAddresses(slices.DeleteFunc(members, (*state.Member).IsLive)))...)
	}
	if extraAddress != nil {
		addresses = append(addresses, *extraAddress)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (n *Node) buildDiscoverRequest(record *Record) *discoverRequest {
	return &discoverRequest{
		Node: n.config.Self.Process.Node, Address: n.config.Self.Address,
		ClusterID: record.Configuration.ClusterID, Version: record.Version,
		MoveStatus: n.GetMoveStatus(), CopyVersion: n.getStartCopy().Version,
	}
}

// RefreshAddresses runs a discovery round, which finds the members that have just moved.
func (n *Node) RefreshAddresses(ctx context.Context) { n.runDiscoveryRound(ctx) }

// runDiscoveryRound asks listDiscoveryAddresses for their records.
func (n *Node) runDiscoveryRound(ctx context.Context) []*discoverResponse {
	record := n.GetRecord()
	request := n.buildDiscoverRequest(record)
	return transport.CallEach(ctx, n.listDiscoveryAddresses(record, n.newerRecordAddress.Swap(nil)), state.PeerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			response, err := discoverMethod.Call(ctx, n.config.Transport, transport.Peer{Address: address}, request)
			if err == nil {
				n.recordResponse(response, request.ClusterID)
			} else if transport.IsClusterMismatch(err) && slices.Contains(n.config.Seeds, address) {
				response, err = identifyMethod.Call(ctx, n.config.Transport, transport.Peer{Address: address}, &discoverRequest{})
			}
			if err == nil {
				response.calledAddress = address
			}
			return response, err
		})
}

// recordResponse handles the response of a node that belongs to this incarnation or to no cluster.
func (n *Node) recordResponse(response *discoverResponse, clusterID uint64) {
	node, record := response.Self.Process.Node, cmp.Or(response.Record, &Record{})
	if !response.IsWaiting {
		n.recordWitnessCopy(record.Configuration.ClusterID, response.CopyVersion)
		n.recordWitness(node, record.Version)
	}
	if clusterID != 0 && record.Configuration.ClusterID == clusterID {
		n.recordPeerAddress(node, response.Self.Address, response.MoveStatus)
		for other, entry := range response.Announcements {
			n.recordAnnouncement(other, entry, false)
		}
	}
}

// sampleAddresses shuffles addresses and returns up to extraSeedCount of them.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), extraSeedCount)]
}

func findNewestRecord(responses []*discoverResponse) *Record {
	var newest *Record
	for _, response := range responses {
		if response.Record != nil && (newest == nil || response.Record.Version > newest.Version) {
			newest = response.Record
		}
	}
	return newest
}

// ListLeaderAddresses returns the addresses at which to look for the metadata leader.
func (n *Node) ListLeaderAddresses() []string {
	if n.member.IsLeader() {
		return []string{n.config.Self.Address}
	}
	state := n.member.GetState()
	if record := n.record.Load(); record != nil && (state.Version == 0 || record.Version > state.Version) {
		state = record.BuildState()
	}
	return n.LocateMembers(state).ListGroupAddresses(&state.MetadataGroup)
}

// AnnounceToMembers sends a discovery request to every member of current, and ignores the responses.
func (n *Node) AnnounceToMembers(ctx context.Context, current *state.State) {
	request := n.buildDiscoverRequest(n.GetRecord())
	transport.CallEach(ctx, n.LocateMembers(current).ListMembers(), state.PeerCallTimeout,
		func(ctx context.Context, member *state.Member) (*discoverResponse, error) {
			return discoverMethod.Call(ctx, n.config.Transport, member.GetPeer(), request)
		})
}
