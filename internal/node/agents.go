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

func (p *pipeline) newAgentDirectory() *agentapi.Directory {
	n := p.node
	return agentapi.NewDirectory(agentapi.DirectoryConfig{
		View: n.metadata, Network: n.transport, Self: n.describeForAgents(), Process: n.process,
		CoreCount:   n.Gate.GetCoreCount(),
		IsAccepting: func() bool { return p.streams.GetStatus().IsWritable && p.checkAdmission() == nil },
	})
}
