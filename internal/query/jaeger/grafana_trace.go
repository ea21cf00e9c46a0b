package jaeger

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
)

func (r *reader) streamJaegerTrace(ctx context.Context, output *query.ResponseStream) error {
	// Grafana can send the range of its search, in which an ID with several windows may have a later one.
	searched := model.TimeRange{
		From: model.Time(r.Parameters.GetCount("start", 0) / microsecondsPerMillisecond),
		To:   model.Time(r.Parameters.GetCount("end", 0)/microsecondsPerMillisecond) + 1,
	}
	trace, err := viewer.ReadTrace(ctx, &r.Reader, searched)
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
	rewriter, freeMemory, err := viewer.RetainIDRewriter(ctx, &r.Request, trace.Spans)
	defer freeMemory()
	if err != nil {
		return err
	}
	output.AppendText(`{"traceID":"` + trace.Member.Trace.ID.String() + `","spans":[`)
	var writeError error
	encoder := Encoder{
		Rewriter: rewriter, ProcessTags: viewer.ListResourceTags(trace, r.State.Settings),
		Flush: output.NewFlusher(&writeError),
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
