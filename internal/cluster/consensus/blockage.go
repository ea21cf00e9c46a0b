package consensus

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

// A quarantined store, or the previous disks of an emptied quorum, may hold committed entries that every intact log
// lacks. While that is possible, no restarted replica is validated, and none copies a log. The wait ends with a merge,
// with the return of a disk, with the election of a leader by replicas that have kept running, or with a forced
// reconfiguration. See journal/quarantined-entries.md and journal/emptied-quorum.md.

// Blockage describes a group whose nodes all respond, and that continues only after ForceReconfiguration.
type Blockage struct {
	// HasReplica is true if a node has an intact log, and HasQuarantine if one has a quarantined store.
	HasReplica, HasQuarantine bool
	// NodesWithoutLog is sorted.
	NodesWithoutLog []model.NodeID
}

// FindBlockage probes peers and the members that they name. It returns nil if the group can continue by itself, or if
// one of peers does not respond.
func (s *Service) FindBlockage(ctx context.Context, id GroupID, peers []Peer) *Blockage {
	results := s.probeAllNodes(ctx, id, listAddresses(peers))
	blockage := &Blockage{HasReplica: results.hasIntactLog()}
	isMergePending := results.hasQuarantineAhead() && results.findMostAdvancedVoter().IsMergePending
	if !results.hasResponses(peers) || isMergePending || blockage.HasReplica && !results.mayLackCommittedEntries() {
		return nil
	}
	for _, peer := range peers {
		response := results.getResponse(peer.Node)
		blockage.HasQuarantine = blockage.HasQuarantine || response.HasQuarantine
		if response.Last.Index == 0 {
			blockage.NodesWithoutLog = append(blockage.NodesWithoutLog, peer.Node)
		}
	}
	slices.Sort(blockage.NodesWithoutLog)
	return blockage
}

// HasNoReplica reports whether all of peers respond, and neither they nor the members that they name have an intact log
// of the group. ForceReconfiguration then starts from an empty state.
func (s *Service) HasNoReplica(ctx context.Context, id GroupID, peers []Peer) bool {
	results := s.probeAllNodes(ctx, id, listAddresses(peers))
	return results.hasResponses(peers) && !results.hasIntactLog()
}

func (p probeResults) hasResponses(peers []Peer) bool {
	return !slices.ContainsFunc(peers, func(peer Peer) bool { return p.getResponse(peer.Node) == nil })
}

func (p probeResults) hasIntactLog() bool { return p.findMostAdvanced().Last.Index > 0 }

// includeQuarantines returns a copy of p in which a quarantined replica's record and last position replace those of its
// empty successor.
func (p probeResults) includeQuarantines() probeResults {
	results := slices.Clone(p)
	for index, response := range p {
		if replica := response.Quarantined; replica != nil && response.Record.ID <= replica.Record.ID {
			substitute := *response
			substitute.Record, substitute.Last = replica.Record, replica.Last
			results[index] = &substitute
		}
	}
	return results
}

// findMostAdvancedVoter considers the intact and the quarantined logs.
func (p probeResults) findMostAdvancedVoter() *probeResponse {
	return p.includeQuarantines().listVoters().findMostAdvanced()
}

// hasQuarantineAhead reports whether a voter's quarantined log is more advanced than every voter's intact log.
func (p probeResults) hasQuarantineAhead() bool {
	voters := p.includeQuarantines().listVoters()
	quarantinedLast := voters.findMostAdvanced().Last
	intact := slices.DeleteFunc(voters, func(response *probeResponse) bool { return response.Quarantined != nil })
	return quarantinedLast.Compare(intact.findMostAdvanced().Last) > 0
}

// mayLackCommittedEntries reports whether an entry that no intact log has may have been committed. A quarantined log
// whose end is unreadable can hold one unless a quorum of the voters has logs with known ends. Emptied voters can
// have committed one if they are a quorum.
func (p probeResults) mayLackCommittedEntries() bool {
	results := p.includeQuarantines()
	hasKnownEnd := func(voter raftstore.Member) bool {
		response := results.getResponse(voter.Node)
		return response != nil && response.Record.ID == voter.ID && response.Last.Index > 0
	}
	hasUnreadableEnd := func(m raftstore.Member) bool {
		response := results.getResponse(m.Node)
		return m.IsVoter() && response != nil && response.HasQuarantine && !hasKnownEnd(m)
	}
	// A founder that has its store may have yet to receive its first log.
	isEmptied := func(voter raftstore.Member) bool {
		response := results.getResponse(voter.Node)
		return response != nil && response.StoreID != voter.StoreID && !hasKnownEnd(voter)
	}
	lacksQuorum := func(candidate raftstore.Membership) bool {
		return candidate.HasQuorum(isEmptied) ||
			slices.ContainsFunc(candidate.Members, hasUnreadableEnd) && !candidate.HasQuorum(hasKnownEnd)
	}
	return p.hasQuarantineAhead() || slices.ContainsFunc(results.listMemberships(), lacksQuorum)
}
