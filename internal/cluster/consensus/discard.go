package consensus

import (
	"errors"
	"slices"
)

// A discarded replica continues empty under its ID, as after a restart with an old disk. Validation is then correct
// only if no earlier message of the replica arrives after its probe. A discard therefore starts a new fencing epoch:
// the node sends no message of an earlier epoch, and its probes make the peers reject those in flight.

var (
	errReplicaDiscarded = errors.New("the replica is being discarded")
	errMessageFenced    = errors.New("the message precedes the discard of a replica")
)

// newProbeRequest returns a request with another run ID in each fencing epoch.
func (s *Service) newProbeRequest(group GroupID) *probeRequest {
	process := s.config.Process
	process.RunID += s.fencingEpoch.Load() << 32
	return &probeRequest{Group: group, From: process, FromAddress: s.config.Address}
}

// discardReplica deletes the log and the state, but not the attached rows.
func (g *Group) discardReplica(cause error) {
	g.service.config.Logger.Warn("discarding a Raft replica, which will be copied from other nodes",
		"group", g.id, "error", cause)
	g.service.fencingEpoch.Add(1)
	g.mayHaveHistory = true
	g.resetReplica(g.record.GetEmptySuccessor())
}

// isAppliedElsewhere reports whether a reachable member has applied the entry at index.
func (g *Group) isAppliedElsewhere(index uint64) bool {
	s := g.service
	var addresses []string
	for _, replica := range g.GetStatus().Replicas {
		addresses = append(addresses, replica.Address)
	}
	results := s.probeAllNodes(s.lifetime, g.id, addresses)
	return slices.ContainsFunc(results, func(response *probeResponse) bool { return response.AppliedIndex >= index })
}
