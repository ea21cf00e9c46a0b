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
	output.buffer, err = otlp.AppendJSON(output.buffer, data)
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
