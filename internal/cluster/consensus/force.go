package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// forcedVersionShift separates the versions after a forced reconfiguration from those that the lost
	// replicas may have reached or may still reach.
	forcedVersionShift = 20
	// forceAttemptCount rounds of probes, one tick apart, give restarted survivors time to load and validate.
	forceAttemptCount = 5
)

var forceMethod = transport.Method[forceRequest, transport.Empty]{Name: "consensus.v1.Force"}

// forceRequest makes the receiver the only voter of a group.
type forceRequest struct {
	Group GroupID
	// ExpectedID is the replica ID that the receiver reported. The request fails if it has changed.
	ExpectedID uint64
	// Version is the new membership version and replica ID.
	Version uint64
}

// ForceReconfiguration lets a group continue without the lost nodes. It runs on any node and is
// idempotent. If the other voters still form a validated quorum it does nothing and returns false.
// Otherwise the survivor with the most advanced log commits all of it, calls ApplyLoss, and becomes
// the only voter, to which the desired nodes are then added.
//
// survivors lists the nodes that may hold a replica. Each of them and each surviving member
// must respond. If no replica survives, the group restarts with an empty state.
func (s *Service) ForceReconfiguration(
	ctx context.Context, id GroupID, survivors []Peer, lost []model.NodeID,
) (isForced bool, err error) {
	for attempt := 1; ; attempt++ {
		isForced, err = s.attemptReconfiguration(ctx, id, survivors, lost, attempt == forceAttemptCount)
		if err == nil {
			return isForced, nil
		}
		if attempt == forceAttemptCount || host.Sleep(ctx, tickInterval) != nil {
			return false, fmt.Errorf("reconfigure Raft group %d: %w", id, err)
		}
	}
}

func (s *Service) attemptReconfiguration(
	ctx context.Context, id GroupID, survivors []Peer, lost []model.NodeID, isLastAttempt bool,
) (isForced bool, err error) {
	isLost := func(node model.NodeID) bool { return slices.Contains(lost, node) }
	request := s.newProbeRequest(id)
	request.IsForcing = true
	results := s.probeGroup(ctx, request, listAddresses(survivors), isLost)
	if results.hasCurrentQuorum() {
		return false, nil
	}
	if missing := slices.DeleteFunc(results.listMissingNodes(nil), isLost); len(missing) > 0 {
		return false, fmt.Errorf("nodes %v hold replicas, do not respond, and are not declared lost", missing)
	}
	if len(results) == 0 {
		return false, errors.New("no surviving node responds")
	}
	if !isLastAttempt && len(results.listMissingNodes(nil)) == 0 {
		return false, errors.New("no member is lost, so the group may recover by itself")
	}
	// The responding replicas may all be from old disks, whose memberships omit the newest replica.
	for _, peer := range survivors {
		if results.getResponse(peer.Node) == nil {
			return false, fmt.Errorf("node %q at %s may hold a replica, does not respond, and is not declared lost",
				peer.Node, peer.Address)
		}
	}
	survivor := results.selectSurvivor()
	// The wall clock orders the versions if no survivor knows the previous one.
	wallTime := uint64(max(s.config.Host.Clock.GetWallTime().UnixMilli(), 0))
	previous := max(results.getMembership().Version, survivor.Record.ID)
	version := max(previous>>forcedVersionShift+2, wallTime) << forcedVersionShift
	_, err = forceMethod.Call(ctx, s.config.Transport, survivor.getPeer(),
		&forceRequest{Group: id, ExpectedID: survivor.Record.ID, Version: version})
	return err == nil, err
}

func listAddresses(peers []Peer) (addresses []string) {
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

// hasCurrentQuorum reports whether the responding replicas can elect a leader in every possible membership.
func (p probeResults) hasCurrentQuorum() bool {
	return !slices.ContainsFunc(p.listMemberships(), func(candidate raftstore.Membership) bool {
		return !candidate.HasQuorum(func(voter raftstore.Member) bool {
			response := p.getResponse(voter.Node)
			return response != nil && response.Record.ID == voter.ID && response.IsCurrent
		})
	})
}

// selectSurvivor returns the member with the most advanced log, or any node's if no member has one.
func (p probeResults) selectSurvivor() *probeResponse {
	newest := p.getMembership()
	candidates := slices.DeleteFunc(slices.Clone(p), func(response *probeResponse) bool {
		return response.Last.Index == 0 || newest.HasRemoved(response.Record.ID)
	})
	if len(candidates) == 0 {
		candidates = p
	}
	return candidates.findMostAdvanced()
}

func (s *Service) handleForce(ctx context.Context, request *forceRequest) (*transport.Empty, error) {
	return callEventLoop(ctx, s, func(reply func(*transport.Empty, error)) {
		group, err := s.getLoadedGroup(request.Group)
		if err == nil && group.record.ID != request.ExpectedID {
			err = fmt.Errorf("replica ID changed from %d to %d", request.ExpectedID, group.record.ID)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		group.forceSingleVoter(request.Version)
		s.writes.PushItems(logWrite{onDurable: func() { reply(&transport.Empty{}, nil) }})
	})
}

// forceSingleVoter commits the whole local log and a loss entry, under a membership of this node alone.
func (g *Group) forceSingleVoter(version uint64) {
	config, record := g.service.config, g.record
	var last raftstore.Position
	if g.replica != nil {
		last = g.replica.log.getLastPosition()
	}
	if last.Index == 0 {
		last = raftstore.GetFoundingPosition()
		record.Truncated = last
	}
	config.Logger.Warn("forcing Raft reconfiguration; entries after last_index may be lost",
		"group", g.id, "last_index", last.Index)
	local := Peer{Node: config.Process.Node, StoreID: config.Process.StoreID, Address: config.Address}
	members := []raftstore.Member{{ID: version, Peer: local}}
	record = raftstore.Record{
		ID: version, Membership: raftstore.Membership{Version: version, Members: members},
		Term: max(record.Term, last.Term) + 1, Commit: last.Index + 1,
		Truncated: record.Truncated, Generation: record.Generation,
	}
	position := raftstore.Position{Term: record.Term, Index: record.Commit}
	entries := []*raftpb.Entry{raftstore.CopyEntry(position, raftstore.LossEntry, nil)}
	if builder, isBuilder := g.machine.(LossCommandBuilder); isBuilder {
		record.Commit++
		position.Index++
		entries = append(entries, raftstore.CopyEntry(position, raftstore.CommandEntry, builder.BuildLossCommand()))
	}
	g.restartReplica(record, func(batch *Batch) {
		for _, entry := range entries {
			g.rowFiles.WriteEntry(batch, entry)
		}
	})
	g.replica.validation.isExempt = true
}
