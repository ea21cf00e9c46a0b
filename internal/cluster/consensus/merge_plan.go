package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// If no node has a log of a group, the quarantined voter with the most advanced log rebuilds its replica from the
// readable parts of all quarantined voters. They must be a quorum, so that this log has every committed entry. The
// result is validated like any restarted replica. See journal/merged-quarantines.md.

const (
	minMergeDelay = time.Second
	maxMergeDelay = 15 * time.Second
	// After a failed merge, the next waits mergePauseFactor times as long as that took, and at least maxMergeDelay.
	mergePauseFactor = 10
)

// mergeQuarantines runs until this node has a log of the group again, or the service stops.
func (g *Group) mergeQuarantines() {
	s := g.service
	for delay := minMergeDelay; host.Sleep(s.lifetime, delay) == nil; {
		delay = min(2*delay, maxMergeDelay)
		var desired []Peer
		addresses, err := callEventLoop(s.lifetime, s, func(reply func([]string, error)) {
			desired = g.placement.Desired
			reply(g.listMergeAddresses(), nil)
		})
		if err != nil || addresses == nil {
			return
		}
		// Without row files, a state also has the attached rows of entries that are not applied.
		if g.id != MetadataGroup && !s.usesRowFiles.Load() {
			continue
		}
		results := s.probeGroup(s.lifetime, s.newProbeRequest(g.id), addresses, func(model.NodeID) bool { return false })
		if merge, startTime := g.planMerge(results, desired), time.Now(); merge != nil {
			if err := merge.rebuildReplica(s.lifetime); err != nil && s.lifetime.Err() == nil {
				s.config.Logger.Error("cannot merge the quarantined replicas of a Raft group", "group", g.id, "error", err)
				delay = max(mergePauseFactor*time.Since(startTime), maxMergeDelay)
			}
		}
	}
}

// listMergeAddresses returns the nodes that may have a replica, or nil if this node has no quarantined one.
func (g *Group) listMergeAddresses() []string {
	if g.quarantined == nil {
		return nil
	}
	s, record, peers := g.service, g.quarantined.Record, slices.Clone(g.placement.Desired)
	for _, m := range slices.Concat(record.Membership.Members, record.Proposed.Members) {
		peers = append(peers, m.Peer)
	}
	addresses := map[model.NodeID]string{}
	for _, peer := range peers {
		addresses[peer.Node] = cmp.Or(s.getPeer(peer.Node).address, peer.Address)
	}
	addresses[s.config.Process.Node] = s.config.Address
	return slices.Sorted(maps.Values(addresses))
}

// planMerge returns nil unless results show that this node must merge.
func (g *Group) planMerge(results probeResults, desired []Peer) *replicaMerge {
	term := results.getHighestTerm()
	for _, response := range results {
		if response.Last.Index > 0 {
			return nil
		}
		if replica := response.Quarantined; replica != nil {
			response.Record, response.Last = replica.Record, replica.Last
		}
		response.IsCurrent = response.Quarantined != nil
	}
	// A removed replica may have another history, so only voters are sources.
	voters := results.listVoters()
	sources := slices.DeleteFunc(slices.Clone(results), func(response *probeResponse) bool {
		return response.Quarantined == nil || !slices.Contains(voters, response)
	})
	slices.SortFunc(sources, func(a, b *probeResponse) int { return cmp.Compare(a.Node, b.Node) })
	local := sources.findMostAdvanced()
	if local.Node != g.service.config.Process.Node || len(results.listMissingNodes(desired)) > 0 ||
		!results.hasCurrentQuorum() {
		return nil
	}
	record := local.Record
	record.Term, record.Vote, record.Membership = max(term, results.getHighestTerm()), unknownVote, results.getMembership()
	for _, source := range sources {
		if source.Quarantined.Applied.Index > record.Truncated.Index {
			record.Truncated = source.Quarantined.Applied
		}
	}
	record.Commit = max(record.Commit, record.Truncated.Index)
	if record.ProposedIndex <= record.Truncated.Index && record.Proposed.Version > record.Membership.Version {
		record.Membership = record.Proposed
	}
	return &replicaMerge{group: g, local: local, sources: sources, record: record}
}
