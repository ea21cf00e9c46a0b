package security

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientExpiryIsThatOfTheOldestCertificateInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker clientExpiries
		useCertificates := func(expiries ...int64) map[string]float64 {
			for range 30 {
				time.Sleep(30 * time.Second)
				for _, expiry := range expiries {
					tracker.recordUse(&x509.Certificate{Subject: pkix.Name{CommonName: "agent"}, NotAfter: time.Unix(expiry, 0)})
				}
			}
			gauges := map[string]float64{}
			tracker.emitGauges(func(value float64, labelValues ...string) { gauges[labelValues[0]] = value })
			return gauges
		}
		require.Equal(t, map[string]float64{"agent": 1000}, useCertificates(2000, 1000, 2000))
		require.Equal(t, map[string]float64{"agent": 2000}, useCertificates(2000))
		require.Empty(t, useCertificates())
	})
}
