package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// Founders that are all emptied and cut off create a second cluster, which answers at the addresses of members that are
// down. The first cluster's leader then marks that time as lost and stops them, so that they resend their requests.

var stopSecondClusterMethod = transport.Method[firstCluster, transport.Empty]{
	Name: "metadata.StopSecondCluster", IsAnonymous: true, IsDiscovery: true,
}

// firstCluster describes the caller of stopSecondClusterMethod.
type firstCluster struct {
	InstanceID uint64
	Record     *clusterRecord
	// SecondClusterID is the receiver's, which may have been emptied again since it answered.
	SecondClusterID uint64
}

// secondClusterError matches ErrRemoved, because the node must not be restarted with its directory.
type secondClusterError struct{ firstCluster }

func (e *secondClusterError) Error() string {
	return fmt.Sprintf("this node has founded a second cluster while the older one at %v lists it as a member: "+
		"empty its data directory to rejoin that, or stop the older cluster to keep this one",
		listAddresses(e.Record.Members))
}

func (*secondClusterError) Unwrap() error { return ErrRemoved }

func (s *Service) handleStopSecondCluster(_ context.Context, request *firstCluster) (*transport.Empty, error) {
	if request.Record == nil || s.getRecord().Configuration.ClusterID != request.SecondClusterID {
		return nil, errors.New("this node does not belong to the second cluster")
	}
	s.secondClusterError.Store(&secondClusterError{*request})
	return &transport.Empty{}, nil
}

// isSecondCluster reports whether response has the ID and address of a member that is down, and is from a later cluster
// that only members have founded. If an ID runs in both clusters, one of them is a replacement or a drill.
func (s *State) isSecondCluster(response *discoverResponse) bool {
	isOtherNode := func(founder Replica) bool { return s.Members[founder.Node] == nil }
	isDuplicate := func(other *Member) bool {
		return s.IsLive(other.Process.Node) && s.GetAddress(other.Process.Node) != other.Address
	}
	member, record := s.Members[response.Self.Process.Node], response.Record
	return member != nil && member.IsDown && member.Address == response.Self.Address && record != nil &&
		record.Configuration.ClusterID != s.ClusterID && record.Configuration.Settings.Origin > s.Settings.Origin &&
		!slices.ContainsFunc(record.MetadataGroup.Founders, isOtherNode) &&
		!slices.ContainsFunc(record.Members, isDuplicate)
}

// findUnmarkedStart returns the time from which the second cluster of response may have acknowledged spans that
// s.Losses lacks, or zero if it has not.
func (s *State) findUnmarkedStart(response *discoverResponse) model.Time {
	origin := response.Record.Configuration.Settings.Origin
	isMarked := slices.ContainsFunc(s.Losses, func(loss model.TimeRange) bool { return loss.Contains(origin) })
	if !isMarked && origin.Add(s.Limits.Retention) > s.Time || response.LatestFormat < model.FormatVersion5 {
		return origin
	}
	return response.JoinedAt // The node reports the spans of its earlier processes when it resends them.
}

// stopSecondCluster takes the responses to a discovery round. After a failure, the next round repeats it.
func (s *Service) stopSecondCluster(ctx context.Context, responses []*discoverResponse) {
	if s.leader.Load() == nil {
		return
	}
	callEach(ctx, responses, recoveryTimeout, func(ctx context.Context, r *discoverResponse) (*transport.Empty, error) {
		state := s.GetState()
		// In a fork, the address of a member that is down may be from the original instance.
		isOwnAddress := s.config.Transport.GetClusterID() == state.ClusterID ||
			slices.Contains(s.listFounderAddresses(), r.calledAddress)
		if !isOwnAddress || !state.isSecondCluster(r) {
			return &transport.Empty{}, nil
		}
		second := r.Record.Configuration
		s.config.Logger.Error("a member runs in a second cluster, and is being stopped", "member", r.Self.Process.Node)
		if start := state.findUnmarkedStart(r); start != 0 {
			if err := s.AddLoss(ctx, model.TimeRange{From: start, To: s.GetTime() + 1}); err != nil {
				return nil, err
			}
		}
		request := &firstCluster{s.config.Transport.GetClusterID(), s.record.Load(), second.ClusterID}
		return stopSecondClusterMethod.Call(ctx, s.config.Transport, r.Self.GetPeer(), request)
	})
}
