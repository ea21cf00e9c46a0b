package query

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPartSize limits the part of a trace that is converted at a time. The result can be many times larger.
const maxPartSize = 256 << 10

func (r *reader) streamTrace(ctx context.Context, output *responseStream) error {
	var id model.TraceID
	r.parameters.readValue("trace_id", &id)
	windowStart := r.parameters.getTime("window_start", 0)
	if r.parameters.err != nil {
		return r.parameters.err
	}
	member, trace, err := r.readTrace(ctx, id, windowStart)
	if err != nil {
		return err
	}
	output.setHeader("Flowdedup-Window-Start", member.Trace.Start.String())
	output.appendText(`{"resourceSpans":[`)
	err = writeResourceSpans(output, trace)
	output.appendText("]}")
	return err
}

// writeResourceSpans appends trace to the open array of output.
func writeResourceSpans(output *responseStream, trace otlp.StoredTrace) error {
	return trace.VisitParts(maxPartSize, func(part []byte) (err error) {
		if err = output.beginElement(); err == nil {
			output.buffer, err = otlp.AppendResourceSpansJSON(output.buffer, part)
		}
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

// readTrace returns the window of id that opened at windowStart or, if that is zero, its earliest
// stored window. Windows are separate traces, so they are never merged.
func (r *reader) readTrace(
	ctx context.Context, id model.TraceID, windowStart model.Time,
) (member registry.Member, trace otlp.StoredTrace, err error) {
	memberships, err := r.Registry.FindTrace(ctx, id)
	if err != nil {
		return member, trace, err
	}
	index := slices.IndexFunc(memberships, func(membership registry.Membership) bool {
		return windowStart == 0 || membership.Member.Trace.Start == windowStart
	})
	if index < 0 {
		return member, trace, newError(http.StatusNotFound, "trace %s is not stored; `flowdedup explain` says why", id)
	}
	trace, err = r.Registry.GetTrace(ctx, memberships[index].Member)
	return memberships[index].Member, trace, err
}

// maxDumpLineSize limits the protobuf size of one line of a dump, unless it is a single span. JSON is at
// most 6 times larger in strings, which keeps a line below the 1 MiB that the Collector reads by default.
const maxDumpLineSize = 128 << 10

// streamDump writes each trace of the selected records once, as OTLP JSON Lines. It holds the key of
// every trace written.
func (r *reader) streamDump(ctx context.Context, output *responseStream) error {
	isWritten := map[model.TraceKey]bool{}
	return r.streamSelection(ctx, output, registry.WithTraces, func(record *registry.Record) error {
		var isRepeated []bool
		err := r.Registry.VisitMembers(ctx, record, func(members []model.TraceKey) error {
			for _, member := range members {
				isRepeated, isWritten[member] = append(isRepeated, isWritten[member]), true
			}
			return nil
		})
		if r.recordProgress(); err != nil || !slices.Contains(isRepeated, false) {
			return err
		}
		index := -1
		return r.Registry.VisitTraces(ctx, record, func(trace otlp.StoredTrace) error {
			if index++; isRepeated[index] {
				r.recordProgress()
				return nil
			}
			return writeDumpLines(output, trace)
		})
	})
}

func writeDumpLines(output *responseStream, trace otlp.StoredTrace) error {
	return trace.VisitParts(maxDumpLineSize, func(part []byte) (err error) {
		if output.buffer, err = otlp.AppendJSON(output.buffer, part); err != nil {
			return err
		}
		output.appendText("\n")
		return output.flushIfFull()
	})
}
