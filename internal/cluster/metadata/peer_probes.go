package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// A heartbeat shows only that small messages from its sender arrive. So while decisions lag or a peer does not answer,
// nodes probe each other, and report the failures in their heartbeats. A healthy cluster sends no probes.

const (
	probeInterval = time.Second
	// A node probes probeTargetCount successors in the order of node IDs, and as many other peers that it suspects.
	probeTargetCount = 3
	// A member has FaultUnreachable once minReporterCount peers have reported it for unreachableTimeout, during which it
	// has sent heartbeats. The reports from a pause or a restart end sooner.
	minReporterCount   = 2
	unreachableTimeout = 8 * time.Second

	probeSize       = 32 << 10
	strictProbeSize = 256 << 10
	// A report takes up to roundTripsPerReport round trips, and must end within its interval.
	roundTripsPerReport = 4
)

// getProbeLimits is strict once decisions are behind. It stays so for an evicted node, whose eviction ends the lag.
func (s *State) getProbeLimits(node model.NodeID) transport.ProbeLimits {
	if !s.IsBehind() && s.GetEvictionFault(node) != FaultUnreachable {
		return transport.ProbeLimits{TransferSize: probeSize}
	}
	return transport.ProbeLimits{
		TransferSize: strictProbeSize, BestRoundTripTime: s.Settings.ReportInterval / roundTripsPerReport,
	}
}

// probePeers maintains s.unreachablePeers until ctx ends.
func (s *Service) probePeers(ctx context.Context) {
	var failed []model.NodeID
	var liveFailureAt time.Time
	state := s.GetState()
	for delay := probeInterval; s.sleepAndMeasureDelay(ctx, delay) == nil; {
		earlier := state
		state = s.GetState()
		targets := s.listProbeTargets(earlier, state, failed, time.Since(liveFailureAt) < 2*unreachableTimeout)
		reached := callEach(ctx, targets, time.Minute, func(ctx context.Context, node model.NodeID) (*model.NodeID, error) {
			if err := s.config.Transport.ProbePeer(ctx, state.GetPeer(node), state.getProbeLimits(node)); err != nil {
				s.config.Logger.Debug("a peer failed a probe", "peer", node, "error", err)
				return nil, err
			}
			return &node, nil
		})
		previous := failed
		failed, delay = targets, probeInterval
		for _, node := range reached {
			failed = excludeNode(failed, *node)
		}
		if slices.ContainsFunc(failed, state.IsLive) {
			liveFailureAt = time.Now()
		}
		live := slices.DeleteFunc(slices.Clone(failed), func(node model.NodeID) bool { return !state.IsLive(node) })
		if len(live) == 1 && len(reached) > 0 && slices.Contains(previous, live[0]) {
			go s.config.Transport.AvoidSlowRoute(ctx, state.GetPeer(live[0]), state.getProbeLimits(live[0]))
		}
		if len(reached) == 0 {
			s.unreachablePeers.Store(nil) // This node may be the cause.
		} else {
			s.unreachablePeers.Store(new(failed))
		}
		if len(failed) == 0 || len(reached) == 0 {
			delay += time.Duration(state.GetFrontierStep()) * state.Settings.EpochLength
		}
	}
}

// listProbeTargets returns the peers for the round that follows one in which the probes of failed have failed.
// keepsDown keeps those of failed that are down: on a slow link, heartbeats time out before the evidence is complete.
// A successor whose process was down in earlier is probed too, because a slow link may have delayed its heartbeats.
func (s *Service) listProbeTargets(earlier, state *State, failed []model.NodeID, keepsDown bool) []model.NodeID {
	silent, isLagging := s.config.Transport.ListSilentPeers(), state.GetExcessLag() > lagTolerance
	var resumed []model.NodeID
	for node, member := range earlier.Members {
		if member.IsDown && state.IsLive(node) && state.IsRegistered(member.Process) {
			resumed = append(resumed, node)
		}
	}
	if !s.hasLeaderContact() || !isLagging && len(silent)+len(failed)+len(state.Evictions)+len(resumed) == 0 {
		return nil
	}
	if isLagging {
		silent = append(silent, s.config.Transport.FindSlowestPeer())
	}
	members := state.listMembers()
	ownIndex := slices.Index(members, state.Members[s.config.Self.Process.Node])
	var successors, suspects []model.NodeID
	for _, member := range slices.Concat(members[ownIndex+1:], members[:max(ownIndex, 0)]) {
		node := member.Process.Node
		hasFailed := slices.Contains(failed, node)
		// Before format version 5, only the leader knows why a member is down.
		isEvicted := state.GetEvictionFault(node) == FaultUnreachable ||
			hasFailed && !state.AllowsFormat(model.FormatVersion5)
		if isKept := hasFailed && keepsDown; member.IsDown && !isEvicted && !isKept {
			continue
		}
		isSuccessor := len(successors) < probeTargetCount
		if isSuccessor {
			successors = append(successors, node)
		}
		isWatched := isEvicted || slices.Contains(resumed, node)
		if hasFailed || isWatched && isSuccessor || slices.Contains(silent, member.Address) {
			suspects = append(suspects, node)
		}
	}
	if !isLagging && len(suspects) == 0 {
		return nil
	}
	return slices.Compact(sortNodes(append(successors, state.limitSuspects(suspects, failed)...)))
}

// limitSuspects keeps the first probeTargetCount of suspects, and those in the failure domain that has the most of
// failed. Otherwise the first nodes of a faulty zone would keep its others from being probed.
func (s *State) limitSuspects(suspects, failed []model.NodeID) []model.NodeID {
	if len(suspects) <= probeTargetCount || len(failed) == 0 {
		return suspects[:min(len(suspects), probeTargetCount)]
	}
	domains, counts, reference := s.findFailureDomains(), map[failureDomain]int{}, failed[0]
	for _, node := range failed {
		if counts[domains.largest[node]]++; counts[domains.largest[node]] > counts[domains.largest[reference]] {
			reference = node
		}
	}
	return slices.Concat(suspects[:probeTargetCount], domains.selectColocated(suspects[probeTargetCount:], reference))
}

func (s *Service) listUnreachablePeers() []model.NodeID {
	if peers := s.unreachablePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// reachabilityObserver accumulates the time for which a process has sent heartbeats while its peers could not reach it.
type reachabilityObserver struct {
	unreachableDuration time.Duration
	countedUntil        time.Duration
}

// checkUnreachable reports whether the process has FaultUnreachable. Successful probes reduce the time only gradually,
// because some succeed on a lossy link.
func (o *reachabilityObserver) checkUnreachable(isReported bool, lastSeenAt time.Duration) bool {
	elapsed := min(lastSeenAt-o.countedUntil, leaderCallTimeout)
	if o.countedUntil = lastSeenAt; !isReported {
		elapsed = -elapsed
	}
	o.unreachableDuration = min(max(o.unreachableDuration+elapsed, 0), unreachableTimeout)
	return isReported && o.unreachableDuration == unreachableTimeout
}

// countUnreachableReports returns for each member the number of live peers that cannot reach it.
func (c *controller) countUnreachableReports(state *State) map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for id, node := range c.nodes {
		for _, peer := range node.unreachablePeers {
			if state.IsLive(id) {
				counts[peer]++
			}
		}
	}
	return counts
}
