package jaeger

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
)

const microsecondsPerMillisecond = 1000

func getDuration(p *query.Parameters, name string) time.Duration {
	return query.ParseParameter(p, name, 0, "a duration such as 100ms", time.ParseDuration)
}

func getTags(p *query.Parameters, name string) map[string]string {
	return query.ParseParameter(p, name, nil, "a JSON object of strings", func(text string) (map[string]string, error) {
		var tags map[string]string
		err := json.Unmarshal([]byte(text), &tags)
		return tags, err
	})
}

func (r *reader) newTraceSearch() *traceSearch {
	p := r.Parameters
	s := &traceSearch{
		reader: r, limit: cmp.Or(p.GetCount("limit", 0), defaultSearchLimit),
		service: p.GetText("service"), operation: p.GetText("operation"),
		spans: Query{
			MinDuration: getDuration(p, "minDuration"), MaxDuration: getDuration(p, "maxDuration"), Tags: map[string]string{},
		},
	}
	end := r.GetTime()
	if microseconds := p.GetCount("end", 0); microseconds > 0 {
		end = model.Time(microseconds / microsecondsPerMillisecond)
	}
	start := p.GetCount("start", int(end.Add(-viewer.DefaultRange))*microsecondsPerMillisecond)
	s.windowStarts = model.TimeRange{From: model.Time(start / microsecondsPerMillisecond), To: end + 1}
	if p.Query.Has("traceID") {
		p.RejectRequest("traceID is not a parameter of a search; request /api/traces/{id}")
	}
	for _, tag := range p.Query["tag"] {
		key, value, hasValue := strings.Cut(tag, ":")
		s.spans.Tags[key] = value
		if !hasValue {
			p.RejectRequest("tag %.80q is not key:value", tag)
		}
	}
	maps.Copy(s.spans.Tags, getTags(p, "tags"))
	return s
}

func (r *reader) streamJaegerSearch(ctx context.Context, output *query.ResponseStream) error {
	output.AppendText(`{"data":[`)
	traceCount := 0
	err := r.newTraceSearch().visitMatches(ctx, func(trace *records.Trace) error {
		traceCount++
		if err := output.BeginElement(); err != nil {
			return err
		}
		return r.writeJaegerTrace(ctx, output, trace)
	})
	output.AppendText(`],"total":` + strconv.Itoa(traceCount) + "}")
	return err
}
