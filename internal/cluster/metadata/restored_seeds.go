package metadata

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
)

// checkRestoredSeeds returns errUnlistedDirectory if the seeds run a history from before this node joined, and no known
// node runs this node's. It must precede discovery, in which the newer record would make the restored nodes exit.
func (s *Service) checkRestoredSeeds(ctx context.Context) error {
	first := s.fetchEarlierState(ctx)
	if first == nil {
		return nil
	}
	if err := host.Sleep(ctx, downTimeout+first.getHeartbeatExtension()); err != nil {
		return err
	}
	// The state of a deposed leader does not advance.
	if second := s.fetchEarlierState(ctx); second != nil && second.Version > first.Version {
		return errUnlistedDirectory
	}
	return nil
}

// fetchEarlierState returns nil unless every responding node that has a leader is behind this node's record. It then
// returns the state of one of them, if that lacks the registration of this directory.
func (s *Service) fetchEarlierState(ctx context.Context) *State {
	record := s.record.Load()
	addresses := slices.Concat(s.listFounderAddresses(), listAddresses(record.Members))
	slices.Sort(addresses)
	responses := callEach(ctx, slices.Compact(addresses), peerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			return identifyMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, &discoverRequest{})
		})
	responses = slices.DeleteFunc(responses, func(response *discoverResponse) bool {
		return !response.HasLeader || response.Record == nil || response.getInstanceID() != s.startLocation.InstanceID
	})
	if len(responses) == 0 || findNewestRecord(responses).Version >= record.Version {
		return nil
	}
	state, err := s.fetchSnapshot(ctx, &responses[0].Self)
	if err != nil || state.Version >= record.Version {
		return nil
	}
	if self := s.config.Self.Process.Node; state.Members[self] != nil && !s.startLocation.isAheadOf(state, self) {
		return nil
	}
	return state
}
