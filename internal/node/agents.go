package node

import (
	"net"

	"flowdedup/internal/ingest/agentapi"
)

// describeForAgents returns this node with its OTLP/gRPC address. For a listener on every interface, that has the host
// of the peer address.
func (n *Node) describeForAgents() agentapi.Node {
	hostName, port, _ := net.SplitHostPort(n.getAdvertisedAddress(n.Listen.OTLPGRPC)) // Listen has accepted both.
	if hostName == "" || net.ParseIP(hostName).IsUnspecified() {
		hostName, _, _ = net.SplitHostPort(n.Listen.Peer)
	}
	return agentapi.Node{ID: n.ID, Zone: n.Zone, Address: net.JoinHostPort(hostName, port)}
}
