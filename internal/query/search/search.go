// Package search serves the search of all stored traces. Each shard returns its newest matches (package store/search).
// This package merges them, so that a trace of several groups is listed once, and describes the page.
package search

import (
	"context"
	"net/http"
	"slices"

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
	result.Traces, err = DescribeTraces(ctx, &r.Request, traces)
	return result, err
}

// ListMatches returns the result of selection, the newest first. It fails with status 400 for an invalid filter.
func ListMatches(ctx context.Context, r *query.Request, selection search.Query) ([]model.TraceKey, error) {
	if _, err := filter.Parse(selection.Filter); err != nil {
		return nil, query.NewError(http.StatusBadRequest, "%v", err)
	}
	if err := r.State.RequireFormat(model.FormatVersion6, "a search"); err != nil {
		return nil, query.NewError(http.StatusBadRequest, "%v", err)
	}
	// The shards have about equal shares of the result, so each is first asked for little more than that. Only those whose
	// matches all belong to the result are asked for the rest.
	shardCount := r.State.Settings.ShardCount
	merger := &merger{Request: r, result: selection, remaining: slices.Repeat([]search.Query{selection}, shardCount)}
	err := merger.askShards(ctx, min(selection.Limit, 3*selection.Limit/(2*shardCount)+2))
	if err == nil {
		err = merger.askShards(ctx, selection.Limit)
	}
	return merger.matches, err
}

// merger merges the matches of the shards.
type merger struct {
	*query.Request
	result  search.Query
	matches []model.TraceKey
	// remaining has the query for the further matches of each shard, with a Limit of zero if it has none.
	remaining []search.Query
}

// askShards adds up to limit further matches of each shard.
func (m *merger) askShards(ctx context.Context, limit int) error {
	oldest := m.result.Oldest
	source := func(ctx context.Context, shard model.Shard, emit func([]model.TraceKey) error) error {
		part := &m.remaining[shard]
		if part.Limit == 0 || part.Before.Compare(oldest) <= 0 {
			return nil
		}
		part.Oldest, part.Limit = oldest, limit
		matches, err := search.ListMatches(ctx, m.Registry, shard, *part, m.RecordProgress)
		if err != nil {
			return err
		}
		if len(matches) < limit {
			part.Limit = 0
		} else {
			part.Before = matches[limit-1]
		}
		return emit(matches)
	}
	return query.ScanShards(ctx, m.Request, query.UnorderedScan, source, func(trace model.TraceKey) error {
		m.matches = m.result.AddMatch(m.matches, trace)
		return nil
	})
}
