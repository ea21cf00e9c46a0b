package search

import (
	"context"
	"errors"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

var searchRead = registry.NewRead("search.Scan", scanPage)

// Query selects the newest Limit traces that match Filter, among those from Oldest on and before Before.
type Query struct {
	Filter         string
	Oldest, Before model.TraceKey
	Limit          int
}

type pageRequest struct {
	Query Query
	// End is zero, or page.End of the previous page.
	End uint64
}

type page struct {
	Matches []model.TraceKey
	// End is the sequence after the additions that remain to be scanned, or zero.
	End   uint64
	Error string `cbor:",omitempty"`
}

// CompareNewestFirst defines the order of matches.
func CompareNewestFirst(left, right model.TraceKey) int { return right.Compare(left) }

// Includes reports whether trace is in the range of q.
func (q *Query) Includes(trace model.TraceKey) bool {
	return trace.Compare(q.Oldest) >= 0 && trace.Compare(q.Before) < 0
}

// AddMatch inserts trace into matches, which are the newest so far. Once they reach the limit, it raises q.Oldest.
func (q *Query) AddMatch(matches []model.TraceKey, trace model.TraceKey) []model.TraceKey {
	position, isListed := slices.BinarySearchFunc(matches, trace, CompareNewestFirst)
	if isListed || position >= q.Limit {
		return matches
	}
	matches = slices.Insert(matches[:min(len(matches), q.Limit-1)], position, trace)
	if len(matches) == q.Limit {
		q.Oldest = matches[q.Limit-1]
	}
	return matches
}

// Serve lets the shards of service answer ListMatches.
func Serve(service *registry.Service) { searchRead.Serve(service) }

// ListMatches returns the result of query in shard, the newest first. It calls recordProgress after each page, and
// needs model.FormatVersion6.
func ListMatches(
	ctx context.Context, client *registry.Client, shard model.Shard, query Query, recordProgress func(),
) (matches []model.TraceKey, _ error) {
	for request := (pageRequest{Query: query}); ; recordProgress() {
		result, err := searchRead.Call(ctx, client, shard, request)
		if err != nil {
			return nil, err
		}
		if result.Error != "" {
			return nil, errors.New(result.Error)
		}
		for _, trace := range result.Matches {
			matches = request.Query.AddMatch(matches, trace)
		}
		if result.End == 0 {
			return matches, nil
		}
		request.End = result.End
	}
}
