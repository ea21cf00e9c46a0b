package ingest

import (
	"strconv"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// Acknowledgement is the result of a saved request.
type Acknowledgement struct {
	// Arrival is zero for a spooled request.
	Arrival model.Time
	// AttemptCount and IsSpooled are set only by a Forwarder.
	AttemptCount int
	IsSpooled    bool
	otlp.ScanResult
}

func (a Acknowledgement) appendHeaders(fields []hpack.HeaderField) []hpack.HeaderField {
	if a.Arrival != 0 {
		fields = append(fields, hpack.HeaderField{Name: agentapi.ArrivalHeader, Value: strconv.Itoa(int(a.Arrival))})
	}
	if a.AttemptCount > 1 {
		fields = append(fields, hpack.HeaderField{Name: agentapi.AttemptsHeader, Value: strconv.Itoa(a.AttemptCount)})
	}
	if a.IsSpooled {
		fields = append(fields, hpack.HeaderField{Name: agentapi.SpooledHeader, Value: "true"})
	}
	return fields
}

// encodeResponse returns an ExportTraceServiceResponse.
func (a Acknowledgement) encodeResponse(isJSON bool) []byte {
	if a.RejectionReason == "" && !isJSON {
		return nil
	}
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
