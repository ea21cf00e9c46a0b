// Package host puts a node's clock, network and disk behind interfaces, so that the simulation
// can run the production code under injected faults.
//
// Timers, timeouts and elapsed-time measurements use package time directly: the simulation
// virtualizes them in the Go runtime.
package host

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Host is the environment of one node.
type Host struct {
	Clock   Clock
	Network Network
	Disk    vfs.FS
	// Resolver is nil if a name always means the same machine.
	Resolver Resolver
	// Archive is nil without an archive.
	Archive ObjectStore
}

// Resolver is implemented by net.Resolver.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, name string) ([]netip.Addr, error)
}

// Clock is the source of cluster time on one machine.
type Clock interface {
	// GetWallTime returns the wall clock, which may be wrong and may jump.
	GetWallTime() time.Time
	// GetMonotonicTime returns the time since an arbitrary origin. It never decreases.
	GetMonotonicTime() time.Duration
}

// Network opens reliable byte streams between "host:port" addresses.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NewSystemHost returns the operating system's clock, TCP stack and file system.
func NewSystemHost() Host {
	return Host{
		Clock: systemClock{origin: time.Now()}, Network: tcpNetwork{}, Disk: vfs.Default, Resolver: net.DefaultResolver,
	}
}

// Sleep waits for duration. It returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type systemClock struct{ origin time.Time }

func (systemClock) GetWallTime() time.Time { return time.Now() }

func (c systemClock) GetMonotonicTime() time.Duration { return time.Since(c.origin) }

type tcpNetwork struct{}

func (tcpNetwork) Listen(address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &tcpListener{Listener: listener, wrapConnection: wrapConnection}, nil
}

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := systemDialer.dialAddress(ctx, address)
	if socket, ok := conn.(*net.TCPConn); ok {
		return wrapConnection(socket), nil
	}
	return conn, err
}

type tcpListener struct {
	net.Listener
	wrapConnection func(*net.TCPConn) net.Conn
}

func (l *tcpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, ok := conn.(*net.TCPConn); ok {
		return l.wrapConnection(socket), nil
	}
	return conn, err
}
