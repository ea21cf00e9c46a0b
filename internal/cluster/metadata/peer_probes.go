package metadata

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A heartbeat shows only that small messages from its sender arrive. So while decisions lag or a peer does not answer,
// nodes probe each other, and report the failures in their heartbeats. A healthy cluster sends no probes.

const (
	probeInterval = time.Second
	// A node probes probeTargetCount successors in the order of node IDs, and as many other peers that it suspects.
	probeTargetCount = 3
	// leaderProbesPerRound limits the mean number of nodes that probe a leader, which may be overloaded.
	leaderProbesPerRound = 8

	strictProbeSize = 256 << 10
	// A report takes up to roundTripsPerReport round trips, and must end within its interval.
	roundTripsPerReport = 4
)

// getProbeLimits is strict once decisions are behind. It stays so for an evicted node, whose eviction ends the lag.
func getProbeLimits(current *state.State, node model.NodeID) transport.ProbeLimits {
	if !current.IsBehind() && current.GetEvictionFault(node) != state.FaultUnreachable {
		return transport.ProbeLimits{TransferSize: transport.DefaultProbeSize}
	}
	return transport.ProbeLimits{
		TransferSize: strictProbeSize, BestRoundTripTime: current.Settings.ReportInterval / roundTripsPerReport,
	}
}

// probePeers maintains s.unreachablePeers until ctx ends.
func (s *Service) probePeers(ctx context.Context) {
	var failed []model.NodeID
	var liveFailureAt time.Time
	current := s.GetState()
	for delay := probeInterval; s.sleepAndMeasureDelay(ctx, delay) == nil; {
		earlier := current
		current = s.GetState()
		targets := s.listProbeTargets(earlier, current, failed, time.Since(liveFailureAt) < 2*control.UnreachableTimeout)
		reached := transport.CallEach(ctx, targets, time.Minute,
			func(ctx context.Context, node model.NodeID) (*model.NodeID, error) {
				if err := s.config.Transport.ProbePeer(ctx, current.GetPeer(node), getProbeLimits(current, node)); err != nil {
					s.config.Logger.Debug("a peer failed a probe", "peer", node, "error", err)
					return nil, err
				}
				return &node, nil
			})
		previous := failed
		failed, delay = targets, probeInterval
		for _, node := range reached {
			failed = state.ExcludeNode(failed, *node)
		}
		if slices.ContainsFunc(failed, current.IsLive) {
			liveFailureAt = time.Now()
		}
		for _, node := range selectSlowRoutes(current, previous, failed, len(reached)) {
			go s.config.Transport.AvoidSlowRoute(ctx, current.GetPeer(node), getProbeLimits(current, node))
		}
		if len(reached) == 0 {
			s.unreachablePeers.Store(nil) // This node may be the cause.
		} else {
			s.unreachablePeers.Store(new(failed))
		}
		if len(failed) == 0 || len(reached) == 0 {
			delay += time.Duration(current.GetFrontierStep()) * current.Settings.EpochLength
		}
	}
}

// probeLeaderRoute follows a failed heartbeat. If the leader answers some calls, the next heartbeat takes a detour.
// A former leader that redirects heartbeats needs no detour, and probes would slow down its election.
func (s *Service) probeLeaderRoute(ctx context.Context, state *state.State) {
	leader := state.MetadataGroup.Leader
	if leader == s.config.Self.Process.Node || !state.IsLive(leader) ||
		rand.N(len(state.Members)) >= leaderProbesPerRound {
		return
	}
	peer := state.GetPeer(leader)
	if !s.client.IsRedirecting(peer.Address) && !slices.Contains(s.config.Transport.ListSilentPeers(), peer.Address) {
		go s.config.Transport.ProbeRoute(ctx, peer)
	}
}

// selectSlowRoutes returns the live peers that are in both previous and failed. It returns none if the faults outnumber
// reachedCount, because this node or an overload is then the likely cause, and detours would only add load.
func selectSlowRoutes(state *state.State, previous, failed []model.NodeID, reachedCount int) []model.NodeID {
	live := slices.DeleteFunc(slices.Clone(failed), func(node model.NodeID) bool { return !state.IsLive(node) })
	if len(live) > reachedCount && state.FindFailureDomains().CountFaults(live) > reachedCount {
		return nil
	}
	return slices.DeleteFunc(live, func(node model.NodeID) bool { return !slices.Contains(previous, node) })
}

// listProbeTargets returns the peers for the round that follows one in which the probes of failed have failed.
// keepsDown keeps those of failed that are down: on a slow link, heartbeats time out before the evidence is complete.
// A successor whose process was down in earlier is probed too, because a slow link may have delayed its heartbeats.
func (s *Service) listProbeTargets(
	earlier, current *state.State, failed []model.NodeID, keepsDown bool,
) []model.NodeID {
	silent, isLagging := s.config.Transport.ListSilentPeers(), current.GetExcessLag() > state.LagTolerance
	var resumed []model.NodeID
	for node, member := range earlier.Members {
		if member.IsDown && current.IsLive(node) && current.IsRegistered(member.Process) {
			resumed = append(resumed, node)
		}
	}
	if !s.hasLeaderContact() || !isLagging && len(silent)+len(failed)+len(current.Evictions)+len(resumed) == 0 {
		return nil
	}
	if isLagging {
		silent = append(silent, s.config.Transport.FindSlowestPeer())
		// One is drawn in each round, so that working detours do not use up the limit on suspects.
		if detours := s.config.Transport.ListUnprobedDetours(); len(detours) > 0 {
			silent = append(silent, detours[rand.N(len(detours))])
		}
	}
	members := current.ListMembers()
	ownIndex := slices.Index(members, current.Members[s.config.Self.Process.Node])
	var successors, suspects []model.NodeID
	peers := slices.Concat(members[ownIndex+1:], members[:max(ownIndex, 0)])
	for _, member := range peers {
		node := member.Process.Node
		hasFailed := slices.Contains(failed, node)
		isEvicted := current.GetEvictionFault(node) == state.FaultUnreachable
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
	targets := slices.Concat(successors, limitSuspects(current, suspects, failed), selectReferencePeer(peers, failed))
	if isLagging {
		targets = append(targets, selectZoneSuspects(peers, s.config.Transport.ListDetours())...)
	}
	return slices.Compact(state.SortNodes(targets))
}

// selectZoneSuspects returns up to probeTargetCount live peers without a detour, in the zones of those with one.
func selectZoneSuspects(peers []*state.Member, detours []string) (suspects []model.NodeID) {
	hasDetour := map[string]bool{}
	for _, peer := range peers {
		if peer.Zone != "" && slices.Contains(detours, peer.Address) {
			hasDetour[peer.Zone] = true
		}
	}
	for _, peer := range peers {
		if hasDetour[peer.Zone] && peer.IsLive() && !slices.Contains(detours, peer.Address) {
			suspects = append(suspects, peer.Process.Node)
		}
	}
	return suspects[:min(len(suspects), probeTargetCount)]
}

// selectReferencePeer returns the first live one of peers outside the zones of failed, if any. Its probe shows that
// this node works although all of its successors are behind a faulty link.
func selectReferencePeer(peers []*state.Member, failed []model.NodeID) []model.NodeID {
	hasFailure := map[string]bool{}
	for _, peer := range peers {
		if peer.IsLive() && slices.Contains(failed, peer.Process.Node) {
			hasFailure[peer.Zone] = true
		}
	}
	for _, peer := range peers {
		if len(hasFailure) > 0 && peer.IsLive() && !hasFailure[peer.Zone] {
			return []model.NodeID{peer.Process.Node}
		}
	}
	return nil
}

// limitSuspects keeps the first probeTargetCount of suspects, and those in the failure domain that has the most of
// failed. Otherwise the first nodes of a faulty zone would keep its others from being probed.
func limitSuspects(current *state.State, suspects, failed []model.NodeID) []model.NodeID {
	if len(suspects) <= probeTargetCount || len(failed) == 0 {
		return suspects[:min(len(suspects), probeTargetCount)]
	}
	domains, counts, reference := current.FindFailureDomains(), map[state.FailureDomain]int{}, failed[0]
	for _, node := range failed {
		counts[domains.Largest[node]]++
		if counts[domains.Largest[node]] > counts[domains.Largest[reference]] {
			reference = node
		}
	}
	return slices.Concat(suspects[:probeTargetCount], domains.SelectColocated(suspects[probeTargetCount:], reference))
}

func (s *Service) listUnreachablePeers() []model.NodeID {
	if peers := s.unreachablePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// sleepAndMeasureDelay is host.Sleep, and updates s.schedulingDelay with the time by which it returns late.
func (s *Service) sleepAndMeasureDelay(ctx context.Context, duration time.Duration) error {
	dueTime := time.Now().Add(duration)
	err := host.Sleep(ctx, duration)
	s.schedulingDelay.Store(max(int64(min(time.Since(dueTime), time.Second)), s.schedulingDelay.Load()*7/8))
	return err
}
