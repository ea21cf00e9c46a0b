package query

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// maxPartSize limits the part of a trace that is converted at a time. The result can be many times larger.
const maxPartSize = 256 << 10

func (r *reader) streamTrace(ctx context.Context, output *responseStream) error {
	var id model.TraceID
	r.parameters.readValue("trace_id", &id)
	starts := model.TimeRange{From: r.parameters.getTime("window_start", 0), To: maxTime}
	if starts.From == 0 && r.parameters.getText("fingerprint") != "" {
		var err error
		if starts.From, err = r.findMemberStart(ctx, id); err != nil {
			return err
		}
	}
	if starts.From != 0 {
		starts.To = starts.From + 1
	}
	if r.parameters.err != nil {
		return r.parameters.err
	}
	member, trace, err := r.readTrace(ctx, id, starts)
	if err != nil {
		return err
	}
	output.setHeader("Flowdedup-Window-Start", member.Trace.Start.String())
	output.appendText(`{"resourceSpans":[`)
	err = writeResourceSpans(ctx, output, trace)
	output.appendText("]}")
	return err
}

// findMemberStart returns the start of the window that id means in the trace_ids of the record that the parameters
// bucket and fingerprint identify.
func (r *reader) findMemberStart(ctx context.Context, id model.TraceID) (start model.Time, _ error) {
	key := registry.RecordKey{Bucket: r.parameters.getTime("bucket", 0)}
	if r.parameters.readValue("fingerprint", &key.Fingerprint); r.parameters.err != nil {
		return 0, r.parameters.err
	}
	records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.WithMembers)
	if err == nil && records[0] != nil {
		err = r.Registry.VisitMembers(ctx, records[0], func(page []model.TraceKey) error {
			r.recordProgress()
			if index := slices.IndexFunc(page, func(member model.TraceKey) bool { return member.ID == id }); index >= 0 {
				start = page[index].Start
				return errScanDone
			}
			return nil
		})
	}
	if errors.Is(err, errScanDone) {
		return start, nil
	}
	if err != nil {
		return 0, err
	}
	return 0, newError(http.StatusNotFound, "no record with this bucket and fingerprint has trace %s", id)
}

// writeResourceSpans appends trace to the open array of output.
func writeResourceSpans(ctx context.Context, output *responseStream, trace otlp.StoredTrace) error {
	return trace.VisitStoredParts(maxPartSize, func(part []byte) error {
		if err := output.beginElement(); err != nil {
			return err
		}
		return appendPart(ctx, output, part, otlp.Flusher.AppendResourceSpansJSON)
	})
}

// appendPart applies render, a JSON encoder of package otlp, to the buffer of output.
func appendPart(
	ctx context.Context, output *responseStream, part []byte,
	render func(flush otlp.Flusher, output, data []byte) ([]byte, error),
) (err error) {
	size := min(len(part)+len(part)/8, 2*maxPartSize)
	if output.writer != nil {
		var writeError error
		output.buffer, err = render(output.newFlusher(&writeError), slices.Grow(output.buffer, size), part)
		return cmp.Or(err, writeError)
	}
	// The JSON of a large span can be seven times as large, and growing a buffer in steps would copy it several times.
	if len(part) > maxPartSize {
		size = otlp.MeasureJSON(part) + flushSize
	}
	return runConversion(ctx, size-jsonExpansion*len(part), func() (err error) {
		output.buffer, err = render(nil, slices.Grow(output.buffer, size), part)
		return err
	})
}

// hasMatchingPart reads trace until matches is true for a part.
func hasMatchingPart(trace otlp.StoredTrace, matches func(part []byte) (bool, error)) (bool, error) {
	err := trace.VisitParts(maxPartSize, func(part []byte) error {
		isMatch, err := matches(part)
		if isMatch {
			return errScanDone
		}
		return err
	})
	if errors.Is(err, errScanDone) {
		return true, nil
	}
	return false, err
}

// readTrace returns the earliest stored window of id that opened in the first of startRanges that has one.
// Windows are separate traces, so they are never merged. As in the export, member names the trace's own record, or
// else the group that it joined first.
func (r *reader) readTrace(
	ctx context.Context, id model.TraceID, startRanges ...model.TimeRange,
) (member registry.Member, trace otlp.StoredTrace, err error) {
	memberships, err := r.findTrace(ctx, id)
	if err != nil {
		return member, trace, err
	}
	slices.SortStableFunc(memberships, compareMemberships)
	for _, starts := range startRanges {
		for _, membership := range memberships {
			if starts.Contains(membership.Member.Trace.Start) {
				trace, err = r.openTrace(ctx, membership.Member)
				return membership.Member, trace, err
			}
		}
	}
	return member, trace, newError(http.StatusNotFound, "trace %s is not stored; `flowdedup explain` says why", id)
}

func compareMemberships(left, right registry.Membership) int {
	getRank := func(membership registry.Membership) model.Time {
		if membership.IsRepresentative {
			return 0
		}
		return membership.StoredAt
	}
	return cmp.Or(cmp.Compare(left.Member.Trace.Start, right.Member.Trace.Start),
		cmp.Compare(getRank(left), getRank(right)))
}

// openTrace returns the spans of member, and retains the memory for converting them.
func (r *reader) openTrace(ctx context.Context, member registry.Member) (otlp.StoredTrace, error) {
	if err := r.retainMemory(ctx, tracePageMemory); err != nil {
		return otlp.StoredTrace{}, err
	}
	r.recordProgress()
	trace, err := r.Registry.GetTrace(ctx, member)
	if trace.ReadAt == nil {
		// Most traces are small, and the client may be slow.
		r.freeMemory(max(tracePageMemory-jsonExpansion*len(trace.Data)-minReservationSize, 0))
		r.trimMemory()
	}
	return trace, err
}

const (
	// maxDumpLineSize, with the line's end, is below the 1 MiB that the Collector reads by default.
	maxDumpLineSize = 1<<20 - 2
	// dumpPartSize is the usual protobuf size of a line. JSON is less than 16 times as large.
	dumpPartSize = 128 << 10
)

// streamDump writes each trace of the selected records once, as OTLP JSON Lines. It holds the key of
// every trace written. A further window of a trace ID is marked with its start.
func (r *reader) streamDump(ctx context.Context, output *responseStream) error {
	isWritten, firstStarts := map[model.TraceKey]bool{}, map[model.TraceID]model.Time{}
	return r.streamSelection(ctx, output, registry.WithTraces, func(record *registry.Record) error {
		var members []model.TraceKey
		err := r.Registry.VisitMembers(ctx, record, func(page []model.TraceKey) error {
			members = append(members, page...)
			return nil
		})
		isMissing := func(member model.TraceKey) bool { return !isWritten[member] }
		if r.recordProgress(); err != nil || !slices.ContainsFunc(members, isMissing) {
			return err
		}
		return r.Registry.VisitTraces(ctx, record, func(trace otlp.StoredTrace) error {
			member := members[0]
			if members = members[1:]; isWritten[member] {
				r.recordProgress()
				return nil
			}
			if err := r.retainMemory(ctx, entryMemory); err != nil {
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

func writeDumpLines(ctx context.Context, output *responseStream, trace otlp.StoredTrace, attributes ...otlp.Tag) error {
	writeLine := func(part []byte) error {
		if err := appendPart(ctx, output, part, otlp.Flusher.AppendJSON); err != nil {
			return err
		}
		output.appendText("\n")
		return output.flushIfFull()
	}
	return trace.VisitParts(dumpPartSize, func(part []byte) error {
		if len(attributes) > 0 {
			part = otlp.SetResourceAttributes(part, attributes)
		}
		if len(part) <= dumpPartSize/2 {
			return writeLine(part)
		}
		return otlp.DivideJSONPart(part, maxDumpLineSize, writeLine)
	})
}
