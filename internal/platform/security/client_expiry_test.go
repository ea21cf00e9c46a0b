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

func TestCertificateThatExpiresInUseIsReportedUntilItIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker clientExpiries
		recordUse := func(name string, expiry time.Time) {
			tracker.recordUse(&x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: expiry})
		}
		listExpired := func() (names []string) {
			tracker.emitGauges(func(value float64, labelValues ...string) {
				if int64(value) < time.Now().Unix() {
					names = append(names, labelValues...)
				}
			})
			return names
		}
		expiry := time.Now().Add(time.Hour)
		recordUse("stopped", expiry)
		time.Sleep(59 * time.Minute)
		recordUse("renewed", expiry)
		recordUse("denied", expiry)
		time.Sleep(72 * time.Hour)
		require.ElementsMatch(t, []string{"renewed", "denied"}, listExpired())
		recordUse("renewed", expiry.AddDate(1, 0, 0))
		require.Equal(t, []string{"denied"}, listExpired())
		time.Sleep(5 * 24 * time.Hour)
		require.Empty(t, listExpired())
	})
}
