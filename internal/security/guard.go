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
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/credential"
	"flowdedup/internal/host"
	"flowdedup/internal/metric"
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
		if previous := g.current.Swap(next); !previous.certificate.Leaf.Equal(next.certificate.Leaf) {
			g.config.Logger.Info("loaded a new certificate", "expiry", next.expiry)
		}
		lastFailure = ""
		g.isReloadFailing.Set(0)
	}
	return nil
}

// WrapListener returns a TLS listener for clients that offers protocol through ALPN.
func (g *Guard) WrapListener(listener net.Listener, protocol string) net.Listener {
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := g.current.Load().buildTLSConfig()
		config.NextProtos, config.ClientAuth = []string{protocol}, tls.VerifyClientCertIfGiven
		return config, nil
	}})
}

// snapshot is the content of a credential directory.
type snapshot struct {
	certificate   tls.Certificate
	expiry        time.Time
	authorities   []*x509.Certificate
	pool          *x509.CertPool
	tokenRights   map[credential.TokenHash][]credential.Right
	subjectRights map[string][]credential.Right
}

func readSnapshot(directory string) (*snapshot, error) {
	clients, err := credential.ReadClients(filepath.Join(directory, credential.ClientsFile))
	if err != nil {
		return nil, err
	}
	s := &snapshot{
		tokenRights: map[credential.TokenHash][]credential.Right{}, subjectRights: map[string][]credential.Right{},
	}
	for _, client := range clients {
		if client.TokenHash != nil {
			s.tokenRights[*client.TokenHash] = append(s.tokenRights[*client.TokenHash], client.Rights...)
		}
		if client.CommonName != "" {
			s.subjectRights[client.CommonName] = append(s.subjectRights[client.CommonName], client.Rights...)
		}
	}
	s.authorities, s.pool, err = credential.ReadAuthorities(filepath.Join(directory, credential.AuthoritiesFile))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, credential.CertificateFile)
	if s.certificate, err = credential.ReadKeyPair(path, filepath.Join(directory, credential.KeyFile)); err != nil {
		return nil, err
	}
	if s.expiry, err = s.verifyCertificate(); err != nil {
		return nil, fmt.Errorf("%s is not a valid node certificate: %w", path, err)
	}
	return s, nil
}

// verifyCertificate checks the node's own certificate as its peers will, and returns the expiry of its chain.
func (s *snapshot) verifyCertificate() (expiry time.Time, err error) {
	options := x509.VerifyOptions{DNSName: credential.PeerName, Roots: s.pool, Intermediates: x509.NewCertPool()}
	intermediates, err := x509.ParseCertificates(slices.Concat(s.certificate.Certificate[1:]...))
	if err != nil {
		return expiry, err
	}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err := s.certificate.Leaf.Verify(options)
		if err != nil {
			return expiry, err
		}
		expiry = getExpiry(chains[0])
	}
	return expiry, nil
}

func getExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// hasTrustedRoot reports whether one of chains, which an earlier snapshot may have verified, ends in an authority of s.
func (s *snapshot) hasTrustedRoot(chains [][]*x509.Certificate) bool {
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(s.authorities, chain[len(chain)-1].Equal)
	})
}

func (s *snapshot) buildTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{s.certificate}, RootCAs: s.pool, ClientCAs: s.pool,
		MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}
