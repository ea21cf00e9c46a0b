package tempo

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
)

const (
	protobufType = "application/protobuf"
	// The fields of a TraceByIDResponse, and the status of an incomplete trace.
	traceField, statusField, messageField = 1, 3, 4
	partialStatus                         = 1

	openMessage = "The window of this trace is still open, so further spans can arrive."
)

// readTrace also selects the response's content type.
func (r *reader) readTrace(
	ctx context.Context, output *query.ResponseStream,
) (_ *records.Trace, isProtobuf bool, _ error) {
	isProtobuf = strings.Contains(r.Parameters.GetHeader().Get("Accept"), protobufType)
	if isProtobuf {
		output.SetHeader("Content-Type", protobufType)
	}
	trace, err := viewer.ReadTrace(ctx, &r.Reader, r.getTimeRange())
	return trace, isProtobuf, err
}

// streamV1Trace writes a Trace, whose protobuf encoding is that of a TracesData.
func (r *reader) streamV1Trace(ctx context.Context, output *query.ResponseStream) error {
	trace, isProtobuf, err := r.readTrace(ctx, output)
	if err != nil {
		return err
	}
	if isProtobuf {
		return viewer.VisitParts(ctx, &r.Request, trace, output.WriteBytes)
	}
	output.AppendText(`{"batches":[`)
	defer output.AppendText("]}")
	return viewer.WriteJSON(ctx, &r.Request, output, trace, otlpjson.Flusher.AppendResourceSpansProtoJSON)
}

// streamV2Trace writes a TraceByIDResponse.
func (r *reader) streamV2Trace(ctx context.Context, output *query.ResponseStream) error {
	trace, isProtobuf, err := r.readTrace(ctx, output)
	if err != nil {
		return err
	}
	if isProtobuf {
		return r.writeV2Protobuf(ctx, output, trace)
	}
	output.AppendText("{")
	if trace.State == api.OpenTrace {
		output.AppendText(`"status":"PARTIAL","message":` + strconv.Quote(openMessage) + ",")
	}
	output.AppendText(`"trace":{"resourceSpans":[`)
	defer output.AppendText("]}}")
	return viewer.WriteJSON(ctx, &r.Request, output, trace, otlpjson.Flusher.AppendResourceSpansProtoJSON)
}

// writeV2Protobuf writes each part as an occurrence of traceField. A decoder merges those, so the size of the trace
// need not be known in advance.
func (r *reader) writeV2Protobuf(ctx context.Context, output *query.ResponseStream, trace *records.Trace) error {
	appendPrefix := func(number protowire.Number, wireType protowire.Type, value int) {
		output.Buffer = protowire.AppendVarint(protowire.AppendTag(output.Buffer, number, wireType), uint64(value))
	}
	if trace.State == api.OpenTrace {
		appendPrefix(statusField, protowire.VarintType, partialStatus)
		appendPrefix(messageField, protowire.BytesType, len(openMessage))
		output.AppendText(openMessage)
	}
	appendPrefix(traceField, protowire.BytesType, 0) // An open trace can have no readable span yet.
	return viewer.VisitParts(ctx, &r.Request, trace, func(part []byte) error {
		appendPrefix(traceField, protowire.BytesType, len(part))
		return output.WriteBytes(part)
	})
}
