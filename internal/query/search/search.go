// Package search serves the search of all stored traces. Each shard returns its newest matches (package store/search).
// This package merges them, so that a trace of several groups is listed once, and describes the page.
package search

import (
	"context"
	"net/http"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/store/search"
)

const defaultLimit, maxLimit = 100, 1000

// reader is the state of one request.
type reader struct{ records.Reader }

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler) {
	newReader := func(request query.Request) *reader { return &reader{*records.NewReader(request)} }
	router := query.ReadRouter[reader]{Handler: handler, NewReader: newReader}
	router.HandleJSON("GET /api/v1/search", (*reader).getSearchResult)
}

func (r *reader) getSearchResult(ctx context.Context) (any, error) {
	p := r.Parameters
	starts, limit := p.GetTimeRange("", model.TimeRange{To: query.MaxTime}), p.GetLimit(defaultLimit, maxLimit)
	selection := search.Query{Filter: p.GetText("q"), Oldest: model.TraceKey{Start: starts.From}, Limit: limit + 1}
	selection.Before = records.GetPageEnd(p, starts.To)
	if selection.Filter == "" {
		p.RejectRequest(`q is required: a filter such as { status = error }, or {} for every trace`)
	}
	if p.Err != nil {
		return nil, p.Err
	}
	traces, err := ListMatches(ctx, &r.Request, selection)
	if err != nil {
		return nil, err
	}
	var result api.SearchResult
	traces, result.Next = records.CutPage(traces, limit)
	result.Traces, err = r.describeTraces(ctx, traces)
	return result, err
}

// ListMatches returns the result of selection, the newest first. It fails with status 400 for an invalid filter.
func ListMatches(ctx context.Context, r *query.Request, selection search.Query) (matches []model.TraceKey, _ error) {
	if _, err := filter.Parse(selection.Filter); err != nil {
		return nil, query.NewError(http.StatusBadRequest, "q is not a valid filter: %v", err)
	}
	if err := r.State.RequireFormat(model.FormatVersion6, "a search"); err != nil {
		return nil, query.NewError(http.StatusBadRequest, "%v", err)
	}
	source := func(ctx context.Context, shard model.Shard, emit func([]model.TraceKey) error) error {
		return search.VisitMatches(ctx, r.Registry, shard, selection, emit)
	}
	merged := selection
	err := query.ScanShards(ctx, r, query.UnorderedScan, source, func(trace model.TraceKey) error {
		matches = merged.AddMatch(matches, trace)
		return nil
	})
	return matches, err
}
