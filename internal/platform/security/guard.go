// Package security encrypts a node's connections and authenticates its peers and clients.
//
// A Guard holds an immutable snapshot of the node's credential directory, which it reads again periodically.
//
// Invariants:
//   - A snapshot is replaced only by a complete and consistent one, so a partly copied directory has no effect.
//   - Each request is checked against the current snapshot, so a revocation also applies to open connections.
//   - Only a certificate for credential.PeerName is accepted on a peer connection, in either direction.
//   - No error or log line contains a token or a key.
package security

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
)

const reloadInterval = 2 * time.Second

// Config configures a Guard.
type Config struct {
	// Directory is the node's credential directory.
	Directory string
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Guard applies a node's credentials to its listeners, peer connections and requests.
type Guard struct {
	config            Config
	current           atomic.Pointer[snapshot]
	isReloadFailing   prometheus.Gauge
	deniedRequests    *prometheus.CounterVec
	handshakeFailures prometheus.Counter
	clientExpiries    clientExpiries
	// lastWarningMinute is the Unix minute of the last log line about a peer handshake.
	lastWarningMinute atomic.Int64
}

// New reads config.Directory.
func New(config Config) (*Guard, error) {
	initial, err := readSnapshot(config.Directory)
	if err != nil {
		return nil, err
	}
	factory := metric.NewFactory(config.Metrics, "flowdedup_")
	guard := &Guard{
		config:          config,
		isReloadFailing: factory.NewGauge("credentials_reload_failing", "1 while the credential directory is invalid."),
		deniedRequests: factory.NewCounterVector(
			"denied_requests_total", "Requests without the right that they require.", "right"),
		handshakeFailures: factory.NewCounter("peer_handshake_failures_total", "Failed TLS handshakes on peer connections."),
	}
	guard.current.Store(initial)
	factory.AddGauge("certificate_expiry_timestamp_seconds", "Earliest expiry in the node's certificate chain.",
		func() float64 { return float64(guard.current.Load().expiry.Unix()) })
	factory.AddGaugeVector("client_certificate_expiry_timestamp_seconds",
		"Earliest expiry among a client's certificates that were used in the last 10 minutes, or expired in use.",
		[]string{"common_name"}, guard.clientExpiries.emitGauges)
	return guard, nil
}

// Run reloads the credential directory until ctx ends.
func (g *Guard) Run(ctx context.Context) error {
	lastFailure := ""
	for host.Sleep(ctx, reloadInterval) == nil {
		next, err := readSnapshot(g.config.Directory)
		if err != nil {
			if err.Error() != lastFailure {
				g.config.Logger.Error("cannot reload the credentials; the previous ones stay in use", "error", err)
			}
			lastFailure = err.Error()
			g.isReloadFailing.Set(1)
			continue
		}
		previous := g.current.Load()
		next.setGeneration(previous)
		g.current.Store(next)
		if !previous.certificate.Leaf.Equal(next.certificate.Leaf) {
			g.config.Logger.Info("loaded a new certificate", "expiry", next.expiry)
		}
		lastFailure = ""
		g.isReloadFailing.Set(0)
	}
	return nil
}

// IsCertificateValid reports whether the wall clock is within the validity period of the node's certificate chain.
func (g *Guard) IsCertificateValid() bool {
	current, now := g.current.Load(), time.Now()
	return !now.Before(current.validFrom) && !now.After(current.expiry)
}

// WrapListener returns a TLS listener for clients that offers protocol through ALPN.
func (g *Guard) WrapListener(listener net.Listener, protocol string) net.Listener {
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := g.current.Load().buildTLSConfig()
		config.NextProtos, config.ClientAuth = []string{protocol}, tls.VerifyClientCertIfGiven
		return config, nil
	}})
}
