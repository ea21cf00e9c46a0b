package transport

import (
	"context"
	"slices"

	"flowdedup/internal/platform/host"
)

// A route that is throttled, or that drops large packets, answers the pings of checkRoute. Only probes show its fault.

// intermediaryKey is the context key of an address that overrides findIntermediary. An empty one selects no detour.
type intermediaryKey struct{}

// AvoidSlowRoute maintains a detour to peer for as long as its probes meet limits only through an intermediary. It
// returns at once if the route is being checked already.
func (t *Transport) AvoidSlowRoute(ctx context.Context, peer Peer, limits ProbeLimits) {
	t.maintainProbedDetour(ctx, peer, limits, nil)
}

// maintainProbedDetour is AvoidSlowRoute. Calls go through initial, unless it is nil, during the first probes.
func (t *Transport) maintainProbedDetour(ctx context.Context, peer Peer, limits ProbeLimits, initial *string) {
	if t.topology.Load() == nil {
		return
	}
	check := new(routeCheck)
	check.intermediary.Store(initial)
	if running, isRunning := t.slowRoutes.LoadOrStore(peer.Address, check); isRunning {
		running.(*routeCheck).intermediary.CompareAndSwap(nil, initial)
		return
	}
	defer t.slowRoutes.Delete(peer.Address)
	passesProbe := func(intermediary string) bool {
		return t.ProbePeer(context.WithValue(ctx, intermediaryKey{}, intermediary), peer, limits) == nil
	}
	if initial != nil && passesProbe("") {
		return
	}
	for intermediary := ""; ctx.Err() == nil; _ = host.Sleep(ctx, routeCheckInterval) {
		release := acquireSlot(ctx, t.probeSlots)
		candidates := t.listIntermediaries(peer.Address)
		if !slices.Contains(candidates, intermediary) || !passesProbe(intermediary) {
			intermediary = findFirstPassing(candidates, passesProbe)
		}
		needsDetour := intermediary != "" && !passesProbe("")
		release()
		if !needsDetour {
			return
		}
		t.startDetour(check, peer.Address, intermediary)
	}
}

// ProbeRoute calls peer through the preferred intermediary at once, and ends that detour when the direct route passes a
// probe of DefaultProbeSize, or no detour does.
func (t *Transport) ProbeRoute(ctx context.Context, peer Peer) {
	if t.topology.Load() == nil {
		return
	}
	if candidates := t.listIntermediaries(peer.Address); len(candidates) > 0 {
		t.maintainProbedDetour(ctx, peer, ProbeLimits{TransferSize: DefaultProbeSize}, &candidates[0])
	}
}

// findFirstPassing returns the candidate that passes earliest, or "". The probes are concurrent, because the timeouts
// of the candidates behind the faulty link would together last until the peer is evicted.
func findFirstPassing(candidates []string, passesProbe func(string) bool) string {
	results := make(chan string, len(candidates))
	for _, candidate := range candidates {
		go func() {
			if !passesProbe(candidate) {
				candidate = ""
			}
			results <- candidate
		}()
	}
	for range candidates {
		if candidate := <-results; candidate != "" {
			return candidate
		}
	}
	return ""
}

// ListUnprobedDetours returns the addresses of the peers whose detour is known to carry only pings.
func (t *Transport) ListUnprobedDetours() []string {
	probed := listRouteChecks(&t.slowRoutes, true)
	return slices.DeleteFunc(listRouteChecks(&t.routeChecks, true), func(address string) bool {
		return slices.Contains(probed, address)
	})
}

// FindSlowestPeer returns the address whose connection has waited longest for a response, or "" if none has waited for
// routeCheckDelay. It omits the peers that have a detour.
func (t *Transport) FindSlowestPeer() (address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	longest := routeCheckDelay
	for destination, client := range t.clients {
		if waitTime := client.getWaitTime(); waitTime > longest && t.findDetour(destination.address) == "" {
			address, longest = destination.address, waitTime
		}
	}
	return address
}
