package security

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/credential"
)

// addClient gives the ingest right to a token and a certificate, until the next reload.
func addClient(guard *Guard, token string, lifetime time.Duration) *tls.ConnectionState {
	current, rights := guard.current.Load(), []credential.Right{credential.Ingest}
	certificate := &x509.Certificate{NotAfter: time.Now().Add(lifetime)}
	certificate.Subject.CommonName = "added"
	current.tokenRights[credential.HashToken(token)], current.subjectRights["added"] = rights, rights
	return &tls.ConnectionState{
		PeerCertificates: []*x509.Certificate{certificate},
		VerifiedChains:   [][]*x509.Certificate{{certificate, current.authorities[0]}},
	}
}

func TestGrantEndsWithItsTokenOrCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(t)
		state := addClient(guard, "token", time.Second)
		var tokenGrant, certificateGrant Grant
		require.NoError(t, guard.Authorize(credential.Ingest, "Bearer token", nil, &tokenGrant))
		require.Error(t, guard.Authorize(credential.Ingest, "Bearer other", nil, &tokenGrant))
		require.Error(t, guard.Authorize(credential.Ingest, "", nil, &tokenGrant))
		require.NoError(t, guard.Authorize(credential.Ingest, "", state, &certificateGrant))
		time.Sleep(time.Second)
		require.Error(t, guard.Authorize(credential.Ingest, "", state, &certificateGrant))
	})
}

func TestGrantEndsOnlyWithAReloadThatChangesRights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(t)
		state := addClient(guard, "token", time.Hour)
		var tokenGrant, certificateGrant Grant
		require.NoError(t, guard.Authorize(credential.Ingest, "Bearer token", nil, &tokenGrant))
		require.NoError(t, guard.Authorize(credential.Ingest, "", state, &certificateGrant))
		go func() { _ = guard.Run(t.Context()) }()
		time.Sleep(reloadInterval + time.Millisecond)
		require.Error(t, guard.Authorize(credential.Ingest, "Bearer token", nil, &tokenGrant))
		require.Error(t, guard.Authorize(credential.Ingest, "", state, &certificateGrant))
		generation := guard.current.Load().generation
		time.Sleep(2 * reloadInterval)
		require.Equal(t, generation, guard.current.Load().generation)
	})
}
