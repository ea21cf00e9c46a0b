package records

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/store/registry"
)

// MaxPartSize limits the part of a trace that is converted at a time. The result can be many times larger.
const MaxPartSize = 256 << 10

func (r *Reader) streamTrace(ctx context.Context, output *query.ResponseStream) error {
	var id model.TraceID
	r.Parameters.ReadValue("trace_id", &id)
	start := r.Parameters.GetTime("window_start", 0)
	if start == 0 && r.Parameters.GetText("fingerprint") != "" {
		var err error
		start, err = r.findMemberStart(ctx, id)
		if err != nil {
			return err
		}
	}
	hint, recovers := r.Parameters.GetTime("time", 0), r.Parameters.GetFlag("recover")
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	var trace *Trace
	var err error
	switch {
	case start != 0:
		trace, err = r.ReadTrace(ctx, id, recovers, model.TimeRange{From: start, To: start + 1})
	case hint != 0:
		trace, err = r.readNearestWindow(ctx, id, recovers, hint)
	default:
		trace, err = r.ReadTrace(ctx, id, recovers, model.TimeRange{To: query.MaxTime})
	}
	if err != nil {
		return err
	}
	output.SetHeader(api.WindowStartHeader, trace.Member.Trace.Start.String())
	output.SetHeader(api.TraceStateHeader, string(trace.State))
	if trace.State == api.OpenTrace {
		output.SetHeader(api.ArrivalsToHeader, trace.ReadTo.String())
	}
	output.AppendText(`{"resourceSpans":[`)
	defer output.AppendText("]}")
	return writeResourceSpans(ctx, output, trace.Spans)
}

func (r *Reader) streamLateSpans(ctx context.Context, output *query.ResponseStream) error {
	var id model.TraceID
	r.Parameters.ReadValue("trace_id", &id)
	arrivals := model.TimeRange{To: query.MaxTime}
	if hint := r.Parameters.GetTime("time", 0); hint != 0 && r.Parameters.Err == nil && r.State.Archive.IsEnabled() {
		var err error
		arrivals, err = recovery.FindLateArrivals(ctx, &r.Request, id, hint)
		if err != nil {
			return err
		}
	}
	arrivals = r.Parameters.GetTimeRange("", arrivals)
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	spans, covered, err := recovery.ReadLateSpans(ctx, &r.Request, id, 0, arrivals, recovery.MaxLag)
	if err != nil {
		return err
	}
	output.SetHeader(api.ArrivalsFromHeader, covered.From.String())
	output.SetHeader(api.ArrivalsToHeader, covered.To.String())
	output.AppendText(`{"resourceSpans":[`)
	defer output.AppendText("]}")
	return r.writeLateSpans(ctx, output, id, arrivals, spans)
}

// findMemberStart returns the start of the window that id means in the trace_ids of the record that the parameters
// bucket and fingerprint identify.
func (r *Reader) findMemberStart(ctx context.Context, id model.TraceID) (start model.Time, _ error) {
	key := registry.RecordKey{Bucket: r.Parameters.GetTime("bucket", 0)}
	r.Parameters.ReadValue("fingerprint", &key.Fingerprint)
	if r.Parameters.Err != nil {
		return 0, r.Parameters.Err
	}
	records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.WithMembers)
	if err == nil && records[0] != nil {
		err = r.Registry.VisitMembers(ctx, records[0], func(page []model.TraceKey) error {
			r.RecordProgress()
			if index := slices.IndexFunc(page, func(member model.TraceKey) bool { return member.ID == id }); index >= 0 {
				start = page[index].Start
				return query.ErrScanDone
			}
			return nil
		})
	}
	if errors.Is(err, query.ErrScanDone) {
		return start, nil
	}
	if err != nil {
		return 0, err
	}
	return 0, query.NewError(http.StatusNotFound, "no record with this bucket and fingerprint has trace %s", id)
}

// writeResourceSpans appends trace to the open array of output.
func writeResourceSpans(ctx context.Context, output *query.ResponseStream, trace stored.Trace) error {
	return trace.VisitStoredParts(MaxPartSize, func(part []byte) error {
		if err := output.BeginElement(); err != nil {
			return err
		}
		return appendPart(ctx, output, part, otlpjson.Flusher.AppendResourceSpansJSON)
	})
}

// appendPart applies render, a JSON encoder of package otlp, to the buffer of output.
func appendPart(
	ctx context.Context, output *query.ResponseStream, part []byte,
	render func(flush otlpjson.Flusher, output, data []byte) ([]byte, error),
) (err error) {
	size := min(len(part)+len(part)/8, 2*MaxPartSize)
	if output.HasClient() {
		var writeError error
		output.Buffer, err = render(output.NewFlusher(&writeError), slices.Grow(output.Buffer, size), part)
		return cmp.Or(err, writeError)
	}
	// The JSON of a large span can be seven times as large, and growing a buffer in steps would copy it several times.
	if len(part) > MaxPartSize {
		size = otlpjson.MeasureJSON(part) + query.FlushSize
	}
	return query.RunConversion(ctx, size-jsonExpansion*len(part), func() (err error) {
		output.Buffer, err = render(nil, slices.Grow(output.Buffer, size), part)
		return err
	})
}

// HasMatchingPart reads trace until matches is true for a part.
func HasMatchingPart(trace stored.Trace, matches func(part []byte) (bool, error)) (bool, error) {
	err := trace.VisitParts(MaxPartSize, func(part []byte) error {
		isMatch, err := matches(part)
		if isMatch {
			return query.ErrScanDone
		}
		return err
	})
	if errors.Is(err, query.ErrScanDone) {
		return true, nil
	}
	return false, err
}

const (
	// maxDumpLineSize, with the line's end, is below the 1 MiB that the Collector reads by default.
	maxDumpLineSize = 1<<20 - 2
	// dumpPartSize is the usual protobuf size of a line. JSON is less than 16 times as large.
	dumpPartSize = 128 << 10
)

// streamDump writes each trace of the selected records once, as OTLP JSON Lines. It holds the key of
// every trace written. A further window of a trace ID is marked with its start.
func (r *Reader) streamDump(ctx context.Context, output *query.ResponseStream) error {
	isWritten, firstStarts := map[model.TraceKey]bool{}, map[model.TraceID]model.Time{}
	return r.streamSelection(ctx, output, registry.WithTraces, func(record *registry.Record) error {
		var members []model.TraceKey
		err := r.Registry.VisitMembers(ctx, record, func(page []model.TraceKey) error {
			members = append(members, page...)
			return nil
		})
		isMissing := func(member model.TraceKey) bool { return !isWritten[member] }
		r.RecordProgress()
		if err != nil || !slices.ContainsFunc(members, isMissing) {
			return err
		}
		return r.Registry.VisitTraces(ctx, record, func(trace stored.Trace) error {
			member := members[0]
			members = members[1:]
			if isWritten[member] {
				r.RecordProgress()
				return nil
			}
			if err := r.RetainMemory(ctx, query.EntryMemory); err != nil {
				return err
			}
			isWritten[member], firstStarts[member.ID] = true, cmp.Or(firstStarts[member.ID], member.Start)
			if firstStarts[member.ID] == member.Start {
				return writeDumpLines(ctx, output, trace)
			}
			return writeDumpLines(ctx, output, trace, otlp.Tag{Key: api.WindowStartKey, Value: member.Start.String()})
		})
	})
}

func writeDumpLines(
	ctx context.Context, output *query.ResponseStream, trace stored.Trace, attributes ...otlp.Tag,
) error {
	writeLine := func(part []byte) error {
		if err := appendPart(ctx, output, part, otlpjson.Flusher.AppendJSON); err != nil {
			return err
		}
		output.AppendText("\n")
		return output.FlushIfFull()
	}
	return trace.VisitParts(dumpPartSize, func(part []byte) error {
		if len(attributes) > 0 {
			part = stored.SetResourceAttributes(part, attributes)
		}
		if len(part) <= dumpPartSize/2 {
			return writeLine(part)
		}
		return stored.DivideJSONPart(part, maxDumpLineSize, writeLine)
	})
}
