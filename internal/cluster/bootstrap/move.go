package bootstrap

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

// MoveStatus is the part of the discovery messages that describes the sender's phase.
type MoveStatus struct {
	// HasMoved is true until the sender has joined at its new address, and IsWaiting in PhaseMoving.
	HasMoved, IsWaiting bool `cbor:",omitempty"`
}

// GetMoveStatus describes the current phase for other nodes.
func (n *Node) GetMoveStatus() MoveStatus {
	current := n.GetPhase()
	return MoveStatus{
		HasMoved:  (current == PhaseMoving || current == phaseAdmitted) && n.hasMoved(),
		IsWaiting: current == PhaseMoving,
	}
}

// moveEvidence is the result of one round of calls of a node in PhaseMoving.
type moveEvidence struct {
	// responses are from the nodes of this incarnation, and peers from those other than this process.
	responses, peers []*discoverResponse
	record           *Record
	// silentVoters lists the metadata voters at whose registered address nothing answers or refuses the connection.
	silentVoters []model.NodeID
}

func (e *moveEvidence) isMajority(voters []model.NodeID) bool {
	return 2*len(voters) > len(e.record.MetadataGroup.Voters)
}

// waitForMove runs PhaseMoving.
func (n *Node) waitForMove(ctx context.Context) error {
	loggedAt := time.Now()
	for delay := state.RetryDelay; ; delay = min(2*delay, RediscoveryInterval) {
		responses := n.runDiscoveryRound(ctx)
		if err := n.checkSeedIncarnation(responses); err != nil {
			return err
		}
		evidence := n.collectMoveEvidence(ctx, responses)
		if _, err := n.checkNotRunningAt(ctx, n.startLocation.Address); err != nil {
			return err
		}
		obstacle := n.findMoveObstacle(ctx, evidence)
		if obstacle == "" {
			n.enterPhase(phaseAdmitted)
			return nil
		}
		if time.Since(loggedAt) > waitingLogInterval {
			loggedAt = time.Now()
			n.config.Logger.Warn("this node has moved, and cannot join yet",
				"previous_address", n.startLocation.Address, "reason", obstacle)
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (n *Node) collectMoveEvidence(ctx context.Context, responses []*discoverResponse) *moveEvidence {
	evidence := &moveEvidence{responses: selectIncarnation(responses, n.GetIncarnationID())}
	evidence.peers = slices.DeleteFunc(slices.Clone(evidence.responses), func(r *discoverResponse) bool {
		return r.Self.Process == n.config.Self.Process
	})
	evidence.record = findNewestRecord(append(slices.Clip(evidence.peers), &discoverResponse{Record: n.record.Load()}))
	voters := evidence.record.BuildState().LookUpMembers(evidence.record.MetadataGroup.Voters)
	isSilent := transport.CallEach(ctx, voters, state.PeerCallTimeout,
		func(ctx context.Context, voter *state.Member) (*bool, error) {
			_, isSilent := n.identifyAddress(ctx, voter.Address)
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
func (n *Node) findMoveObstacle(ctx context.Context, evidence *moveEvidence) string {
	self := n.config.Self.Process.Node
	if index := slices.IndexFunc(evidence.peers, func(r *discoverResponse) bool { return r.HasLeader }); index >= 0 {
		registered, err := n.fetchRegistration(ctx, &evidence.peers[index].Self)
		if err != nil {
			return err.Error()
		}
		if registered.IsLive() && registered.Address != n.config.Self.Address {
			return fmt.Sprintf("the leader has not marked the process at %s as down", registered.Address)
		}
		return ""
	}
	settled := slices.DeleteFunc(slices.Clone(evidence.peers), func(r *discoverResponse) bool { return r.HasMoved })
	if len(settled) == 0 {
		hasContact := len(n.config.listFounderResponses(evidence.responses)) == len(n.config.listFounderAddresses()) ||
			slices.ContainsFunc(evidence.peers, func(r *discoverResponse) bool {
				return !r.IsWaiting || slices.Contains(n.startLocation.Peers, r.calledAddress)
			})
		if hasContact && !evidence.isMajority(evidence.silentVoters) {
			return ""
		}
		if missing := n.listMissingVoters(evidence); evidence.isMajority(missing) {
			return fmt.Sprintf("nodes %v, a majority of the metadata group, do not answer: start them, or, "+
				"if they are lost, stop all nodes and run `flowdedup restore` on each", missing)
		}
		return "no node answers that has kept its address: start one, or, if all have moved, stop them and run " +
			"`flowdedup restore` on each"
	}
	announced := n.ListAnnouncements()
	movedVoters := slices.DeleteFunc(slices.Clone(evidence.silentVoters), func(node model.NodeID) bool {
		return node != self && announced[node].Address == ""
	})
	isConfirmed := slices.ContainsFunc(settled, func(r *discoverResponse) bool {
		return slices.ContainsFunc(r.Seeds, func(seed string) bool { return n.config.isOwnAddress(seed, evidence.responses) })
	})
	if slices.Contains(movedVoters, self) && evidence.isMajority(movedVoters) && !isConfirmed {
		return fmt.Sprintf("nodes %v, a majority of the metadata group, may still run at their previous addresses: "+
			"make sure that they do not, and restart node %q with this node among its seeds",
			movedVoters, settled[0].Self.Process.Node)
	}
	return ""
}

func (c *Config) isOwnAddress(address string, responses []*discoverResponse) bool {
	return address == c.Self.Address || slices.ContainsFunc(responses, func(r *discoverResponse) bool {
		return r.calledAddress == address && r.Self.Process == c.Self.Process
	})
}

// listMissingVoters returns the silent voters that are not known to run at another address.
func (n *Node) listMissingVoters(evidence *moveEvidence) []model.NodeID {
	announced := n.ListAnnouncements()
	return slices.DeleteFunc(slices.Clone(evidence.silentVoters), func(node model.NodeID) bool {
		return node == n.config.Self.Process.Node || announced[node].Address != "" ||
			slices.ContainsFunc(evidence.responses, func(r *discoverResponse) bool { return r.Self.Process.Node == node })
	})
}

// fetchSnapshot returns the state of member, which may belong to another incarnation of this node's cluster.
func (n *Node) fetchSnapshot(ctx context.Context, member *state.Member) (*state.State, error) {
	method := SnapshotMethod
	method.IsAnonymous = true
	response, err := method.CallWithTimeout(ctx, SnapshotTimeout, n.config.Transport, member.GetPeer(), &transport.Empty{})
	if err != nil {
		return nil, err
	}
	state, err := state.ApplyDeltas(&state.State{}, response.Snapshot)
	if record := n.record.Load(); err == nil && record != nil && state.ClusterID != record.Configuration.ClusterID {
		return nil, fmt.Errorf("node %q has no state of this cluster", member.Process.Node)
	}
	return state, err
}

// fetchRegistration returns this node's entry in the state of member, or nil.
func (n *Node) fetchRegistration(ctx context.Context, member *state.Member) (*state.Member, error) {
	state, err := n.fetchSnapshot(ctx, member)
	if err != nil {
		return nil, err
	}
	return state.Members[n.config.Self.Process.Node], nil
}

// identifyAddress returns the response of the node at address, or nil. IsSilent is false if it shows what runs there.
func (n *Node) identifyAddress(ctx context.Context, address string) (response *discoverResponse, isSilent bool) {
	peer := transport.Peer{Address: address}
	response, err := identifyMethod.CallWithTimeout(ctx, state.PeerCallTimeout, n.config.Transport, peer,
		&discoverRequest{})
	return response, err != nil && !errors.Is(err, syscall.ECONNREFUSED)
}

// checkNotRunningAt returns an error if another process at address uses the original of this data directory.
func (n *Node) checkNotRunningAt(ctx context.Context, address string) (isSilent bool, err error) {
	if address == "" || address == n.config.Self.Address {
		return false, nil
	}
	response, isSilent := n.identifyAddress(ctx, address)
	if response != nil && n.isFromOriginal(response) {
		return false, newCopyError(response)
	}
	return isSilent, nil
}

func (n *Node) isFromOriginal(response *discoverResponse) bool {
	return response.Self.GetReplica() == n.config.Self.GetReplica() && response.Self.Process != n.config.Self.Process &&
		response.Record != nil && response.getIncarnationID() == n.GetIncarnationID()
}

func newCopyError(original *discoverResponse) error {
	return fmt.Errorf("the data directory is a copy of the one that node %q is using at %s: stop that node first, "+
		"or run `flowdedup restore` on the copies to start a separate cluster",
		original.Self.Process.Node, original.Self.Address)
}

// checkPredecessor returns an error if previous, the process of this node in state, runs on the original of this
// directory. isFenced is false while that is possible and the leader has not marked it down.
func (n *Node) checkPredecessor(
	ctx context.Context, state *state.State, previous *state.Member,
) (isFenced bool, err error) {
	if previous.GetReplica() != n.config.Self.GetReplica() || getIncarnationID(state, previous) != n.GetIncarnationID() {
		return true, nil
	}
	isSilent, err := n.checkNotRunningAt(ctx, previous.Address)
	return !isSilent || previous.IsDown, err
}

func (n *Node) identifyMember(ctx context.Context, member *state.Member) (*discoverResponse, error) {
	return identifyMethod.Call(ctx, n.config.Transport, member.GetPeer(), &discoverRequest{})
}
