package ingest

import (
	"strings"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
)

// limitError is the cause of a refusal that Config.RecordRejection has recorded.
type limitError string

func (e limitError) Error() string { return string(e) }

// findLimitedServices measures a scanned request, once. It returns the services that the caller must remove, or nil. If
// limits reject all services, it refuses the request.
func (e *export) findLimitedServices(
	requestSize int, batch *summary.Batch, result otlp.ScanResult,
) (map[string]bool, error) {
	findRejections := e.receiver.config.FindRejections
	if e.isMeasured || findRejections == nil || batch.SpanCount == 0 {
		return nil, nil
	}
	e.isMeasured = true
	rejection := findRejections(requestSize, batch)
	if len(rejection.Services) == 0 {
		return nil, nil
	}
	e.receiver.config.RecordRejection(rejection)
	e.limitReason, e.offeredSpanCount = strings.Join(rejection.Reasons, "; "), batch.SpanCount+result.RejectedSpans
	if !rejection.HasOthers {
		return nil, &requestError{refused, limitError(e.limitReason)}
	}
	e.limitedServices = rejection.Services
	return rejection.Services, nil
}

// removeServices makes the rest of request, which a scan has accepted, the payload.
func (e *export) removeServices(request []byte, services map[string]bool) error {
	remainder, err := e.memory.Allocate(len(request))
	if err != nil {
		return err
	}
	remainder = remainder[:0]
	otlp.VisitResources(request, func(serviceName, field []byte) {
		if !services[quota.NormalizeName(string(serviceName))] {
			remainder = append(remainder, field...)
		}
	})
	e.memory.Free(e.payload)
	e.payload, e.compression = remainder, otlp.None
	return nil
}

// addLimitedSpans returns the result of the last scan, with the spans that removeServices has removed.
func (e *export) addLimitedSpans(result otlp.ScanResult) otlp.ScanResult {
	if e.limitReason != "" {
		result.RejectedSpans = e.offeredSpanCount - e.spanCount
		result.RejectionReason = strings.TrimSuffix(e.limitReason+"; "+result.RejectionReason, "; ")
	}
	return result
}
