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

func (q *Query) includes(trace model.TraceKey) bool {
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

// Serve lets the shards of service answer VisitMatches.
func Serve(service *registry.Service) { searchRead.Serve(service) }

// VisitMatches passes pages of matches to visit, which may be empty. Together they include the result of query in shard.
// It needs model.FormatVersion6.
func VisitMatches(
	ctx context.Context, client *registry.Client, shard model.Shard, query Query, visit func([]model.TraceKey) error,
) error {
	var matches []model.TraceKey
	for request := (pageRequest{Query: query}); ; {
		result, err := searchRead.Call(ctx, client, shard, request)
		if err != nil {
			return err
		}
		if result.Error != "" {
			return errors.New(result.Error)
		}
		if err := visit(result.Matches); err != nil || result.End == 0 {
			return err
		}
		for _, trace := range result.Matches {
			matches = request.Query.AddMatch(matches, trace)
		}
		request.End = result.End
	}
}
