package metadata

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Founders that are all emptied and cut off create a second cluster, which answers at the addresses of members that are
// down. The first cluster's leader then marks that time as lost and stops them, so that they resend their requests.

// secondClusterExitTimeout exceeds the time in which a new leader marks the founders down and stops them.
const secondClusterExitTimeout = 15 * time.Second

// stopFileName holds the firstCluster that has stopped this directory. That cluster does not call a node that it has
// since removed, so the stop must outlast a restart.
const stopFileName = "stopped"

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
	return fmt.Sprintf("this node has founded a second cluster while the older one at %v listed it as a member: "+
		"empty its data directory to rejoin that, or stop the older cluster and delete the file %q to keep this one",
		listAddresses(e.Record.Members), stopFileName)
}

func (*secondClusterError) Unwrap() error { return ErrRemoved }

func (s *Service) handleStopSecondCluster(_ context.Context, request *firstCluster) (*transport.Empty, error) {
	if request.Record == nil || s.getRecord().Configuration.ClusterID != request.SecondClusterID {
		return nil, errors.New("this node does not belong to the second cluster")
	}
	s.stopFileMutex.Lock()
	defer s.stopFileMutex.Unlock()
	if s.secondClusterError.Load() != nil {
		return &transport.Empty{}, nil
	}
	data := encodeFile(model.OldestFormatVersion, request)
	if err := host.WriteFile(s.config.Host.Disk, s.getStopPath(), data); err != nil {
		s.config.Logger.Error("cannot store the stop of the second cluster: do not restart this node", "error", err)
	}
	s.secondClusterError.Store(&secondClusterError{*request})
	return &transport.Empty{}, nil
}

func (s *Service) getStopPath() string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, stopFileName)
}

// loadStop sets secondClusterError if an earlier process was stopped in the cluster of this node's record.
func (s *Service) loadStop() error {
	data, err := host.ReadFile(s.config.Host.Disk, s.getStopPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var first firstCluster
	if err == nil {
		err = decodeFile(data, &first)
	}
	if err != nil {
		return fmt.Errorf("this node was stopped in a second cluster: read %s: %w", s.getStopPath(), err)
	}
	if first.SecondClusterID == s.getRecord().Configuration.ClusterID {
		s.secondClusterError.Store(&secondClusterError{first})
	}
	return nil
}

// recordFork sets the ForkID of the members that have sent a heartbeat. state must be a clone.
func (c *controller) recordFork(state *State, instanceID uint64) {
	if instanceID == state.ClusterID || !state.AllowsFormat(model.FormatVersion5) {
		return
	}
	for id, member := range state.Members {
		if node := c.findObservedNode(member.Process); member.ForkID != instanceID && node != nil && node.hasReported {
			state.editMember(id).ForkID = instanceID
		}
	}
}

// listDuplicates returns the metadata replicas of another cluster whose IDs are live in s at other addresses.
func (s *State) listDuplicates(record *clusterRecord) []*Member {
	return slices.DeleteFunc(slices.Clone(record.Members), func(other *Member) bool {
		return !s.IsLive(other.Process.Node) || s.GetAddress(other.Process.Node) == other.Address
	})
}

// mayHaveLeftMachines reports whether the later cluster of record may be intended: s has moved most of its IDs to other
// machines, or has moved some and may be a drill.
func (s *State) mayHaveLeftMachines(record *clusterRecord, hasUnmovedNode bool) bool {
	count := len(s.listDuplicates(record))
	return 2*count > len(record.Members) || count > 0 && s.mayBeDrill(record, hasUnmovedNode)
}

// mayBeDrill reports whether s may have started from disks at new addresses after the creation of record's cluster.
func (s *State) mayBeDrill(record *clusterRecord, hasUnmovedNode bool) bool {
	return !hasUnmovedNode &&
		(s.ColdStartTime >= record.Configuration.Settings.Origin || !s.AllowsFormat(model.FormatVersion5))
}

// hasUnmovedNode reports whether a node of instanceID among responses has had its address since before moment.
func hasUnmovedNode(responses []*discoverResponse, instanceID uint64, moment model.Time) bool {
	return slices.ContainsFunc(responses, func(r *discoverResponse) bool {
		return r.InstanceID == instanceID && r.AddressSince != 0 && r.AddressSince < moment
	})
}

// isSecondCluster reports whether response has the ID and address of a member that is down, and is from a later cluster
// that only members have founded.
func (s *State) isSecondCluster(response *discoverResponse, hasUnmovedNode bool) bool {
	isOtherNode := func(founder Replica) bool { return s.Members[founder.Node] == nil }
	member, record := s.Members[response.Self.Process.Node], response.Record
	return member != nil && member.IsDown && member.Address == response.Self.Address && record != nil &&
		record.Configuration.ClusterID != s.ClusterID && record.Configuration.Settings.Origin > s.Settings.Origin &&
		!slices.ContainsFunc(record.MetadataGroup.Founders, isOtherNode) && !s.mayHaveLeftMachines(record, hasUnmovedNode)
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

// shouldStopNode reports whether r is from a second cluster at an address of this instance. responses are those to a
// discovery round.
func (s *Service) shouldStopNode(state *State, r *discoverResponse, responses []*discoverResponse) bool {
	member, instanceID := state.Members[r.Self.Process.Node], s.config.Transport.GetClusterID()
	if member == nil || r.Record == nil {
		return false
	}
	isUnmoved := hasUnmovedNode(responses, instanceID, r.Record.Configuration.Settings.Origin)
	// In a fork or a drill, the address of a member that is down may be from the original instance.
	isOwnAddress := instanceID == state.ClusterID && !state.mayBeDrill(r.Record, isUnmoved) ||
		member.ForkID == instanceID || slices.Contains(s.listFounderAddresses(), r.calledAddress)
	return isOwnAddress && state.isSecondCluster(r, isUnmoved)
}

// stopSecondCluster takes the responses to a discovery round. After a failure, the next round repeats it.
func (s *Service) stopSecondCluster(ctx context.Context, responses []*discoverResponse) {
	if s.leader.Load() == nil {
		return
	}
	callEach(ctx, responses, recoveryTimeout, func(ctx context.Context, r *discoverResponse) (*transport.Empty, error) {
		state, instanceID := s.GetState(), s.config.Transport.GetClusterID()
		if !s.shouldStopNode(state, r, responses) {
			return &transport.Empty{}, nil
		}
		second := r.Record.Configuration
		s.config.Logger.Error("a member runs in a second cluster, and is being stopped", "member", r.Self.Process.Node)
		if start := state.findUnmarkedStart(r); start != 0 {
			if err := s.AddLoss(ctx, model.TimeRange{From: start, To: s.GetTime() + 1}); err != nil {
				return nil, err
			}
		}
		request := &firstCluster{instanceID, s.record.Load(), second.ClusterID}
		targets := append(state.listDuplicates(r.Record), &r.Self)
		callEach(ctx, targets, recoveryTimeout, func(ctx context.Context, target *Member) (*transport.Empty, error) {
			return stopSecondClusterMethod.Call(ctx, s.config.Transport, target.GetPeer(), request)
		})
		return &transport.Empty{}, nil
	})
}

// waitForSecondClusterExit returns once none of nodes runs in a second cluster. It precedes their removal, because the
// leader, which the cluster may have lacked until now, stops only members.
func (s *Service) waitForSecondClusterExit(ctx context.Context, nodes []model.NodeID) error {
	for deadline := time.Now().Add(secondClusterExitTimeout); ; {
		node := s.findSecondClusterNode(ctx, nodes)
		if node == "" {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: node %q is running in a second cluster: stop it first", ErrRejected, node)
		}
		if err := host.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}

// findSecondClusterNode returns one of nodes for which shouldStopNode is true once they are marked down, or "".
func (s *Service) findSecondClusterNode(ctx context.Context, nodes []model.NodeID) model.NodeID {
	state := s.GetState().clone()
	members := state.lookUpMembers(nodes)
	running := callEach(ctx, members, peerCallTimeout, s.identifyMember)
	if len(running) == 0 {
		return ""
	}
	for _, member := range members {
		state.editMember(member.Process.Node).IsDown = true
	}
	responses := s.runDiscoveryRound(ctx, false)
	for _, response := range running {
		if s.shouldStopNode(state, response, responses) {
			return response.Self.Process.Node
		}
	}
	return ""
}

func (s *Service) identifyMember(ctx context.Context, member *Member) (*discoverResponse, error) {
	response, err := identifyMethod.Call(ctx, s.config.Transport, member.GetPeer(), &discoverRequest{})
	if err == nil {
		response.calledAddress = member.Address
	}
	return response, err
}
