package simhost

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"

	"flowdedup/internal/platform/host"
)

const firstEphemeralPort = 32768

// address is "machine:port".
type address string

func (address) Network() string { return "tcp" }

func (a address) String() string { return string(a) }

// Link describes the faults of one machine's network link. The zero value has none.
type Link struct {
	// Delay is added to the latency of the data that the machine sends.
	Delay time.Duration
	// BytesPerSecond, unless zero, limits what the machine sends on each connection.
	BytesPerSecond int
	// Destinations, unless nil, restricts BytesPerSecond to the connections with those machines.
	Destinations []*Machine
	// RefusesConnections makes the dials of other machines fail.
	RefusesConnections bool
}

// SetLink applies link to later writes and dials.
func (m *Machine) SetLink(link Link) { m.world.applyChange(func() { m.link = link }) }

type listener struct {
	process *process
	port    string
	changed signal
	backlog []*conn
}

// Listen ignores the host part of hostPort. Port 0 selects an unused port.
func (p *process) Listen(hostPort string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	world := p.machine.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	if port == "0" {
		port = p.machine.allocatePort()
	}
	if p.listeners[port] != nil {
		return nil, fmt.Errorf("listen on %s: %w", hostPort, syscall.EADDRINUSE)
	}
	l := &listener{process: p, port: port}
	l.changed.L = &world.mutex
	p.listeners[port] = l
	return l, nil
}

// Dial stalls while either direction is partitioned or the destination is powered off.
func (p *process) Dial(ctx context.Context, hostPort string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	established, err := p.connect(ctx, p.machine.world.GetMachine(name), port)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: address(hostPort), Err: err}
	}
	return established, nil
}

func (p *process) connect(ctx context.Context, destination *Machine, port string) (*conn, error) {
	source, world := p.machine, p.machine.world
	world.mutex.Lock()
	roundTrip := 2 * world.drawDelay(world.latency)
	world.mutex.Unlock()
	if err := host.Sleep(ctx, roundTrip); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, world.changed.lockAndBroadcast)()
	world.mutex.Lock()
	defer world.mutex.Unlock()
	for {
		isBlocked := world.blocked[route{source, destination}] || world.blocked[route{destination, source}]
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !p.isRunning():
			return nil, net.ErrClosed
		case isBlocked || source.isPaused || destination.isPoweredOff:
			world.changed.Wait()
		case destination.process == nil || destination.process.listeners[port] == nil,
			destination.link.RefusesConnections && source != destination:
			return nil, syscall.ECONNREFUSED
		default:
			client, server := newConn(source, source.allocatePort()), newConn(destination, port)
			client.peer, server.peer = server, client
			l := destination.process.listeners[port]
			l.backlog = append(l.backlog, server)
			l.changed.Broadcast()
			return client, nil
		}
	}
}

func (m *Machine) allocatePort() string {
	m.lastPort++
	return strconv.Itoa(m.lastPort)
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for l.process.isRunning() && l.process.listeners[l.port] == l {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		l.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.process.listeners[l.port] != l {
		return net.ErrClosed
	}
	delete(l.process.listeners, l.port)
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return address(net.JoinHostPort(l.process.machine.name, l.port)) }
