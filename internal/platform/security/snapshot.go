package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"flowdedup/internal/platform/credential"
)

// snapshot is the content of a credential directory.
type snapshot struct {
	certificate tls.Certificate
	// The certificate's chain is valid from validFrom to expiry.
	validFrom, expiry time.Time
	authorities       []*x509.Certificate
	pool              *x509.CertPool
	tokenRights       map[credential.TokenHash][]credential.Right
	subjectRights     map[string][]credential.Right
	// tokenClients and subjectClients have the names of the clients, in ascending order.
	tokenClients   map[credential.TokenHash][]string
	subjectClients map[string][]string
	// generation changes with the authorities and the rights, which ends every Grant.
	generation uint64
}

// setGeneration follows the reading of a snapshot that replaces previous.
func (s *snapshot) setGeneration(previous *snapshot) {
	s.generation = previous.generation
	if !s.pool.Equal(previous.pool) || !maps.EqualFunc(s.tokenRights, previous.tokenRights, slices.Equal) ||
		!maps.EqualFunc(s.subjectRights, previous.subjectRights, slices.Equal) {
		s.generation++
	}
}

func readSnapshot(directory string) (*snapshot, error) {
	clients, err := credential.ReadClients(filepath.Join(directory, credential.ClientsFile))
	if err != nil {
		return nil, err
	}
	s := &snapshot{
		tokenRights: map[credential.TokenHash][]credential.Right{}, subjectRights: map[string][]credential.Right{},
		tokenClients: map[credential.TokenHash][]string{}, subjectClients: map[string][]string{},
	}
	for _, name := range slices.Sorted(maps.Keys(clients)) {
		client := clients[name]
		if client.TokenHash != nil {
			s.tokenRights[*client.TokenHash] = append(s.tokenRights[*client.TokenHash], client.Rights...)
			s.tokenClients[*client.TokenHash] = append(s.tokenClients[*client.TokenHash], name)
		}
		if client.CommonName != "" {
			s.subjectRights[client.CommonName] = append(s.subjectRights[client.CommonName], client.Rights...)
			s.subjectClients[client.CommonName] = append(s.subjectClients[client.CommonName], name)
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
	if err = s.verifyCertificate(); err != nil {
		return nil, fmt.Errorf("%s is not a valid node certificate: %w", path, err)
	}
	return s, nil
}

// verifyCertificate checks the node's own certificate as its peers will, and sets the validity period.
func (s *snapshot) verifyCertificate() error {
	options := x509.VerifyOptions{DNSName: credential.PeerName, Roots: s.pool, Intermediates: x509.NewCertPool()}
	intermediates, err := x509.ParseCertificates(slices.Concat(s.certificate.Certificate[1:]...))
	if err != nil {
		return err
	}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err := s.certificate.Leaf.Verify(options)
		if err != nil {
			return err
		}
		s.validFrom, s.expiry = getValidityStart(chains[0]), getExpiry(chains[0])
	}
	return nil
}

func getValidityStart(chain []*x509.Certificate) time.Time {
	return slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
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
