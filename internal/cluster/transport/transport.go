// Package transport multiplexes remote procedure calls between nodes over a host.Network.
//
// An idle connection costs one goroutine and a 1 KiB buffer, because every node of a large cluster
// is connected to hundreds of others.
package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
)

var (
	// ErrNotSent marks a call that failed before any of it was sent, so its handler did not run.
	ErrNotSent = errors.New("request not sent")

	errProtocolVersion = errors.New("unsupported peer protocol version")
	errDiscoveryOnly   = errors.New("the node has moved, and may not take part in the cluster yet")
	errUnresponsive    = errors.New("peer is unresponsive")
)

// clusterMismatchText is part of the protocol, because only the text of an error reaches the caller.
const clusterMismatchText = "caller belongs to cluster"

// Transport is a node's client and server for peer calls.
type Transport struct {
	network   host.Network
	logger    *slog.Logger
	clusterID atomic.Uint64
	// handlers maps method IDs to their handlers. The map is replaced, never modified.
	handlers atomic.Pointer[map[uint32]handler]

	isDiscoveryOnly atomic.Bool
	// formatVersion is the argument of SetFormatVersion, or zero.
	formatVersion atomic.Uint32
	// hasCurrentCaller belongs to checkRelease.
	hasCurrentCaller atomic.Bool

	gate *priority.Gate
	// callerCheck is nil until EnableCallerCheck.
	callerCheck atomic.Pointer[callerCheck]
	// idleWorkers passes a call to a goroutine that has finished an earlier one.
	idleWorkers     chan func()
	idleWorkerCount atomic.Int32

	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc

	startTime time.Time
	sentBytes atomic.Int64

	ownNode     model.NodeID
	ownNodeHash uint32
	ownAddress  string
	localCalls  chan localCall

	// topology is nil until EnableDetours.
	topology    atomic.Pointer[Topology]
	routeChecks sync.Map // address to *routeCheck
	slowRoutes  sync.Map // the same, for AvoidSlowRoute
	// routeCheckTurn is the lock of waitForRouteCheckTurn.
	routeCheckTurn chan struct{}
	// routeCheckSlots and probeSlots are semaphores of maxConcurrentChecks.
	routeCheckSlots, probeSlots chan struct{}
	// dialTimeouts maps an address to the *clientConn whose dial has timed out last, for dialTimeoutRetention.
	dialTimeouts sync.Map

	mutex   sync.Mutex
	clients map[route]*clientConn
}

// New returns a transport that dials through network. Call Serve to accept calls.
func New(network host.Network, logger *slog.Logger) *Transport {
	t := &Transport{network: network, logger: logger, clients: map[route]*clientConn{}, localCalls: make(chan localCall)}
	t.startTime, t.routeCheckTurn = time.Now(), make(chan struct{}, 1)
	t.idleWorkers = make(chan func())
	t.handlers.Store(&map[uint32]handler{})
	t.routeCheckSlots, t.probeSlots = make(chan struct{}, maxConcurrentChecks), make(chan struct{}, maxConcurrentChecks)
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	return t
}

// SetClusterID makes the transport reject calls from nodes that have set another ID.
func (t *Transport) SetClusterID(id uint64) { t.clusterID.Store(id) }

// GetClusterID returns the argument of the last SetClusterID, or zero.
func (t *Transport) GetClusterID() uint64 { return t.clusterID.Load() }

// SetDiscoveryOnly makes all calls from and to this node fail, except those of a Method with IsDiscovery.
func (t *Transport) SetDiscoveryOnly(isDiscoveryOnly bool) { t.isDiscoveryOnly.Store(isDiscoveryOnly) }

// IsClusterMismatch reports whether err is the error of a call to a node with another cluster ID.
func IsClusterMismatch(err error) bool {
	return err != nil && strings.Contains(err.Error(), clusterMismatchText)
}

// SetGate makes large frames on BulkLane yield to commits. It must precede Serve and the first call.
func (t *Transport) SetGate(gate *priority.Gate) { t.gate = gate }

// GetSentBytes returns the total size of the frames sent.
func (t *Transport) GetSentBytes() int64 { return t.sentBytes.Load() }

// Close closes every connection, cancels the running handlers and makes Serve return.
func (t *Transport) Close() { t.cancel() }

func (t *Transport) sendFrame(ctx context.Context, conn *frameConn, outgoing *frame) error {
	return conn.writeFrame(ctx, t.completeFrame(outgoing))
}

// completeFrame sets the fields of outgoing that depend on the sender, and counts it as sent.
func (t *Transport) completeFrame(outgoing *frame) *frame {
	outgoing.version = cmp.Or(outgoing.version, t.selectProtocolVersion())
	if !outgoing.isAnonymous {
		outgoing.clusterID = t.clusterID.Load()
	}
	t.sentBytes.Add(int64(frameHeaderSize + len(outgoing.body) + outgoing.getAttachmentSize()))
	return outgoing
}
