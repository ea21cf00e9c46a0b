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
	for ; ctx.Err() == nil; _ = host.Sleep(ctx, routeCheckInterval) {
		candidates := t.listIntermediaries(peer.Address)
		index := slices.IndexFunc(candidates, passesProbe)
		if index < 0 || passesProbe("") {
			return
		}
		t.startDetour(check, peer.Address, candidates[index])
	}
}

// FindSlowestPeer returns the address whose connection has waited longest for a response, or "" if none has waited for
// routeCheckDelay.
func (t *Transport) FindSlowestPeer() (address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	longest := routeCheckDelay
	for destination, client := range t.clients {
		if waitTime := client.getWaitTime(); waitTime > longest {
			address, longest = destination.address, waitTime
		}
	}
	return address
}
