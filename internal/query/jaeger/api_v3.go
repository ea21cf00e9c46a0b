package jaeger

import (
	"cmp"
	"context"
	"strings"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
)

// Version 3 of Jaeger's API returns traces as one TracesData in OTLP/JSON.
const v3Prefix, v3Suffix = `{"result":{"resourceSpans":[`, "]}}"

func (r *reader) getV3Services(ctx context.Context) (any, error) {
	names, err := r.listServices(ctx)
	return map[string]any{"services": query.EnsureNotNil(names)}, err
}

// getV3Operations leaves each spanKind empty, because a shape has none.
func (r *reader) getV3Operations(ctx context.Context) (any, error) {
	p := r.Parameters
	if p.GetText("service") == "" {
		p.RejectRequest("the parameter service is required")
	}
	if p.GetText("span_kind") != "" || p.GetText("spanKind") != "" {
		p.RejectRequest("selecting operations by span_kind is not supported")
	}
	if p.Err != nil {
		return nil, p.Err
	}
	names, err := r.listOperations(ctx)
	operations := make([]map[string]string, len(names))
	for index, name := range names {
		operations[index] = map[string]string{"name": name, "spanKind": ""}
	}
	return map[string]any{"operations": operations}, err
}

func (r *reader) streamV3Trace(ctx context.Context, output *query.ResponseStream) error {
	p := r.Parameters
	searched := model.TimeRange{From: p.GetTime("start_time", 0), To: p.GetTime("end_time", query.MaxTime) + 1}
	trace, err := viewer.ReadTrace(ctx, &r.Reader, searched)
	if err != nil {
		return err
	}
	output.AppendText(v3Prefix)
	defer output.AppendText(v3Suffix)
	return viewer.WriteJSON(ctx, &r.Request, output, trace, otlpjson.Flusher.AppendResourceSpansJSON)
}

func (r *reader) streamV3Search(ctx context.Context, output *query.ResponseStream) error {
	p, isKnown := r.Parameters, map[string]bool{"query.raw_traces": true}
	declareName := func(field string) string {
		isKnown["query."+field] = true
		return "query." + field
	}
	end := p.GetTime(declareName("start_time_max"), r.GetTime())
	start := p.GetTime(declareName("start_time_min"), end.Add(-viewer.DefaultRange))
	limit := cmp.Or(p.GetCount(declareName("search_depth"), 0), p.GetCount(declareName("num_traces"), 0))
	search := &traceSearch{
		reader: r, windowStarts: model.TimeRange{From: start, To: end + 1}, limit: cmp.Or(limit, defaultSearchLimit),
		service: p.GetText(declareName("service_name")), operation: p.GetText(declareName("operation_name")),
		spans: Query{
			Tags:        getTags(p, declareName("attributes")),
			MinDuration: getDuration(p, declareName("duration_min")), MaxDuration: getDuration(p, declareName("duration_max")),
		},
	}
	for name := range p.Query {
		if strings.HasPrefix(name, "query.") && !isKnown[name] {
			p.RejectRequest("the parameter %.80q is not supported", name)
		}
	}
	output.AppendText(v3Prefix)
	defer output.AppendText(v3Suffix)
	return search.visitMatches(ctx, func(trace *records.Trace) error {
		return viewer.WriteJSON(ctx, &r.Request, output, trace, otlpjson.Flusher.AppendResourceSpansJSON)
	})
}
