package security

import (
	"crypto/x509"
	"sync"
	"time"
)

const (
	// A certificate is in use for certificateUseTime after a request.
	certificateUseTime = 10 * time.Minute
	// useRefreshInterval keeps almost all requests from writing to the map.
	useRefreshInterval = time.Minute
	// A certificate that expires while in use is reported for expiredReportTime, since its client's requests are denied.
	expiredReportTime = 7 * 24 * time.Hour
)

// clientExpiries has, for each common name, the earliest expiry among the certificates in use.
type clientExpiries struct{ uses sync.Map }

type certificateUse struct{ expiry, usedAt time.Time }

// recordUse takes only the certificates of known clients, which bounds the map.
func (c *clientExpiries) recordUse(certificate *x509.Certificate) {
	value, _ := c.uses.Load(certificate.Subject.CommonName)
	last, _ := value.(certificateUse)
	age, order := time.Since(last.usedAt), certificate.NotAfter.Compare(last.expiry)
	if age > certificateUseTime || order < 0 || order == 0 && age > useRefreshInterval {
		c.uses.Store(certificate.Subject.CommonName, certificateUse{expiry: certificate.NotAfter, usedAt: time.Now()})
	}
}

func (c *clientExpiries) emitGauges(emit func(value float64, labelValues ...string)) {
	for name, value := range c.uses.Range {
		use := value.(certificateUse)
		age, expiresInUse := time.Since(use.usedAt), use.expiry.Sub(use.usedAt).Abs() <= certificateUseTime
		if age <= certificateUseTime || expiresInUse && age <= expiredReportTime {
			emit(float64(use.expiry.Unix()), name.(string))
		}
	}
}
