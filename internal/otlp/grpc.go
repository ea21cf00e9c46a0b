package otlp

import (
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
