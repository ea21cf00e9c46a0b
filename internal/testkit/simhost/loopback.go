package simhost

import (
	"context"
	"net"

	"flowdedup/internal/platform/host"
)

// Loopback is an in-memory listener without latency. Unlike in gRPC's bufconn, a deadline of its connections cannot
// expire after it has been replaced.
type Loopback struct {
	net.Listener
	network host.Network
}

// NewLoopback returns a listener in a World of its own.
func NewLoopback() *Loopback {
	world := NewWorld(1)
	world.SetNetworkLatency(Latency{})
	network := world.GetMachine("loopback").Start().Network
	listener, err := network.Listen(":1")
	if err != nil {
		panic(err) // A new machine has no port in use.
	}
	return &Loopback{Listener: listener, network: network}
}

// DialContext connects to l.
func (l *Loopback) DialContext(ctx context.Context) (net.Conn, error) {
	return l.network.Dial(ctx, l.Addr().String())
}
