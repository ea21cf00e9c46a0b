package consensus

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

const probeTimeout = 2 * time.Second

var probeMethod = transport.Method[probeRequest, probeResponse]{Name: "consensus.v1.Probe"}

// probeRequest asks a node for the state of its replica, outside of Raft.
type probeRequest struct {
	Group       GroupID
	From        model.Process
	FromAddress string
	// ReplicaID and Last describe the prober's replica if it awaits validation. Otherwise they are zero.
	ReplicaID uint64
	Last      raftstore.Position
	// IsForcing is true if the prober may continue the group without a quorum of its members.
	IsForcing bool `cbor:",omitempty"`
}

type probeResponse struct {
	Node    model.NodeID
	Address string
	// StoreID is zero in the response of a release before format version 6.
	StoreID uint64 `cbor:",omitempty"`
	// Record is zero if the node has never had a replica.
	Record raftstore.Record
	// Last is zero if the node holds no log.
	Last raftstore.Position
	// AppliedIndex and AppliedTerm are zero in the response of a release before format version 5.
	AppliedIndex, AppliedTerm uint64 `cbor:",omitempty"`
	// IsCurrent is true for a validated replica that has reached its vote floor.
	IsCurrent bool
	// HasStoredPlacement is true if the node's placement has ListPendingWitnesses, and so is not from a leader.
	HasStoredPlacement bool `cbor:",omitempty"`
	// IsProberRolledBack is set by a leader to which the prober acknowledged entries that it no longer has.
	IsProberRolledBack bool
	// IsProberLearner is set by a leader, confirmed by a quorum, if the prober has never been a voter.
	IsProberLearner bool
	Quarantined     *raftstore.QuarantinedReplica `cbor:",omitempty"`
	// HasQuarantine is true if the node has a quarantined store, of any group. IsMergePending is Group.isMergePending.
	HasQuarantine, IsMergePending bool `cbor:",omitempty"`
}

func (s *Service) handleProbe(ctx context.Context, request *probeRequest) (*probeResponse, error) {
	return callEventLoop(ctx, s, func(reply func(*probeResponse, error)) {
		peer := s.getPeer(request.From.Node)
		peer.address = request.FromAddress
		if peer.runID != request.From.RunID {
			peer.runID, peer.incomingToken = request.From.RunID, rand.Uint64()
		}
		group, err := s.getLoadedGroup(request.Group)
		if err == nil && group.placement.excludesNode(request.From.Node) {
			err = fmt.Errorf("node %q is neither a live member nor placed in the group", request.From.Node)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		group.mayHaveHistory = group.mayHaveHistory || request.IsForcing
		response := &probeResponse{Node: s.config.Process.Node, Address: s.config.Address, Record: group.record}
		response.Quarantined, response.IsMergePending = group.quarantined, group.isMergePending
		response.StoreID, response.HasQuarantine = s.config.Process.StoreID, s.store.HasQuarantine()
		response.HasStoredPlacement = group.placement.ListPendingWitnesses != nil
		if r := group.replica; r != nil {
			response.Last, response.IsCurrent = r.log.getLastPosition(), r.node != nil && r.hasReachedVoteFloor()
			response.AppliedIndex = r.appliedIndex
			response.AppliedTerm, _ = r.log.Term(r.appliedIndex) // Zero if a snapshot has replaced the entry.
		}
		if leader := group.getLeadership(); leader != nil && group.record.Membership.HasMember(request.ReplicaID) {
			leader.checkProber(request, response, func() { reply(response, nil) })
		} else {
			reply(response, nil)
		}
	})
}

// getLoadedGroup returns a group whose record and log reflect every message received so far.
func (s *Service) getLoadedGroup(id GroupID) (*Group, error) {
	group := s.startedGroups[id]
	if group == nil || (group.replica != nil && group.replica.log == nil) {
		return nil, fmt.Errorf("group %d is not loaded yet", id)
	}
	if group.replica != nil {
		group.replica.processReady()
	}
	return group, nil
}

// checkProber adds the leader's knowledge of the prober to response, then calls reply.
func (l *leadership) checkProber(request *probeRequest, response *probeResponse, reply func()) {
	r, state := l.replica, l.getFollower(request.ReplicaID)
	matchIndex := r.node.Status().Progress[request.ReplicaID].Match
	matchTerm, _ := r.log.Term(matchIndex) // Zero if the entry is truncated.
	state.isRolledBack = state.isRolledBack || request.Last.Index < matchIndex || request.Last.Term < matchTerm
	response.IsProberRolledBack = state.isRolledBack
	record := &response.Record
	proposed := record.Proposed.GetMember(request.ReplicaID)
	if record.Membership.GetMember(request.ReplicaID).LearnerTerm != l.term || (proposed.ID != 0 && proposed.IsVoter()) {
		reply()
		return
	}
	l.queuedReads = append(l.queuedReads, func(err error) {
		response.IsProberLearner = err == nil
		reply()
	})
}

// probeResults holds the responses of one round of probes.
type probeResults []*probeResponse

// probeGroup probes addresses and the members that the responses name, except those that shouldSkip
// selects. It returns when every probe has ended, or once the prober is confirmed to be a learner.
func (s *Service) probeGroup(
	ctx context.Context, request *probeRequest, addresses []string, shouldSkip func(model.NodeID) bool,
) (results probeResults) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, isProbed := make(chan *probeResponse), map[string]bool{}
	for finishedCount := 0; ; finishedCount++ {
		for _, address := range addresses {
			if !isProbed[address] {
				isProbed[address] = true
				calls.Go(func() { s.sendProbe(ctx, address, request, responses) })
			}
		}
		addresses = nil
		if finishedCount == len(isProbed) || results.isProberLearner() {
			return results
		}
		select {
		case <-ctx.Done():
			return results
		case response := <-responses:
			if response != nil && !shouldSkip(response.Node) {
				results = append(results, response)
			}
		}
		for _, m := range results.includeQuarantines().listMembers() {
			if !shouldSkip(m.Node) && results.getResponse(m.Node) == nil {
				addresses = append(addresses, m.Address)
			}
		}
	}
}

// probeAllNodes is probeGroup for a prober that awaits no validation and skips no node.
func (s *Service) probeAllNodes(ctx context.Context, id GroupID, addresses []string) probeResults {
	return s.probeGroup(ctx, s.newProbeRequest(id), addresses, func(model.NodeID) bool { return false })
}

// sendProbe passes the response of the node at address to responses, or nil if the call fails.
func (s *Service) sendProbe(
	ctx context.Context, address string, request *probeRequest, responses chan<- *probeResponse,
) {
	// The response names its node, which may have moved to address.
	peer := transport.Peer{Address: address}
	response, err := probeMethod.CallWithTimeout(ctx, probeTimeout, s.config.Transport, peer, request)
	if err != nil {
		s.config.Logger.Debug("Raft probe failed", "group", request.Group, "error", err)
	}
	select {
	case responses <- response:
	case <-ctx.Done():
	}
}

func (r *probeResponse) getPeer() transport.Peer {
	return transport.Peer{Node: r.Node, Address: r.Address}
}

func (p probeResults) getResponse(node model.NodeID) *probeResponse {
	return findFirst(p, func(response *probeResponse) bool { return response.Node == node })
}

func (p probeResults) isProberLearner() bool {
	return slices.ContainsFunc(p, func(response *probeResponse) bool { return response.IsProberLearner })
}

// getMembership returns the newest committed membership.
func (p probeResults) getMembership() (newest raftstore.Membership) {
	for _, response := range p {
		if response.Record.Membership.Version > newest.Version {
			newest = response.Record.Membership
		}
	}
	return newest
}

// listMemberships returns the newest committed membership and the proposed ones that may succeed it.
func (p probeResults) listMemberships() []raftstore.Membership {
	memberships := []raftstore.Membership{p.getMembership()}
	for _, response := range p {
		if response.Record.Proposed.Version > memberships[0].Version {
			memberships = append(memberships, response.Record.Proposed)
		}
	}
	return memberships
}

// listMembers returns the members of listMemberships, with duplicates.
func (p probeResults) listMembers() (members []raftstore.Member) {
	for _, candidate := range p.listMemberships() {
		members = append(members, candidate.Members...)
	}
	return members
}

// ListVoters returns the responses of the replicas that are voters in one of listMemberships.
func (p probeResults) listVoters() (voters probeResults) {
	for _, m := range p.listMembers() {
		if response := p.getResponse(m.Node); m.IsVoter() && response != nil && response.Record.ID == m.ID {
			voters = append(voters, response)
		}
	}
	return voters
}

// findMostAdvanced returns the response with the most advanced log, or a zero response if p is empty.
func (p probeResults) findMostAdvanced() *probeResponse {
	if len(p) == 0 {
		return &probeResponse{}
	}
	return slices.MaxFunc(p, func(a, b *probeResponse) int {
		return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(b.Node, a.Node))
	})
}

// listMissingNodes returns, in order, the nodes of listMembers and of extraPeers that did not respond.
func (p probeResults) listMissingNodes(extraPeers []Peer) (nodes []model.NodeID) {
	for _, m := range p.listMembers() {
		nodes = append(nodes, m.Node)
	}
	for _, peer := range extraPeers {
		nodes = append(nodes, peer.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node model.NodeID) bool { return p.getResponse(node) != nil })
}

func (p probeResults) getHighestTerm() (term uint64) {
	for _, response := range p {
		term = max(term, response.Record.Term)
		if response.Quarantined != nil {
			term = max(term, response.Quarantined.Record.Term)
		}
	}
	return term
}

// findFirst returns the first of items that satisfies isMatch, or the zero value.
func findFirst[Item any](items []Item, isMatch func(Item) bool) (item Item) {
	if index := slices.IndexFunc(items, isMatch); index >= 0 {
		item = items[index]
	}
	return item
}
