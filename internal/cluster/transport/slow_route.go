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
	if t.topology.Load() == nil {
		return
	}
	check := new(routeCheck)
	if _, isRunning := t.slowRoutes.LoadOrStore(peer.Address, check); isRunning {
		return
	}
	defer t.slowRoutes.Delete(peer.Address)
	passesProbe := func(intermediary string) bool {
		return t.ProbePeer(context.WithValue(ctx, intermediaryKey{}, intermediary), peer, limits) == nil
	}
	for intermediary := ""; ctx.Err() == nil; _ = host.Sleep(ctx, routeCheckInterval) {
		candidates := t.listIntermediaries(peer.Address)
		if !slices.Contains(candidates, intermediary) || !passesProbe(intermediary) {
			intermediary = findFirstPassing(candidates, passesProbe)
		}
		if intermediary == "" || passesProbe("") {
			return
		}
		t.startDetour(check, peer.Address, intermediary)
	}
}

// ProbeRoute runs AvoidSlowRoute if peer fails one probe of DefaultProbeSize.
func (t *Transport) ProbeRoute(ctx context.Context, peer Peer) {
	limits := ProbeLimits{TransferSize: DefaultProbeSize}
	if ctx.Err() == nil && t.ProbePeer(ctx, peer, limits) != nil {
		t.AvoidSlowRoute(ctx, peer, limits)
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
