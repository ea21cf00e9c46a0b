package consensus

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// If a quorum of a group's voters have quarantined logs that are ahead of every intact one, the most advanced of them
// has every committed entry. That voter rebuilds its replica from the readable parts of all quarantined voters. The
// result is validated like any restarted replica. See journal/merged-quarantines.md.

const (
	minMergeDelay = time.Second
	maxMergeDelay = 5 * time.Second
	// After a failed merge, the next waits mergePauseFactor times as long as that took, and at least minMergePause.
	minMergePause    = time.Minute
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
		if !g.isMergeSupported() {
			continue
		}
		results := s.probeGroup(s.lifetime, s.newProbeRequest(g.id), addresses, func(model.NodeID) bool { return false })
		intactLast := results.findMostAdvanced().Last // planMerge modifies results.
		merge, shouldWait := g.planMerge(results, desired)
		if startTime := time.Now(); merge != nil {
			if err := merge.rebuildWithFallback(s.lifetime); err != nil && s.lifetime.Err() == nil {
				s.config.Logger.Error("cannot merge the quarantined replicas of a Raft group", "group", g.id, "error", err)
				delay = max(mergePauseFactor*time.Since(startTime), minMergePause)
				shouldWait = errors.Is(err, errScanFailed) || errors.Is(err, errMergeSuperseded)
			}
		}
		if shouldWait {
			delay = min(delay, maxMergeDelay)
		} else {
			s.postEvent(func() {
				if intactLast.compare(g.restoreFloor) < 0 {
					g.restoreFloor = intactLast
				}
			})
		}
	}
}

// isMergeSupported is false while a state also has the attached rows of entries that are not applied.
func (g *Group) isMergeSupported() bool {
	return g.id == MetadataGroup || g.service.usesRowFiles.Load()
}

// getRestoreFloor returns the position that an intact log must reach, or else the replica awaits a merge.
func (g *Group) getRestoreFloor() logPosition {
	if g.quarantined == nil || !g.isMergeSupported() || g.record.ID > g.quarantined.Record.ID {
		return logPosition{}
	}
	return g.restoreFloor
}

// awaitsMerge reports whether the replica refuses to be restored from the logs of results, even if it is validated.
func (g *Group) awaitsMerge(results probeResults) bool {
	return results.findMostAdvanced().Last.compare(g.getRestoreFloor()) < 0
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

// planMerge returns the merge that this node must run, if any. shouldWait is true if one may follow on any node.
func (g *Group) planMerge(results probeResults, desired []Peer) (merge *replicaMerge, shouldWait bool) {
	term, intactLast := results.getHighestTerm(), results.findMostAdvanced().Last
	for _, response := range results {
		if replica := response.Quarantined; replica != nil {
			response.Record, response.Last = replica.Record, replica.Last
		}
		response.IsCurrent = response.Last.compare(intactLast) > 0 &&
			(response.RestoreFloor.compare(intactLast) > 0 || intactLast.Index == 0)
	}
	// A removed replica may have another history, so only voters are sources.
	voters := results.listVoters()
	sources := slices.DeleteFunc(slices.Clone(results), func(response *probeResponse) bool {
		return response.Quarantined == nil || !slices.Contains(voters, response)
	})
	slices.SortFunc(sources, func(a, b *probeResponse) int { return cmp.Compare(a.Node, b.Node) })
	local := sources.findMostAdvanced()
	node := g.service.config.Process.Node
	if results.getResponse(node) == nil || len(results.listMissingNodes(desired)) > 0 {
		return nil, true
	}
	if hasQuorum := results.hasCurrentQuorum(); !hasQuorum || local.Node != node {
		return nil, hasQuorum
	}
	record := local.Record
	record.Term, record.Vote, record.Membership = term, unknownVote, results.getMembership()
	merge = g.newMerge(local, sources, record)
	intact := slices.DeleteFunc(voters, func(response *probeResponse) bool {
		return response.Quarantined != nil || response.AppliedTerm == 0
	})
	if len(intact) > 0 {
		merge.fallback = g.newMerge(local, append(slices.Clip(sources), intact.findMostAdvanced()), record)
	}
	return merge, false
}

// newMerge returns a merge at the highest applied position of sources.
func (g *Group) newMerge(local *probeResponse, sources probeResults, record replicaRecord) *replicaMerge {
	for _, source := range sources {
		if applied := source.getAppliedPosition(); applied.Index > record.Truncated.Index {
			record.Truncated = applied
		}
	}
	record.Commit = max(record.Commit, record.Truncated.Index)
	if record.ProposedIndex <= record.Truncated.Index && record.Proposed.Version > record.Membership.Version {
		record.Membership = record.Proposed
	}
	return &replicaMerge{group: g, local: local, sources: sources, record: record}
}

// getAppliedPosition returns the position of the state that a merge reads from the node.
func (r *probeResponse) getAppliedPosition() logPosition {
	if r.Quarantined != nil {
		return r.Quarantined.Applied
	}
	return logPosition{Term: r.AppliedTerm, Index: r.AppliedIndex}
}
