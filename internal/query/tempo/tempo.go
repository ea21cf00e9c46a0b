// Package tempo serves, below /tempo, the routes of Tempo's HTTP API that Grafana's Tempo data source reads.
//
// trace.go returns a trace by ID. search.go lists the matches of a filter (package filter) with their matching spans,
// and tags.go suggests keys and values for filters. Errors are plain text, which Grafana shows to the user.
package tempo

import (
	"cmp"
	"context"
	"net/http"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
)

// reader is the state of one request.
type reader struct {
	records.Reader
	describer otlp.Describer
}

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler) {
	newReader := func(request query.Request) *reader { return &reader{Reader: *records.NewReader(request)} }
	router := query.ReadRouter[reader]{Handler: handler, NewReader: newReader, HasPlainErrors: true}
	router.HandleStream("GET /tempo/api/echo", func(_ *reader, _ context.Context, output *query.ResponseStream) error {
		output.SetHeader("Content-Type", "text/plain; charset=utf-8")
		output.AppendText("echo")
		return nil
	})
	router.HandleStream("GET /tempo/api/traces/{trace_id}", (*reader).streamV1Trace)
	router.HandleStream("GET /tempo/api/v2/traces/{trace_id}", (*reader).streamV2Trace)
	router.HandleJSON("GET /tempo/api/search", (*reader).getSearchResponse)
	router.HandleJSON("GET /tempo/api/search/tags", (*reader).getV1Tags)
	router.HandleJSON("GET /tempo/api/v2/search/tags", (*reader).getV2Tags)
	// A tag can contain a slash, so path is the tag followed by "/values".
	router.HandleJSON("GET /tempo/api/search/tag/{path...}", (*reader).getV1Values)
	router.HandleJSON("GET /tempo/api/v2/search/tag/{path...}", (*reader).getV2Values)
	router.HandleJSON("GET /tempo/api/metrics/", func(*reader, context.Context) (any, error) {
		return nil, query.NewError(http.StatusBadRequest,
			"TraceQL metrics functions, such as rate(), are not supported; Prometheus can scrape /metrics/traffic")
	})
}

// getTimeRange returns the range of the parameters start and end, which are Unix seconds. It includes the second end.
func (r *reader) getTimeRange() model.TimeRange {
	const maxSeconds, millisecondsPerSecond = 1<<32 - 1, 1000
	start, end := r.Parameters.GetCount("start", 0), r.Parameters.GetCount("end", 0)
	if max(start, end) > maxSeconds {
		r.Parameters.RejectRequest("start %d and end %d must be Unix seconds", start, end)
	}
	times := model.TimeRange{From: model.Time(start * millisecondsPerSecond), To: query.MaxTime}
	if end > 0 {
		times.To = model.Time((end + 1) * millisecondsPerSecond)
	}
	if times.From >= times.To {
		r.Parameters.RejectRequest("start %d is after end %d", start, end)
	}
	return times
}

// getCount returns fallback for an absent parameter and for zero.
func (r *reader) getCount(name string, fallback, maximum int) int {
	count := cmp.Or(r.Parameters.GetCount(name, 0), fallback)
	if count > maximum {
		r.Parameters.RejectRequest("%s %d exceeds the limit of %d", name, count, maximum)
	}
	return count
}
