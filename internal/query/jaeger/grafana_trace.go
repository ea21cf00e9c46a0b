package jaeger

import (
	"context"
	"fmt"
	"net/http"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
)

func (r *reader) streamJaegerTrace(ctx context.Context, output *query.ResponseStream) error {
	// Jaeger's trace IDs may omit leading zeros.
	var id model.TraceID
	if err := id.UnmarshalText(fmt.Appendf(nil, "%032s", r.Parameters.GetText("trace_id"))); err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	// Grafana can send the range of its search, in which an ID with several windows may have a later one.
	searched := model.TimeRange{
		From: model.Time(r.Parameters.GetCount("start", 0) / microsecondsPerMillisecond),
		To:   model.Time(r.Parameters.GetCount("end", 0)/microsecondsPerMillisecond) + 1,
	}
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	trace, err := r.ReadTrace(ctx, id, true, searched, model.TimeRange{To: query.MaxTime})
	if err != nil {
		return err
	}
	output.AppendText(`{"data":[`)
	err = r.writeJaegerTrace(ctx, output, trace)
	output.AppendText(`],"total":1}`)
	return err
}

// writeJaegerTrace writes a Trace. Its processes follow all its spans and can be as large, so the trace is
// read again for them.
func (r *reader) writeJaegerTrace(ctx context.Context, output *query.ResponseStream, trace *records.Trace) error {
	rewriterSize := 0
	defer func() { r.FreeMemory(rewriterSize) }()
	rewriter, err := NewIDRewriter(trace.Spans, records.MaxPartSize, func(size int) error {
		r.Gate.YieldToRequests()
		rewriterSize += size
		return r.RetainMemory(ctx, size)
	})
	if err != nil {
		return err
	}
	output.AppendText(`{"traceID":"` + trace.Member.Trace.ID.String() + `","spans":[`)
	var writeError error
	encoder := Encoder{
		Rewriter: rewriter, ProcessTags: r.listProcessTags(trace), Flush: output.NewFlusher(&writeError),
	}
	writeParts := func(appendPart func(output, part []byte) []byte) error {
		return trace.Spans.VisitParts(records.MaxPartSize, func(part []byte) error {
			output.Buffer = appendPart(output.Buffer, part)
			return writeError
		})
	}
	if err := writeParts(encoder.AppendSpans); err != nil {
		return err
	}
	output.AppendText(`],"processes":{`)
	defer output.AppendText("}}")
	return writeParts(encoder.AppendProcesses)
}

// listProcessTags returns the tags of the record of trace, if it has one, and its state unless it is stored.
func (r *reader) listProcessTags(trace *records.Trace) (tags []otlp.Tag) {
	if trace.State != api.OpenTrace {
		tags = query.ListRecordTags(trace.Member.Record, r.State.Settings)
	}
	if trace.State != api.StoredTrace {
		tags = append(tags, otlp.Tag{Key: api.TraceStateKey, Value: string(trace.State)})
	}
	return tags
}
