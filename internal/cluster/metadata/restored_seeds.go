package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Restored nodes would follow the newer record of a node that has no backup. A restarted node therefore withholds its
// record until its peers show that the cluster's history includes its directory.

// checkCancellationTimeout covers three rounds of checkRestoredSeeds: this node's, the voters' and the other members'.
const checkCancellationTimeout = 10 * time.Second

// restoreCheck is the state of checkRestoredSeeds that other goroutines use.
type restoreCheck struct {
	// callerAddress is that of the last node from which the record was withheld.
	callerAddress atomic.Pointer[string]
	// isCancelled is set by DeclareLost, with which the operator chooses this node's history.
	isCancelled atomic.Bool
	// laterNode is the last caller that has withheld a newer record from nodes that predate it.
	laterNode atomic.Pointer[laterNode]
}

type laterNode struct {
	node     model.NodeID
	calledAt time.Time
}

// storedRegistration is the entry for discoverRequest.Subject in the responder's last known state.
type storedRegistration struct {
	Version uint64
	Member  *Member
}

// checkRestoredSeeds returns errUnlistedDirectory if the seeds run a history from before this node joined, and no known
// node runs this node's. It must precede discovery, in which the newer record would make the restored nodes exit.
func (s *Service) checkRestoredSeeds(ctx context.Context) error {
	var earlierNodes []model.NodeID
	for delay, loggedAt := retryDelay/4, time.Now(); ; delay = min(delay*5/4, rediscoveryInterval) {
		responses := s.identifyPeers(ctx, len(earlierNodes) > 0)
		if err := s.checkRestoredLeader(ctx, responses); err != nil {
			return err
		}
		earlierNodes = s.listEarlierNodes(responses)
		if s.restoreCheck.isCancelled.Load() || s.mayRevealRecord(responses, earlierNodes) {
			return nil
		}
		if len(earlierNodes) > 0 && time.Since(loggedAt) > waitingLogInterval {
			loggedAt = time.Now()
			s.config.Logger.Warn("some nodes have directories from before this node joined: to restore the cluster, start all "+
				"nodes of the backup; to continue from this node's data, empty those directories", "nodes", earlierNodes)
		}
		// In a large cluster, all other nodes may be waiting for the same voters.
		jitter := rand.N(1 + time.Duration(s.record.Load().Configuration.ExpectedNodeCount)*retryJitterPerNode)
		if err := host.Sleep(ctx, delay+jitter); err != nil {
			return err
		}
	}
}

// identifyPeers is a discovery round that does not reveal the record.
func (s *Service) identifyPeers(ctx context.Context, hasEarlierNodes bool) []*discoverResponse {
	request := &discoverRequest{Subject: s.config.Self.Process.Node}
	if hasEarlierNodes {
		request.WithheldVersion = s.record.Load().Version
	}
	return s.sendIdentifyRequest(ctx, request)
}

func (s *Service) sendIdentifyRequest(ctx context.Context, request *discoverRequest) []*discoverResponse {
	return callEach(ctx, s.listDiscoveryAddresses(s.record.Load(), s.restoreCheck.callerAddress.Load()), peerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			response, err := identifyMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, request)
			if err == nil {
				response.calledAddress = address
			}
			return response, err
		})
}

// answerRestoreCheck completes the response to a request of identifyPeers.
func (s *Service) answerRestoreCheck(request *discoverRequest, response *discoverResponse) {
	response.IsWithholding, response.IsCheckCancelled = s.isRecordWithheld.Load(), s.restoreCheck.isCancelled.Load()
	if state := s.getStoredState(); state.Version != 0 {
		response.Registration = &storedRegistration{Version: state.Version, Member: state.Members[request.Subject]}
	}
	if request.WithheldVersion > s.getRecord().Version {
		s.restoreCheck.laterNode.Store(&laterNode{request.Subject, time.Now()})
	}
}

// listEarlierNodes returns the responders that would follow this node's record, and would restart without this node.
func (s *Service) listEarlierNodes(responses []*discoverResponse) (nodes []model.NodeID) {
	self := s.config.Self.Process.Node
	for _, response := range s.selectOwnCluster(responses) {
		stored := response.Registration
		if stored == nil || stored.Member.isActive() || response.Record.Version >= s.record.Load().Version ||
			slices.Contains(response.Record.MetadataGroup.listNodes(), self) {
			continue
		}
		state := &State{Version: stored.Version, Members: map[model.NodeID]*Member{self: stored.Member}}
		if s.startLocation.isAheadOf(state, self) {
			nodes = append(nodes, response.Self.Process.Node)
		}
	}
	return nodes
}

// mayRevealRecord reports whether a majority of the metadata group, or a node that has passed this check, shares this
// node's history.
func (s *Service) mayRevealRecord(responses []*discoverResponse, earlierNodes []model.NodeID) bool {
	record, voters := s.record.Load(), map[model.NodeID]bool{}
	if self := s.config.Self.Process.Node; slices.Contains(record.MetadataGroup.Voters, self) {
		voters[self] = true
	}
	for _, response := range responses {
		node := response.Self.Process.Node
		switch {
		case response.Record == nil && len(earlierNodes) > 0:
			continue
		case response.Record == nil:
			if response.calledAddress == s.config.Seeds[0] {
				return true // It may create a second cluster unless it is called.
			}
		case response.Record.Configuration.ClusterID != record.Configuration.ClusterID, slices.Contains(earlierNodes, node):
			continue
		case !response.IsWithholding && (response.Registration != nil || response.Record.Version >= record.Version):
			return true
		case response.IsCheckCancelled && len(earlierNodes) == 0:
			return true
		}
		if slices.Contains(record.MetadataGroup.Voters, node) {
			voters[node] = true
		}
	}
	// A node that has moved finds its peers only in resolveMove.
	return 2*len(voters) > len(record.MetadataGroup.Voters) || s.hasMoved() && len(earlierNodes) == 0
}

// cancelRestoreChecks ends checkRestoredSeeds for a declaration of lost, and waits until the peers have followed.
func (s *Service) cancelRestoreChecks(ctx context.Context, lost []model.NodeID) error {
	if s.isRecordWithheld.Load() {
		if err := s.checkDeclaration(ctx, s.fetchStoredMembers(ctx, lost), lost); err != nil {
			return err
		}
	}
	s.restoreCheck.isCancelled.Store(true)
	isWithholding := func(response *discoverResponse) bool {
		return response.IsWithholding && response.getInstanceID() == s.config.Transport.GetClusterID()
	}
	// After the timeout, the recovery reports the peers that it needs.
	for start := time.Now(); time.Since(start) < checkCancellationTimeout; {
		if !s.isRecordWithheld.Load() && !slices.ContainsFunc(s.identifyPeers(ctx, false), isWithholding) {
			break
		}
		s.runDiscoveryRound(ctx) // It sets restoreCheck.callerAddress on the peers.
		if err := host.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return s.checkNoLaterNode()
}

// fetchStoredMembers returns getStoredState. If that is built from the record, it adds the entries for nodes that the
// peers have stored, and takes the version of a peer, so that checkNodesLost rejects a node that nobody lists.
func (s *Service) fetchStoredMembers(ctx context.Context, nodes []model.NodeID) *State {
	state := s.getStoredState().clone()
	unknown := slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool {
		return state.Version != 0 || state.Members[node] != nil
	})
	identifyNode := func(ctx context.Context, node model.NodeID) (*[]*discoverResponse, error) {
		return new(s.selectOwnCluster(s.sendIdentifyRequest(ctx, &discoverRequest{Subject: node}))), nil
	}
	for _, responses := range callEach(ctx, unknown, recoveryTimeout, identifyNode) {
		for _, response := range *responses {
			stored := response.Registration
			if stored == nil || response.getInstanceID() != s.config.Transport.GetClusterID() {
				continue
			}
			state.Version, state.Removed = stored.Version, slices.Concat(state.Removed, response.Record.Configuration.Removed)
			if stored.Member != nil {
				state.Members[stored.Member.Process.Node] = stored.Member
			}
		}
	}
	return state
}

// checkNoLaterNode returns an error if a forced recovery from this node would discard the history of a waiting node.
func (s *Service) checkNoLaterNode() error {
	later := s.restoreCheck.laterNode.Load()
	if later == nil || time.Since(later.calledAt) > waitingLogInterval || s.hasLeaderContact() {
		return nil
	}
	return fmt.Errorf("%w: node %q has newer metadata than this node: stop it if the cluster is being restored, "+
		"and otherwise send this command to it", ErrRejected, later.node)
}

// checkRestoredLeader returns errUnlistedDirectory if responses lead to an earlier state that advances.
func (s *Service) checkRestoredLeader(ctx context.Context, responses []*discoverResponse) error {
	first := s.fetchEarlierState(ctx, responses)
	if first == nil {
		return nil
	}
	if err := host.Sleep(ctx, downTimeout+first.getHeartbeatExtension()); err != nil {
		return err
	}
	// The state of a deposed leader does not advance.
	if second := s.fetchEarlierState(ctx, s.identifyPeers(ctx, false)); second != nil && second.Version > first.Version {
		return errUnlistedDirectory
	}
	return nil
}

// fetchEarlierState returns nil unless every responding node that has a leader is behind this node's record. It then
// returns the state of one of them, if that lacks the registration of this directory.
func (s *Service) fetchEarlierState(ctx context.Context, responses []*discoverResponse) *State {
	record := s.record.Load()
	responses = slices.DeleteFunc(slices.Clone(responses), func(response *discoverResponse) bool {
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
