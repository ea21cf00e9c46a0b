package ingest

import (
	"strconv"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// acknowledgement is the result of a saved request.
type acknowledgement struct {
	arrival model.Time
	otlp.ScanResult
}

func (a acknowledgement) formatArrival() string { return strconv.FormatInt(int64(a.arrival), 10) }

// encodeResponse returns an ExportTraceServiceResponse.
func (a acknowledgement) encodeResponse(isJSON bool) []byte {
	var response collectorpb.ExportTraceServiceResponse
	if a.RejectionReason != "" {
		response.PartialSuccess = &collectorpb.ExportTracePartialSuccess{
			RejectedSpans: int64(a.RejectedSpans), ErrorMessage: a.RejectionReason,
		}
	}
	return encodeMessage(&response, isJSON)
}

// encodeMessage requires that the strings in message are valid UTF-8. Encoding then cannot fail.
func encodeMessage(message proto.Message, isJSON bool) (encoded []byte) {
	if isJSON {
		encoded, _ = protojson.Marshal(message)
	} else {
		encoded, _ = proto.Marshal(message)
	}
	return encoded
}
