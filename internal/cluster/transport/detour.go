package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/host"
)

const (
	// routeCheckDelay is how long a connection may leave a dial or a call unanswered before its route is checked. It
	// exceeds an epoch, for which handlers may wait.
	routeCheckDelay = 1300 * time.Millisecond
	// A detour needs a forwarded ping that is sent directPingLead after a direct one, and is answered within
	// forwardedPingTimeout while the direct one is not. A peer that is only slow therefore gets none.
	directPingLead       = 250 * time.Millisecond
	forwardedPingTimeout = 500 * time.Millisecond
	routeCheckInterval   = time.Second
	// maxConcurrentChecks limits the routes that a node pings at a time, and those that it probes. On saturated machines
	// most routes look faulty, and checking them all would keep the machines saturated.
	maxConcurrentChecks = 16
)

var errDetour = errors.New("peer is reachable only through another node")

var (
	pingMethod    = Method[Empty, Empty]{Name: "transport.Ping"}
	forwardMethod = Method[forwardRequest, forwardResponse]{Name: "transport.Forward", AllowsRemovedCaller: true}
)

// Topology names the nodes through which a peer may be reachable during a partial partition
// (journal/partial-partitions.md).
type Topology interface {
	// ListIntermediaries returns the addresses of the nodes that may forward calls to address, most preferred first.
	// It returns none if address is not that of a member.
	ListIntermediaries(address string) []string
	// DrawRouteCheckDelay returns a random delay, so that the checks of all nodes do not overload an intermediary.
	DrawRouteCheckDelay() time.Duration
}

type forwardRequest struct {
	Attachment
	Address string
	Lane    Lane
	Method  uint32
	Body    []byte
	// NodeHash is frame.nodeHash.
	NodeHash uint32 `cbor:",omitempty"`
}

type forwardResponse struct {
	Attachment
	Body []byte
}

// routeCheck exists while a peer gives no direct response.
type routeCheck struct {
	cancel context.CancelFunc
	// intermediary is nil until a node is known to reach the peer.
	intermediary atomic.Pointer[string]
}

// EnableDetours makes the transport send calls through another node while a peer is reachable only that way, and
// forward such calls for others. AppendLane is never detoured, because a writer can choose another follower.
func (t *Transport) EnableDetours(topology Topology) {
	t.topology.Store(&topology)
	probeMethod.Handle(t, handleProbe)
	forwardMethod.Handle(t, t.handleForward)
}

// ListDetours returns the addresses of the peers that this node currently calls through another node.
func (t *Transport) ListDetours() []string {
	addresses := append(listRouteChecks(&t.routeChecks, true), listRouteChecks(&t.slowRoutes, true)...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// HasDetour reports whether address is in ListDetours.
func (t *Transport) HasDetour(address string) bool { return t.findDetour(address) != "" }

// ListSilentPeers returns the addresses of the peers that have no detour, and give no direct response or complete no
// dial. A route that drops large packets fails every TLS handshake, while its old connections still answer pings.
func (t *Transport) ListSilentPeers() []string {
	addresses := listRouteChecks(&t.routeChecks, false)
	for key := range t.dialTimeouts.Range {
		addresses = append(addresses, key.(string))
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), t.HasDetour)
}

func listRouteChecks(checks *sync.Map, hasDetour bool) (addresses []string) {
	for address, check := range checks.Range {
		if (check.(*routeCheck).intermediary.Load() != nil) == hasDetour {
			addresses = append(addresses, address.(string))
		}
	}
	return addresses
}

// findIntermediary returns "" if calls to destination go directly.
func (t *Transport) findIntermediary(ctx context.Context, destination route) string {
	if destination.lane == AppendLane {
		return ""
	}
	if intermediary, isChosen := ctx.Value(intermediaryKey{}).(string); isChosen {
		return intermediary
	}
	return t.findDetour(destination.address)
}

// findDetour returns the intermediary for address, or "". One that has passed a probe precedes one that has only
// forwarded a ping.
func (t *Transport) findDetour(address string) string {
	for _, checks := range [...]*sync.Map{&t.slowRoutes, &t.routeChecks} {
		if check, isFound := checks.Load(address); isFound {
			if intermediary := check.(*routeCheck).intermediary.Load(); intermediary != nil {
				return *intermediary
			}
		}
	}
	return ""
}

// listIntermediaries requires EnableDetours. Those that need a detour themselves are last, because they may forward
// pings and nothing larger.
func (t *Transport) listIntermediaries(address string) []string {
	var direct, detoured []string
	for _, candidate := range (*t.topology.Load()).ListIntermediaries(address) {
		switch {
		case candidate == address || candidate == t.ownAddress:
		case t.findDetour(candidate) == "":
			direct = append(direct, candidate)
		default:
			detoured = append(detoured, candidate)
		}
	}
	return append(direct, detoured...)
}

func (t *Transport) startDetour(check *routeCheck, address, intermediary string) {
	if check.intermediary.Swap(&intermediary) == nil {
		t.logger.Warn("calling an unreachable peer through another node", "peer", address, "intermediary", intermediary)
		t.failConnections(address, errDetour)
	}
}

func (t *Transport) endRouteCheck(address string) {
	if check, isFound := t.routeChecks.Load(address); isFound {
		t.routeChecks.CompareAndDelete(address, check)
		check.(*routeCheck).cancel()
	}
}

// checkRoute maintains a detour to address until it responds directly or has no intermediaries. It returns at once
// if another goroutine is doing so.
func (t *Transport) checkRoute(address string) {
	if t.topology.Load() == nil || address == t.ownAddress || t.lifetime.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.lifetime)
	defer cancel()
	check := &routeCheck{cancel: cancel}
	if _, isRunning := t.routeChecks.LoadOrStore(address, check); isRunning {
		return
	}
	defer t.routeChecks.CompareAndDelete(address, check)
	go t.pingDirectly(ctx, address) // A peer that only holds a call ends the check before its turn.
	for isFirst := true; ctx.Err() == nil; _ = host.Sleep(ctx, routeCheckInterval) {
		if len(t.listIntermediaries(address)) == 0 {
			return
		}
		endTurn := t.waitForRouteCheckTurn(ctx, !isFirst && check.intermediary.Load() == nil)
		isFirst = false
		delay := directPingLead
		for _, candidate := range t.listIntermediaries(address) {
			if t.pingRoutes(ctx, address, candidate, delay) && ctx.Err() == nil {
				t.startDetour(check, address, candidate)
				break
			}
			delay = 0
		}
		endTurn()
	}
	// A slow route answers a ping as soon as a detour has taken its load, so calls would alternate between the two.
	if intermediary := check.intermediary.Load(); intermediary != nil {
		t.maintainProbedDetour(t.lifetime, Peer{Address: address}, ProbeLimits{TransferSize: DefaultProbeSize}, intermediary)
	}
}

// waitForRouteCheckTurn makes this node check one route at a time, after a random delay. When a zone fails, every node
// checks each of its peers there, and those pings would grow with the square of the cluster's size. A node that has a
// detour is in a partial partition instead, and needs its other detours at once. So it checks maxConcurrentChecks
// routes at a time, unless hasFailed says that no intermediary reached the peer in the previous attempt.
func (t *Transport) waitForRouteCheckTurn(ctx context.Context, hasFailed bool) (endTurn func()) {
	isUrgent := func() bool { return !hasFailed && len(listRouteChecks(&t.routeChecks, true)) > 0 }
	if !isUrgent() {
		endTurn = acquireSlot(ctx, t.routeCheckTurn)
		if !isUrgent() {
			_ = host.Sleep(ctx, (*t.topology.Load()).DrawRouteCheckDelay())
			return endTurn
		}
		endTurn()
	}
	return acquireSlot(ctx, t.routeCheckSlots)
}

// acquireSlot waits for space in slots, or until ctx ends.
func acquireSlot(ctx context.Context, slots chan struct{}) (release func()) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }
	case <-ctx.Done():
		return func() {}
	}
}

// pingRoutes pings address directly and, after delay, through intermediary. It reports whether the latter was answered.
// A direct response ends ctx.
func (t *Transport) pingRoutes(ctx context.Context, address, intermediary string, delay time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, delay+forwardedPingTimeout)
	defer cancel()
	destination := route{address: address, lane: ControlLane}
	var forwardedPing errgroup.Group
	forwardedPing.Go(func() error {
		if err := cmp.Or(host.Sleep(ctx, delay), ctx.Err()); err != nil {
			return err
		}
		_, err := t.callThrough(ctx, intermediary, destination, pingMethod.encodeRequest(&Empty{}))
		return err
	})
	// A refused dial is repeated, because a process that starts meanwhile would answer only the forwarded ping.
	for ; ctx.Err() == nil; _ = host.Sleep(ctx, directPingLead/2) {
		t.pingDirectly(ctx, address)
	}
	return forwardedPing.Wait() == nil
}

// pingDirectly has no result, because any response ends the check of address.
func (t *Transport) pingDirectly(ctx context.Context, address string) {
	_, _ = t.callDirectly(ctx, route{address: address, lane: ControlLane}, pingMethod.encodeRequest(&Empty{}))
}

// callThrough has the node at intermediary make the call to destination.
func (t *Transport) callThrough(
	ctx context.Context, intermediary string, destination route, request *frame,
) (*frame, error) {
	outgoing := forwardMethod.encodeRequest(&forwardRequest{
		Attachment: request.attachment, Address: destination.address, Lane: destination.lane,
		Method: request.method, Body: request.body, NodeHash: request.nodeHash,
	})
	incoming, err := t.callDirectly(ctx, route{address: intermediary, lane: destination.lane}, outgoing)
	if err != nil {
		return nil, err
	}
	response, err := decodeMessage[forwardResponse](incoming)
	if err != nil {
		return nil, err
	}
	return &frame{body: response.Body, attachment: response.Attachment}, nil
}

func (t *Transport) handleForward(ctx context.Context, request *forwardRequest) (*forwardResponse, error) {
	if err := t.checkCaller(ctx, request.Method); err != nil {
		return nil, err
	}
	if len((*t.topology.Load()).ListIntermediaries(request.Address)) == 0 {
		return nil, fmt.Errorf("cannot forward a call to %q, which is not the address of a live member", request.Address)
	}
	incoming, err := t.callDirectly(ctx, route{address: request.Address, lane: request.Lane, isForwarded: true}, &frame{
		method: request.Method, body: request.Body, attachment: Attachment{Parts: [][]byte{request.Data}},
		nodeHash: request.NodeHash,
	})
	if err != nil {
		return nil, err
	}
	return &forwardResponse{Attachment: Attachment{Parts: [][]byte{incoming.attachment.Data}}, Body: incoming.body}, nil
}
