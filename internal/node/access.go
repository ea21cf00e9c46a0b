package node

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/http"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/security"
	"flowdedup/internal/query/audit"
)

// The methods of this file apply Config.Guard, which is nil on a node without credentials.

func (n *Node) getPeerNetwork() host.Network {
	if n.Guard == nil {
		return n.Host.Network
	}
	return n.Guard.WrapNetwork(n.Host.Network)
}

func (n *Node) wrapListener(listener net.Listener, protocol string) net.Listener {
	if n.Guard == nil {
		return listener
	}
	return n.Guard.WrapListener(listener, protocol)
}

func (n *Node) requireRight(right credential.Right, handler http.Handler) http.Handler {
	if n.Guard == nil {
		return handler
	}
	return n.Guard.RequireRight(right, handler)
}

func (n *Node) newAuditLog() *audit.Log {
	log := &audit.Log{Node: n.ID, Logger: n.Logger, File: n.AuditLog}
	if n.Guard != nil {
		log.GetClientName = n.Guard.GetClientName
	}
	return log
}

func (n *Node) authorizeIngest(authorization string, state *tls.ConnectionState, grant *security.Grant) error {
	if n.Guard == nil {
		return nil
	}
	return n.Guard.Authorize(credential.Ingest, authorization, state, grant)
}

func (n *Node) routeForeignHost(request *http.Request) http.Handler {
	if n.Guard != nil || n.IsInsecure {
		return nil
	}
	return security.RouteForeignHost(request)
}

func (n *Node) restrictHost(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		cmp.Or(n.routeForeignHost(request), handler).ServeHTTP(writer, request)
	})
}
