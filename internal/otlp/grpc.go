package otlp

import (
	"slices"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"
)

// ExportMethod is the gRPC method that receives traces.
const ExportMethod = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"

// FindRetryDelay returns the delay in the RetryInfo detail of failure, if it has one.
func FindRetryDelay(failure *status.Status) (delay time.Duration, isFound bool) {
	for _, detail := range failure.Details() {
		if retryInfo, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			return retryInfo.GetRetryDelay().AsDuration(), true
		}
	}
	return 0, false
}

// DenialReason is the ErrorInfo.Reason of a retryable status whose cause is the request's credential.
const DenialReason = "CREDENTIAL_DENIED"

// IsDenial reports whether failure has an ErrorInfo detail with DenialReason.
func IsDenial(failure *status.Status) bool {
	return slices.ContainsFunc(failure.Details(), func(detail any) bool {
		errorInfo, _ := detail.(*errdetails.ErrorInfo)
		return errorInfo.GetReason() == DenialReason
	})
}
