package query

import (
	"context"
	"net/http"
	"slices"

	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
	"flowdedup/internal/registry"
)

func (r *reader) streamTrace(ctx context.Context, output *responseStream) error {
	var id model.TraceID
	r.parameters.readValue("trace_id", &id)
	windowStart := r.parameters.getTime("window_start", 0)
	if r.parameters.err != nil {
		return r.parameters.err
	}
	member, data, err := r.readTrace(ctx, id, windowStart)
	if err != nil {
		return err
	}
	output.setHeader("Flowdedup-Window-Start", member.Trace.Start.String())
	output.appendText(`{"resourceSpans":[`)
	err = writeResourceSpans(output, data)
	output.appendText("]}")
	return err
}

// writeResourceSpans appends a trace to the open array of output. It converts a large trace in parts,
// because JSON can be several times larger than protobuf.
func writeResourceSpans(output *responseStream, data []byte) error {
	const maxPartSize = 4 << 20
	parts, err := otlp.SplitTrace(data, maxPartSize)
	for index := 0; index < len(parts) && err == nil; index++ {
		if err = output.beginElement(); err == nil {
			output.buffer, err = otlp.AppendResourceSpansJSON(output.buffer, parts[index])
		}
	}
	return err
}

// readTrace returns the window of id that opened at windowStart or, if that is zero, its earliest
// stored window. Windows are separate traces, so they are never merged.
func (r *reader) readTrace(
	ctx context.Context, id model.TraceID, windowStart model.Time,
) (member registry.Member, data []byte, err error) {
	memberships, err := r.Registry.FindTrace(ctx, id)
	if err != nil {
		return member, nil, err
	}
	index := slices.IndexFunc(memberships, func(membership registry.Membership) bool {
		return windowStart == 0 || membership.Member.Trace.Start == windowStart
	})
	if index < 0 {
		return member, nil, newError(http.StatusNotFound, "trace %s is not stored; `flowdedup explain` says why", id)
	}
	data, err = r.Registry.GetTrace(ctx, memberships[index].Member)
	return memberships[index].Member, data, err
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
		return r.Registry.VisitTraces(ctx, record, func(data []byte) error {
			if index++; isRepeated[index] {
				r.recordProgress()
				return nil
			}
			return writeDumpLines(output, data)
		})
	})
}

func writeDumpLines(output *responseStream, data []byte) error {
	parts, err := otlp.SplitTrace(data, maxDumpLineSize)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if output.buffer, err = otlp.AppendJSON(output.buffer, part); err != nil {
			return err
		}
		output.appendText("\n")
		if err := output.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}
