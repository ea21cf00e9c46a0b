package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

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

// writeJaegerTrace writes a jaeger.Trace. Its processes follow all its spans and can be as large, so a trace of
// several parts is read again for them.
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
	// The reservation for a part ends with its visit, so only small processes are kept.
	var keptPart *jaeger.Trace
	partCount, spanCount := 0, 0
	err = visitJaegerParts(ctx, trace, func(part *jaeger.Trace) (err error) {
		if partCount++; trace.ReadAt == nil && len(trace.Data) <= maxPartSize {
			keptPart = &jaeger.Trace{Processes: part.Processes}
		}
		for index := 0; index < len(part.Spans) && err == nil; index++ {
			rewriter.RewriteSpan(&part.Spans[index], spanCount)
			spanCount++
			err = cmp.Or(output.beginElement(), output.appendJSON(&part.Spans[index]))
		}
		return err
	})
	if err != nil {
		return err
	}
	output.appendText(`],"processes":{`)
	defer output.appendText("}}")
	if partCount == 1 && keptPart != nil {
		return writeJaegerProcesses(output, keptPart, member.Record)
	}
	return visitJaegerParts(ctx, trace, func(part *jaeger.Trace) error {
		return writeJaegerProcesses(output, part, member.Record)
	})
}

// setRecordTags adds the tags by which a user finds record, which stores the trace, to the processes of part.
func setRecordTags(part *jaeger.Trace, record registry.RecordKey) {
	for id, process := range part.Processes {
		process.SetTag(api.FingerprintKey, record.Fingerprint.String())
		process.SetTag(api.BucketKey, record.Bucket.String())
		part.Processes[id] = process
	}
}

func writeJaegerProcesses(output *responseStream, part *jaeger.Trace, record registry.RecordKey) error {
	setRecordTags(part, record)
	for _, id := range slices.Sorted(maps.Keys(part.Processes)) {
		if err := output.beginElement(); err != nil {
			return err
		}
		output.appendText(`"` + id + `":`)
		if err := output.appendJSON(part.Processes[id]); err != nil {
			return err
		}
	}
	return nil
}

// visitJaegerParts converts the parts of trace, with process IDs that are distinct in the whole trace.
func visitJaegerParts(ctx context.Context, trace otlp.StoredTrace, visit func(*jaeger.Trace) error) error {
	processCount := 0
	return trace.VisitParts(maxPartSize, func(data []byte) error {
		return useJaegerPart(ctx, data, processCount, func(part *jaeger.Trace) error {
			processCount += len(part.Processes)
			return visit(part)
		})
	})
}

// useJaegerPart passes the result of jaeger.ConvertTrace to use, within the read budget.
func useJaegerPart(ctx context.Context, data []byte, processCount int, use func(*jaeger.Trace) error) error {
	return runConversion(ctx, jaeger.EstimateMemory(data), func() error {
		part, err := jaeger.ConvertTrace(data, processCount)
		if err != nil {
			return err
		}
		return use(part)
	})
}
