package query

import (
	"context"
	"fmt"
	"net/http"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/store/registry"
)

func (r *reader) streamJaegerTrace(ctx context.Context, output *responseStream) error {
	// Jaeger's trace IDs may omit leading zeros.
	var id model.TraceID
	if err := id.UnmarshalText(fmt.Appendf(nil, "%032s", r.parameters.getText("trace_id"))); err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	// Grafana can send the range of its search, in which an ID with several windows may have a later one.
	searched := model.TimeRange{
		From: model.Time(r.parameters.getCount("start", 0) / microsecondsPerMillisecond),
		To:   model.Time(r.parameters.getCount("end", 0)/microsecondsPerMillisecond) + 1,
	}
	if r.parameters.err != nil {
		return r.parameters.err
	}
	member, trace, err := r.readTrace(ctx, id, searched, model.TimeRange{To: maxTime})
	if err != nil {
		return err
	}
	output.appendText(`{"data":[`)
	err = r.writeJaegerTrace(ctx, output, member, trace)
	output.appendText(`],"total":1}`)
	return err
}

// writeJaegerTrace writes a jaeger.Trace. Its processes follow all its spans and can be as large, so the trace is
// read again for them.
func (r *reader) writeJaegerTrace(
	ctx context.Context, output *responseStream, member registry.Member, trace otlp.StoredTrace,
) error {
	rewriterSize := 0
	defer func() { r.freeMemory(rewriterSize) }()
	rewriter, err := jaeger.NewIDRewriter(trace, maxPartSize, func(size int) error {
		r.handler.config.Gate.YieldToRequests()
		rewriterSize += size
		return r.retainMemory(ctx, size)
	})
	if err != nil {
		return err
	}
	output.appendText(`{"traceID":"` + member.Trace.ID.String() + `","spans":[`)
	var writeError error
	encoder := jaeger.Encoder{
		Rewriter: rewriter, ProcessTags: listRecordTags(member.Record), Flush: output.newFlusher(&writeError),
	}
	writeParts := func(appendPart func(output, part []byte) []byte) error {
		return trace.VisitParts(maxPartSize, func(part []byte) error {
			output.buffer = appendPart(output.buffer, part)
			return writeError
		})
	}
	if err := writeParts(encoder.AppendSpans); err != nil {
		return err
	}
	output.appendText(`],"processes":{`)
	defer output.appendText("}}")
	return writeParts(encoder.AppendProcesses)
}

// listRecordTags returns the process tags by which a user finds record, which stores the trace.
func listRecordTags(record registry.RecordKey) []otlp.Tag {
	return []otlp.Tag{
		{Key: api.FingerprintKey, Value: record.Fingerprint.String()}, {Key: api.BucketKey, Value: record.Bucket.String()},
	}
}
