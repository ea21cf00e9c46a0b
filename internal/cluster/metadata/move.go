package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A directory at a new address may be a copy whose original, the predecessor, is only paused or cut off. Before it
// takes part in the predecessor's incarnation, the node therefore makes only discovery calls until
//   - the leader has marked the predecessor down, or,
//   - without a leader, the silent predecessors cannot form a quorum, or the operator has confirmed the move.

// moveStatus is the part of the discovery messages that describes the sender's phase.
type moveStatus struct {
	// HasMoved is true until the sender has joined at its new address, and IsWaiting in phaseMoving.
	HasMoved, IsWaiting bool `cbor:",omitempty"`
}

func (s *Service) getMoveStatus() moveStatus {
	current := s.getPhase()
	return moveStatus{
		HasMoved:  (current == phaseMoving || current == phaseAdmitted) && s.hasMoved(),
		IsWaiting: current == phaseMoving,
	}
}

// moveEvidence is the result of one round of calls of a node in phaseMoving.
type moveEvidence struct {
	// responses are from the nodes of this incarnation, and peers from those other than this process.
	responses, peers []*discoverResponse
	record           *clusterRecord
	// silentVoters lists the metadata voters at whose registered address nothing answers or refuses the connection.
	silentVoters []model.NodeID
}

func (e *moveEvidence) isMajority(voters []model.NodeID) bool {
	return 2*len(voters) > len(e.record.MetadataGroup.Voters)
}

// waitForMove runs phaseMoving.
func (s *Service) waitForMove(ctx context.Context) error {
	loggedAt := time.Now()
	for delay := state.RetryDelay; ; delay = min(2*delay, rediscoveryInterval) {
		responses := s.runDiscoveryRound(ctx)
		if err := s.checkSeedIncarnation(responses); err != nil {
			return err
		}
		evidence := s.collectMoveEvidence(ctx, responses)
		if _, err := s.checkNotRunningAt(ctx, s.startLocation.Address); err != nil {
			return err
		}
		obstacle := s.findMoveObstacle(ctx, evidence)
		if obstacle == "" {
			s.enterPhase(phaseAdmitted)
			return nil
		}
		if time.Since(loggedAt) > waitingLogInterval {
			loggedAt = time.Now()
			s.config.Logger.Warn("this node has moved, and cannot join yet",
				"previous_address", s.startLocation.Address, "reason", obstacle)
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (s *Service) collectMoveEvidence(ctx context.Context, responses []*discoverResponse) *moveEvidence {
	evidence := &moveEvidence{responses: selectIncarnation(responses, s.getIncarnationID())}
	evidence.peers = slices.DeleteFunc(slices.Clone(evidence.responses), func(r *discoverResponse) bool {
		return r.Self.Process == s.config.Self.Process
	})
	evidence.record = findNewestRecord(append(slices.Clip(evidence.peers), &discoverResponse{Record: s.record.Load()}))
	voters := evidence.record.buildState().LookUpMembers(evidence.record.MetadataGroup.Voters)
	isSilent := transport.CallEach(ctx, voters, state.PeerCallTimeout,
		func(ctx context.Context, voter *state.Member) (*bool, error) {
			_, isSilent := s.identifyAddress(ctx, voter.Address)
			return &isSilent, nil
		})
	for index, voter := range voters {
		if *isSilent[index] {
			evidence.silentVoters = append(evidence.silentVoters, voter.Process.Node)
		}
	}
	return evidence
}

// findMoveObstacle returns the reason for which this node may not join yet, or "".
func (s *Service) findMoveObstacle(ctx context.Context, evidence *moveEvidence) string {
	self := s.config.Self.Process.Node
	if index := slices.IndexFunc(evidence.peers, func(r *discoverResponse) bool { return r.HasLeader }); index >= 0 {
		registered, err := s.fetchRegistration(ctx, &evidence.peers[index].Self)
		if err != nil {
			return err.Error()
		}
		if registered.IsLive() && registered.Address != s.config.Self.Address {
			return fmt.Sprintf("the leader has not marked the process at %s as down", registered.Address)
		}
		return ""
	}
	settled := slices.DeleteFunc(slices.Clone(evidence.peers), func(r *discoverResponse) bool { return r.HasMoved })
	if len(settled) == 0 {
		hasContact := len(s.listFounderResponses(evidence.responses)) == len(s.listFounderAddresses()) ||
			slices.ContainsFunc(evidence.peers, func(r *discoverResponse) bool {
				return !r.IsWaiting || slices.Contains(s.startLocation.Peers, r.calledAddress)
			})
		if hasContact && !evidence.isMajority(evidence.silentVoters) {
			return ""
		}
		if missing := s.listMissingVoters(evidence); evidence.isMajority(missing) {
			return fmt.Sprintf("nodes %v, a majority of the metadata group, do not answer: start them, or, "+
				"if they are lost, stop all nodes and run `flowdedup restore` on each", missing)
		}
		return "no node answers that has kept its address: start one, or, if all have moved, stop them and run " +
			"`flowdedup restore` on each"
	}
	announced := s.listAnnouncements()
	movedVoters := slices.DeleteFunc(slices.Clone(evidence.silentVoters), func(node model.NodeID) bool {
		return node != self && announced[node].Address == ""
	})
	isConfirmed := slices.ContainsFunc(settled, func(r *discoverResponse) bool {
		return slices.ContainsFunc(r.Seeds, func(seed string) bool { return s.isOwnAddress(seed, evidence.responses) })
	})
	if slices.Contains(movedVoters, self) && evidence.isMajority(movedVoters) && !isConfirmed {
		return fmt.Sprintf("nodes %v, a majority of the metadata group, may still run at their previous addresses: "+
			"make sure that they do not, and restart node %q with this node among its seeds",
			movedVoters, settled[0].Self.Process.Node)
	}
	return ""
}

func (s *Service) isOwnAddress(address string, responses []*discoverResponse) bool {
	return address == s.config.Self.Address || slices.ContainsFunc(responses, func(r *discoverResponse) bool {
		return r.calledAddress == address && r.Self.Process == s.config.Self.Process
	})
}

// listMissingVoters returns the silent voters that are not known to run at another address.
func (s *Service) listMissingVoters(evidence *moveEvidence) []model.NodeID {
	announced := s.listAnnouncements()
	return slices.DeleteFunc(slices.Clone(evidence.silentVoters), func(node model.NodeID) bool {
		return node == s.config.Self.Process.Node || announced[node].Address != "" ||
			slices.ContainsFunc(evidence.responses, func(r *discoverResponse) bool { return r.Self.Process.Node == node })
	})
}

// fetchSnapshot returns the state of member, which may belong to another incarnation of this node's cluster.
func (s *Service) fetchSnapshot(ctx context.Context, member *state.Member) (*state.State, error) {
	method := snapshotMethod
	method.IsAnonymous = true
	response, err := method.CallWithTimeout(ctx, recoveryTimeout, s.config.Transport, member.GetPeer(), &transport.Empty{})
	if err != nil {
		return nil, err
	}
	state, err := state.ApplyDeltas(&state.State{}, response.Snapshot)
	if record := s.record.Load(); err == nil && record != nil && state.ClusterID != record.Configuration.ClusterID {
		return nil, fmt.Errorf("node %q has no state of this cluster", member.Process.Node)
	}
	return state, err
}

// fetchRegistration returns this node's entry in the state of member, or nil.
func (s *Service) fetchRegistration(ctx context.Context, member *state.Member) (*state.Member, error) {
	state, err := s.fetchSnapshot(ctx, member)
	if err != nil {
		return nil, err
	}
	return state.Members[s.config.Self.Process.Node], nil
}

// identifyAddress returns the response of the node at address, or nil. IsSilent is false if it shows what runs there.
func (s *Service) identifyAddress(ctx context.Context, address string) (response *discoverResponse, isSilent bool) {
	peer := transport.Peer{Address: address}
	response, err := identifyMethod.CallWithTimeout(ctx, state.PeerCallTimeout, s.config.Transport, peer,
		&discoverRequest{})
	return response, err != nil && !errors.Is(err, syscall.ECONNREFUSED)
}

// checkNotRunningAt returns an error if another process at address uses the original of this data directory.
func (s *Service) checkNotRunningAt(ctx context.Context, address string) (isSilent bool, err error) {
	if address == "" || address == s.config.Self.Address {
		return false, nil
	}
	response, isSilent := s.identifyAddress(ctx, address)
	if response != nil && s.isFromOriginal(response) {
		return false, newCopyError(response)
	}
	return isSilent, nil
}

func (s *Service) isFromOriginal(response *discoverResponse) bool {
	return response.Self.GetReplica() == s.config.Self.GetReplica() && response.Self.Process != s.config.Self.Process &&
		response.Record != nil && response.getIncarnationID() == s.getIncarnationID()
}

func newCopyError(original *discoverResponse) error {
	return fmt.Errorf("the data directory is a copy of the one that node %q is using at %s: stop that node first, "+
		"or run `flowdedup restore` on the copies to start a separate cluster",
		original.Self.Process.Node, original.Self.Address)
}

// checkPredecessor returns an error if previous, the process of this node in state, runs on the original of this
// directory. isFenced is false while that is possible and the leader has not marked it down.
func (s *Service) checkPredecessor(
	ctx context.Context, state *state.State, previous *state.Member,
) (isFenced bool, err error) {
	if previous.GetReplica() != s.config.Self.GetReplica() || getIncarnationID(state, previous) != s.getIncarnationID() {
		return true, nil
	}
	isSilent, err := s.checkNotRunningAt(ctx, previous.Address)
	return !isSilent || previous.IsDown, err
}

func (s *Service) identifyMember(ctx context.Context, member *state.Member) (*discoverResponse, error) {
	return identifyMethod.Call(ctx, s.config.Transport, member.GetPeer(), &discoverRequest{})
}
