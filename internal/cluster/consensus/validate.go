package consensus

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

const (
	// unknownVote is the vote of a replica that may have voted in its term. No candidate has this ID.
	unknownVote = math.MaxUint64
	// reprobeTicks is the interval between the probes of a validated replica that misses a member.
	reprobeTicks = 10
	// A replica that awaits validation or entries probes at every tick, and one tick less often after each
	// probeBackoffRounds rounds, down to every maxValidationRetryTicks.
	probeBackoffRounds      = 10
	maxValidationRetryTicks = 4
)

// validation is the state of a replica's comparison with the other members.
//
// Every vote and acknowledgement of an earlier process went to a member, whose term and log
// therefore bound them from above. The replica adopts those bounds in place of what its disk may
// have lost. journal/raft-rejoining.md has the argument.
type validation struct {
	// isExempt is true for the replica that a forced reconfiguration creates.
	isExempt bool
	// voteFloor is the last position of the most advanced voter, voteFloorNode. The replica neither votes
	// nor campaigns while its log ends before it.
	voteFloor     raftstore.Position
	voteFloorNode model.NodeID
	// obstacle completes the status text with the reason for which the last round failed.
	obstacle   string
	isProbing  bool
	idleTicks  int
	roundCount int
}

func (r *replica) hasReachedVoteFloor() bool {
	return r.log.getLastPosition().Compare(r.validation.voteFloor) >= 0
}

func (r *replica) startValidation() {
	// StateMachine.Load may have declared a placement.
	r.group.adoptPlacement()
	if r.validation.isExempt {
		r.startRaft()
	} else {
		r.startProbes()
	}
}

// tickValidation repeats the probes until the replica is validated. Afterwards it probes while the
// leader or a follower is silent or its node is not desired, because this replica may have been removed.
func (r *replica) tickValidation() {
	state := &r.validation
	isConnected := r.leaderID != 0 && (r.leadership == nil || !r.leadership.hasInactiveMember())
	if r.log == nil || state.isProbing || isConnected && r.group.isDesired(r.service.config.Process.Node) {
		state.idleTicks = 0
		return
	}
	interval := reprobeTicks
	if r.node == nil || !r.hasReachedVoteFloor() {
		interval = min(1+state.roundCount/probeBackoffRounds, maxValidationRetryTicks)
	}
	state.idleTicks++
	if state.idleTicks >= interval {
		r.startProbes()
	}
}

func (r *replica) startProbes() {
	s := r.service
	request := s.newProbeRequest(r.group.id)
	if r.node == nil {
		request.ReplicaID, request.Last = r.id, r.log.getLastPosition()
	}
	addresses := map[model.NodeID]string{}
	for _, m := range r.group.record.Proposed.Members {
		addresses[m.Node] = m.Address
	}
	for _, m := range r.group.record.Membership.Members {
		addresses[m.Node] = r.getPeer(m.ID).address
	}
	for _, desired := range r.group.placement.Desired {
		addresses[desired.Node] = s.getPeer(desired.Node).address
	}
	for id, node := range r.senders {
		if !r.group.record.Membership.HasRemoved(id) {
			addresses[node] = s.getPeer(node).address
		}
	}
	delete(addresses, s.config.Process.Node)
	r.validation.isProbing, r.validation.idleTicks = true, 0
	r.validation.roundCount++
	s.workers.Go(func() {
		isLocal := func(node model.NodeID) bool { return node == s.config.Process.Node }
		results := s.probeGroup(s.lifetime, request, slices.Sorted(maps.Values(addresses)), isLocal)
		r.postEvent(func() { r.finishProbes(results) })
	})
}

func (r *replica) finishProbes(remote probeResults) {
	record, state := &r.group.record, &r.validation
	state.isProbing = false
	local := &probeResponse{Node: r.service.config.Process.Node, Record: *record, Last: r.log.getLastPosition()}
	local.Quarantined, local.HasQuarantine = r.group.quarantined, r.service.store.HasQuarantine()
	local.StoreID = r.service.config.Process.StoreID
	results := append(probeResults{local}, remote...)
	// Only a node that holds a log proves that this replica is not the last copy.
	if slices.ContainsFunc(remote, func(response *probeResponse) bool {
		known := response.Record.Membership
		return response.Last.Index > 0 && known.HasMember(response.Record.ID) && known.HasRemoved(r.id)
	}) {
		r.logger.Info("deleting removed Raft replica")
		next := raftstore.Record{ID: r.id, IsRemoved: true, Membership: results.getMembership()}
		// As in resolveRecipient, a successor on this node starts empty. Unlike a tombstone, it keeps the attached rows.
		if successor := next.Membership.GetMemberOnNode(local.Node); successor.ID > r.id && r.group.id != MetadataGroup {
			next = raftstore.Record{ID: successor.ID}
		}
		r.group.resetReplica(next)
		return
	}
	voters := results.listVoters()
	source := voters.findMostAdvanced()
	state.obstacle = r.findObstacle(results)
	if state.obstacle == "" {
		r.adoptBounds(source, results.getHighestTerm())
	}
	if r.node != nil && slices.Contains(voters, local) && !results.mayLackCommittedEntries() {
		r.requestLogCopy(source)
	}
}

// adoptBounds takes the vote floor from mostAdvanced, and starts Raft after the first complete round.
func (r *replica) adoptBounds(mostAdvanced *probeResponse, term uint64) {
	record, state := &r.group.record, &r.validation
	// A later round lowers the floor if the voter that defined it has lost its log.
	if r.node == nil || mostAdvanced.Last.Compare(state.voteFloor) < 0 {
		state.voteFloor, state.voteFloorNode = mostAdvanced.Last, mostAdvanced.Node
	}
	if r.node == nil {
		if term > record.Term || record.Vote == 0 {
			record.Term, record.Vote = term, unknownVote
		}
		r.startRaft()
	}
}

// isInFoundingProcess reports whether r is a founder that no earlier process can have run.
func (r *replica) isInFoundingProcess() bool {
	g := r.group
	return !g.mayHaveHistory && r.id <= uint64(len(g.placement.Founders)) &&
		slices.Contains(g.placement.FoundingProcesses, r.service.config.Process)
}

// findObstacle returns the reason for which results, whose first is local, do not validate the replica, or "".
func (r *replica) findObstacle(results probeResults) string {
	if slices.ContainsFunc(results, func(response *probeResponse) bool { return response.IsProberRolledBack }) {
		return ", which has lost entries and is being replaced"
	}
	if !slices.ContainsFunc(results.listMembers(), func(m raftstore.Member) bool { return m.ID == r.id }) {
		return ", which is not in the newest known membership"
	}
	if results.isProberLearner() || r.isInFoundingProcess() {
		return ""
	}
	// Every known member may have an old disk, and the group may have moved to the desired nodes since.
	if missing := results.listMissingNodes(r.group.placement.Desired); len(missing) > 0 {
		return fmt.Sprintf(" by nodes %v", missing)
	}
	if results.mayLackCommittedEntries() {
		return ", because emptied or damaged disks may have held committed entries that no intact replica has"
	}
	// A change of the membership needs a majority, so one of a current majority would know of it. But until that majority
	// has had a leader, all of its disks may be old, and this replica could lead it without having seen a newer state.
	isConfirmed := results.hasCurrentQuorum() && slices.ContainsFunc(results, func(response *probeResponse) bool {
		return response.IsCurrent && !response.HasStoredPlacement
	})
	if listWitnesses := r.group.placement.ListPendingWitnesses; listWitnesses != nil && !isConfirmed {
		if pending := listWitnesses(); len(pending) > 0 {
			return fmt.Sprintf(" by nodes %v, which may know a newer placement", pending)
		}
	}
	return ""
}
