package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxPendingHandshakes bounds the unauthenticated connections of a peer listener.
	maxPendingHandshakes = 4096
)

var errAuthorityRemoved = errors.New("the authority of the peer's certificate is no longer trusted")

// WrapNetwork returns a network whose connections use mutual TLS 1.3 with node certificates.
func (g *Guard) WrapNetwork(network host.Network) host.Network { return peerNetwork{g, network} }

type peerNetwork struct {
	guard     *Guard
	plaintext host.Network
}

func (n peerNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.plaintext.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := n.guard.newPeerConn(socket, tls.Client)
	if err := conn.runHandshake(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return conn, nil
}

func (n peerNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.plaintext.Listen(address)
	if err != nil {
		return nil, err
	}
	handshakes := connlimit.NewTable(connlimit.FitToDescriptors(maxPendingHandshakes, 16))
	return &peerListener{Listener: listener, guard: n.guard, handshakes: handshakes}, nil
}

type peerListener struct {
	net.Listener
	guard      *Guard
	handshakes *connlimit.Table
}

// Accept returns a connection whose first Read runs the handshake.
func (l *peerListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.handshakes.AddConnection(socket) {
			conn := l.guard.newPeerConn(socket, tls.Server)
			conn.releaseSlot = func() { l.handshakes.RemoveConnection(socket) }
			return conn, nil
		}
	}
}

// peerConn is a TLS connection between two nodes. It supports one reader and one writer at a time.
type peerConn struct {
	*tls.Conn
	guard  *Guard
	socket *recordBatcher
	// chains is nil until the handshake has verified the peer's certificate.
	chains      [][]*x509.Certificate
	releaseSlot func()
}

func (g *Guard) newPeerConn(socket net.Conn, newConn func(net.Conn, *tls.Config) *tls.Conn) *peerConn {
	config := g.current.Load().buildTLSConfig()
	config.MinVersion, config.ClientAuth = tls.VersionTLS13, tls.RequireAndVerifyClientCert
	config.ServerName = credential.PeerName
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return state.PeerCertificates[0].VerifyHostname(credential.PeerName)
	}
	batcher := &recordBatcher{Conn: socket}
	return &peerConn{Conn: newConn(batcher, config), guard: g, socket: batcher, releaseSlot: func() {}}
}

func (c *peerConn) runHandshake(ctx context.Context) error {
	defer c.releaseSlot()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := c.HandshakeContext(ctx); err != nil {
		c.guard.handshakeFailures.Inc()
		if minute := time.Now().Unix() / 60; c.guard.lastWarningMinute.Swap(minute) != minute {
			c.guard.config.Logger.Warn("peer TLS handshake failed", "peer", c.RemoteAddr().String(), "error", err)
		}
		return err
	}
	c.chains = c.ConnectionState().VerifiedChains
	return nil
}

func (c *peerConn) Read(buffer []byte) (int, error) {
	if c.chains == nil {
		if err := c.runHandshake(context.Background()); err != nil {
			return 0, err
		}
	}
	count, err := c.Conn.Read(buffer)
	if !c.guard.current.Load().hasTrustedRoot(c.chains) {
		return 0, errAuthorityRemoved
	}
	return count, err
}

// Close omits the close_notify alert, whose write could block. The peer protocol's frames make truncation detectable.
func (c *peerConn) Close() error {
	c.releaseSlot()
	return c.socket.Close()
}
