package metadata

import (
	"context"
	"net/netip"
	"slices"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A replacement can take the host name of a failed process before its Silence is probed. So the metadata voters record
// the IP address of each live process. That process must answer there, because DNS can be stale after its start.

// resolvedAddress is the Member.ResolvedAddress of Process.
type resolvedAddress struct {
	Process model.Process
	Address string
}

// recordResolvedAddresses sets Member.ResolvedAddress while this node is a metadata voter, until ctx ends.
func (s *Service) recordResolvedAddresses(ctx context.Context) {
	for s.config.Host.Resolver != nil && host.Sleep(ctx, probeInterval) == nil {
		members := s.GetState().listUnresolvedMembers(&s.config.Self)
		if addresses := callEach(ctx, members, 2*peerCallTimeout, s.resolveMember); len(addresses) > 0 {
			callContext, cancel := context.WithTimeout(ctx, leaderCallTimeout)
			_, _ = s.executeOperation(callContext, operation{RecordAddresses: addresses}) // The next round retries.
			cancel()
		}
	}
}

// listUnresolvedMembers returns the live members whose host names self must resolve. It omits those on the machine of
// self, where the name can mean a loopback address.
func (s *State) listUnresolvedMembers(self *Member) (members []*Member) {
	if !slices.Contains(s.MetadataGroup.Voters, self.Process.Node) {
		return nil
	}
	for _, member := range s.Members {
		if member.isLive() && member.ResolvedAddress == "" && member.Machine != self.Machine {
			if _, err := netip.ParseAddrPort(member.Address); err != nil {
				members = append(members, member)
			}
		}
	}
	return members
}

// resolveMember returns nil unless the process of member answers at the IP address of its name.
func (s *Service) resolveMember(ctx context.Context, member *Member) (*resolvedAddress, error) {
	if address := s.resolveAddress(ctx, member.Address); address != member.Address {
		if response, _ := s.identifyAddress(ctx, address); response != nil && response.Self.Process == member.Process {
			return &resolvedAddress{member.Process, address}, nil
		}
	}
	return nil, ctx.Err()
}

func (s *State) setResolvedAddresses(addresses []*resolvedAddress) {
	for _, resolved := range addresses {
		if node := resolved.Process.Node; s.IsRegistered(resolved.Process) && s.Members[node].ResolvedAddress == "" {
			s.editMember(node).ResolvedAddress = resolved.Address
		}
	}
}
