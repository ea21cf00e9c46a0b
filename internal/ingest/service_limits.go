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

// applyServiceLimits measures a scanned request, once. If limits reject some of its services, it makes the others the
// payload and reports that the caller must scan it again. If they reject all, it refuses the request.
func (e *export) applyServiceLimits(request []byte, batch *summary.Batch, result otlp.ScanResult) (bool, error) {
	findRejections := e.receiver.config.FindRejections
	if e.isMeasured || findRejections == nil || batch.SpanCount == 0 {
		return false, nil
	}
	e.isMeasured = true
	rejection := findRejections(request, batch)
	if len(rejection.Services) == 0 {
		return false, nil
	}
	e.receiver.config.RecordRejection(rejection)
	e.limitReason, e.offeredSpanCount = strings.Join(rejection.Reasons, "; "), batch.SpanCount+result.RejectedSpans
	if !rejection.HasOthers {
		return false, &requestError{refused, limitError(e.limitReason)}
	}
	remainder, err := e.memory.Allocate(len(request))
	if err != nil {
		return false, err
	}
	remainder = remainder[:0]
	otlp.VisitResources(request, func(serviceName, field []byte) {
		if !rejection.Services[quota.NormalizeName(string(serviceName))] {
			remainder = append(remainder, field...)
		}
	})
	e.memory.Free(e.payload)
	e.payload, e.compression = remainder, otlp.None
	return true, nil
}

// addLimitedSpans returns the result of the last scan, with the spans that applyServiceLimits has removed.
func (e *export) addLimitedSpans(result otlp.ScanResult) otlp.ScanResult {
	if e.limitReason != "" {
		result.RejectedSpans = e.offeredSpanCount - e.spanCount
		result.RejectionReason = strings.TrimSuffix(e.limitReason+"; "+result.RejectionReason, "; ")
	}
	return result
}
