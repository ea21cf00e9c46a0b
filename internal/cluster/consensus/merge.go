package consensus

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/raftstore/salvage"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// If a voter's quarantined log is ahead of every other log, that voter rebuilds its replica from the readable parts of
// the quarantined voters and of the most advanced intact one. The result is validated like any restarted replica.
// See journal/bugs/merged-quarantines.md.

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
		merge := g.planMerge(s.probeAllNodes(s.lifetime, g.id, addresses), desired)
		if merge == nil {
			continue
		}
		startTime := time.Now()
		err = merge.rebuildReplica(s.lifetime)
		if err == nil || s.lifetime.Err() != nil {
			continue
		}
		s.config.Logger.Error("cannot merge the quarantined replicas of a Raft group", "group", g.id, "error", err)
		if !errors.Is(err, salvage.ErrScanFailed) && !errors.Is(err, errMergeSuperseded) {
			delay = max(mergePauseFactor*time.Since(startTime), minMergePause)
			s.postEvent(func() { g.isMergePending = false })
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

// planMerge returns the merge that this node must run, or nil.
func (g *Group) planMerge(results probeResults, desired []Peer) *replicaMerge {
	logs := results.includeQuarantines()
	voters := logs.listVoters()
	local := voters.findMostAdvanced()
	if local.Node != g.service.config.Process.Node || !results.hasQuarantineAhead() || results.hasCurrentQuorum() ||
		len(logs.listMissingNodes(desired)) > 0 {
		return nil
	}
	// A removed replica may have another history, so only voters are sources.
	var sources, intact probeResults
	for _, response := range logs {
		switch {
		case !slices.Contains(voters, response):
		case response.Quarantined != nil:
			sources = append(sources, response)
		case response.AppliedTerm != 0:
			intact = append(intact, response)
		}
	}
	slices.SortFunc(sources, func(a, b *probeResponse) int { return cmp.Compare(a.Node, b.Node) })
	if len(intact) > 0 {
		sources = append(sources, intact.findMostAdvanced())
	}
	record := local.Record
	record.Term, record.Vote, record.Membership = results.getHighestTerm(), unknownVote, logs.getMembership()
	return g.newMerge(local, sources, record)
}
