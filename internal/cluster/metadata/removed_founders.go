package metadata

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// The leader calls only members, so founders that are all removed and emptied would create a second cluster. The
// members that still have them as seeds therefore call them within Config.CreationDelay.

// watchRemovedFounders returns nil when ctx ends.
func (s *Service) watchRemovedFounders(ctx context.Context) error {
	for host.Sleep(ctx, rediscoveryInterval) == nil {
		if state := s.GetState(); len(state.Removed) > 0 && s.isDiscoveryDue(state) {
			s.callRemovedFounders(ctx, state)
		}
	}
	return nil
}

// callRemovedFounders reveals the cluster to each of the first seeds that has no record and the ID of a removed node.
// A node with another ID may belong to an intended new cluster.
func (s *Service) callRemovedFounders(ctx context.Context, state *State) {
	memberAddresses := listAddresses(state.listMembers())
	addresses := slices.DeleteFunc(slices.Clone(s.listFounderAddresses()), func(address string) bool {
		return slices.Contains(memberAddresses, address)
	})
	callEach(ctx, addresses, 2*peerCallTimeout, func(ctx context.Context, address string) (*discoverResponse, error) {
		response, _ := s.identifyAddress(ctx, address)
		if response == nil || response.Record != nil || !state.isRemoved(response.Self.Process.Node) {
			return response, nil
		}
		request := s.buildDiscoverRequest(s.getRecord(), false)
		return discoverMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, request)
	})
}

// isRemoved reports whether node was removed or declared lost, and has not joined again.
func (s *State) isRemoved(node model.NodeID) bool {
	return s.Members[node] == nil && slices.ContainsFunc(s.Removed, func(r Replica) bool { return r.Node == node })
}
