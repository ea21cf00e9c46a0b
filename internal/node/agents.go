package node

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/host"
)

// A TLS handshake takes up to 1 ms of CPU time, so maxHandshakeRate for each core and second leaves over half of that
// time to the connected clients.
const (
	maxHandshakeRate  = 400
	maxHandshakeBurst = 64
)

// pacedListener leaves the connections beyond its rate in the kernel's queue, where they cost nothing.
type pacedListener struct {
	net.Listener
	limiter *rate.Limiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.limiter.Reserve().Delay())
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// With a long queue, every handshake would otherwise be for a client that has given up.
		if monitored := host.GetMonitoredConn(conn); monitored == nil || !monitored.IsClosedByPeer() {
			return conn, nil
		}
		_ = conn.Close()
	}
}

// paceHandshakes keeps a fleet that connects at once from overloading the node.
func (n *Node) paceHandshakes(listener net.Listener) net.Listener {
	if n.Guard == nil {
		return listener
	}
	return pacedListener{listener, rate.NewLimiter(rate.Limit(maxHandshakeRate*n.Gate.GetCoreCount()), maxHandshakeBurst)}
}

// describeForAgents returns this node with its OTLP/gRPC address. For a listener on every interface, that has the host
// of the peer address.
func (n *Node) describeForAgents() agentapi.Node {
	hostName, port, _ := net.SplitHostPort(n.getAdvertisedAddress(n.Listen.OTLPGRPC)) // Listen has accepted both.
	if hostName == "" || net.ParseIP(hostName).IsUnspecified() {
		hostName, _, _ = net.SplitHostPort(n.Listen.Peer)
	}
	return agentapi.Node{ID: n.ID, Zone: n.Zone, Address: net.JoinHostPort(hostName, port)}
}

func (p *pipeline) newAgentDirectory() *agentapi.Directory {
	n := p.node
	return agentapi.NewDirectory(agentapi.DirectoryConfig{
		View: n.metadata, Network: n.transport, Self: n.describeForAgents(), Process: n.process,
		CoreCount:   n.Gate.GetCoreCount(),
		IsAccepting: func() bool { return p.streams.GetStatus().IsWritable && p.checkAdmission() == nil },
	})
}
