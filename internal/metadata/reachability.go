package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/host"
	"flowdedup/internal/model"
)

// A machine that is cut off from only some members keeps its heartbeats and its Raft quorums. Its peers then stall or
// go down in its place, and only their views of each other identify it. See journal/simulation.md.

const (
	// maxReachabilityMembers limits the checks, in which every member calls every other, to small clusters.
	maxReachabilityMembers = 16
	// reachabilityLag is the lag beyond getNormalLag from which the members check.
	reachabilityLag      = 3 * time.Second
	reachabilityInterval = time.Second
	reachabilityTimeout  = 2 * time.Second
	// A member is cut off if minCutOffPeers have lacked a route to it for cutOffTimeout. If only one does, it is
	// enough that either of the two gives up its work.
	minCutOffPeers = 2
	cutOffTimeout  = 3 * time.Second
)

// reachability lists the members on whose liveness a node disagrees with the metadata leader.
type reachability struct {
	UnreachableLive, ReachableDown []model.Process
}

// checkReachability updates s.reachability while decisions are behind. It returns nil when ctx ends.
func (s *Service) checkReachability(ctx context.Context) error {
	for host.Sleep(ctx, reachabilityInterval) == nil {
		state := s.GetState()
		if state.Version == 0 || len(state.Members) > maxReachabilityMembers ||
			s.GetTime().Sub(state.CompleteCursor) < state.Settings.Window+getNormalLag(state)+reachabilityLag {
			s.reachability.Store(nil)
			continue
		}
		members, result := state.listMembers(), &reachability{}
		pings := s.pingMembers(ctx, members, reachabilityTimeout)
		for _, member := range members {
			isReached := slices.ContainsFunc(pings, func(ping *pingResponse) bool { return ping.Process == member.Process })
			if isReached && member.IsDown {
				result.ReachableDown = append(result.ReachableDown, member.Process)
			} else if !isReached && !member.IsDown {
				result.UnreachableLive = append(result.UnreachableLive, member.Process)
			}
		}
		s.reachability.Store(result)
	}
	return nil
}

// detectCutOffMembers suspends a member that sends heartbeats although several others cannot reach it. It sets
// isLeaderCutOff if several members send no heartbeats although another reaches them.
func (c *controller) detectCutOffMembers(state *State, now time.Duration) {
	isHeard := func(node *observedNode) bool { return now-node.lastSeenAt < leaderCallTimeout }
	failureCounts, isReached := map[model.Process]int{}, map[model.Process]bool{}
	for _, node := range c.nodes {
		if node.reachability == nil || !isHeard(node) {
			continue
		}
		for _, process := range node.reachability.UnreachableLive {
			failureCounts[process]++
		}
		for _, process := range node.reachability.ReachableDown {
			isReached[process] = true
		}
	}
	unheardCount := 0
	for id, node := range c.nodes {
		isCutOff := isHeard(node) && failureCounts[node.process] >= minCutOffPeers
		if node.cutOff.measureStall(0, isCutOff, now) > cutOffTimeout {
			c.suspendNode(state, id, "network", now)
		}
		if !isHeard(node) && isReached[node.process] && now > c.detectsFailuresFrom {
			unheardCount++
		}
	}
	c.isLeaderCutOff = c.leaderCutOff.measureStall(0, unheardCount >= minCutOffPeers, now) > cutOffTimeout
}
