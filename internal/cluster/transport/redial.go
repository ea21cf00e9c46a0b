package transport

import (
	"net/netip"
	"strings"
	"time"
)

// minRedialInterval bounds the dials to a host name that keeps resolving to another node.
const minRedialInterval = time.Second

// checkResponder makes the next call to a host name resolve it again, if client may have reached another node than the
// one that now has that name. The pending calls of client continue.
func (t *Transport) checkResponder(destination route, client *clientConn, request *frame, callError error) {
	maxAge := idleInterval
	switch {
	case callError != nil && (IsClusterMismatch(callError) || strings.Contains(callError.Error(), otherNodeText)):
		maxAge = minRedialInterval
	case request.nodeHash != 0:
		client.isVerified.Store(true)
		return
	case client.isVerified.Load():
		return
	}
	if _, err := netip.ParseAddrPort(destination.address); err == nil || time.Since(client.dialedAt) < maxAge {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.clients[destination] == client {
		if delete(t.clients, destination); destination.lane == AppendLane {
			t.closeWhenIdle(client) // The other lanes have that check already.
		}
	}
}
