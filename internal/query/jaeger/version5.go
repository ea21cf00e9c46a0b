package jaeger

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/store/registry"
)

// additionBatchSize is the number of sequences that a search reads from a shard at a time.
const additionBatchSize = 1024

// hasIndex is false while a node of format version 5 can lead a shard.
func (s *traceSearch) hasIndex() bool { return s.State.AllowsFormat(model.FormatVersion6) }

// searchAdditions sets s.matches to the newest among the most recently stored matches of each shard.
func (s *traceSearch) searchAdditions(ctx context.Context) error {
	err := query.ScanShards(ctx, &s.Request, query.UnorderedScan, s.searchShard, func(match registry.Membership) error {
		s.matches = append(s.matches, match)
		return s.RetainMemory(ctx, query.EntryMemory)
	})
	slices.SortFunc(s.matches, func(left, right registry.Membership) int {
		return cmp.Or(right.Member.Trace.Compare(left.Member.Trace), records.CompareMemberships(left, right))
	})
	s.matches = slices.CompactFunc(s.matches, func(left, right registry.Membership) bool {
		return left.Member.Trace == right.Member.Trace
	})
	return err
}

// searchShard follows the additions of shard backward until it has s.limit matches, or reaches the start of the range,
// before which no trace of the range can have been stored. It is safe for concurrent use.
func (s *traceSearch) searchShard(
	ctx context.Context, shard model.Shard, emit func([]registry.Membership) error,
) error {
	summary, err := s.Registry.GetSummary(ctx, shard, model.TimeRange{})
	if err != nil {
		return err
	}
	oldest, err := s.Registry.ListAdditions(ctx, shard, 0)
	if len(oldest) == 0 {
		return err
	}
	isMatched := map[model.TraceKey]bool{}
	for end := summary.NextSequence; end > oldest[0].Sequence && len(isMatched) < s.limit; {
		start := end - min(end, additionBatchSize)
		additions, err := s.listAdditions(ctx, shard, start, end)
		if err != nil {
			return err
		}
		matches, err := s.matchAdditions(ctx, shard, additions, isMatched)
		if err == nil {
			err = emit(matches)
		}
		if err != nil || len(additions) > 0 && additions[0].StoredAt < s.windowStarts.From {
			return err
		}
		end = start
	}
	return nil
}

// listAdditions returns the retained additions of shard whose sequences are in [start, end).
func (s *traceSearch) listAdditions(
	ctx context.Context, shard model.Shard, start, end uint64,
) (additions []registry.Addition, _ error) {
	for start < end {
		page, err := s.Registry.ListAdditions(ctx, shard, start)
		if len(page) == 0 {
			return additions, err
		}
		start = page[len(page)-1].Sequence + 1
		isBeyondEnd := func(addition registry.Addition) bool { return addition.Sequence >= end }
		additions = append(additions, slices.DeleteFunc(page, isBeyondEnd)...)
	}
	return additions, nil
}

// matchAdditions returns the matches among additions, and adds their traces to isMatched.
func (s *traceSearch) matchAdditions(
	ctx context.Context, shard model.Shard, additions []registry.Addition, isMatched map[model.TraceKey]bool,
) (matches []registry.Membership, _ error) {
	var candidates []registry.Membership
	var traces []model.TraceKey
	for _, addition := range additions {
		if member := addition.Member; s.windowStarts.Contains(member.Trace.Start) && s.matchesRecord(member.Record) {
			candidates = append(candidates, registry.Membership{Member: member, IsRepresentative: addition.IsRepresentative})
			traces = append(traces, member.Trace)
		}
	}
	err := s.Registry.VisitTraceData(ctx, shard, traces, func(trace stored.Trace) error {
		isMatch, err := s.matchTrace(ctx, candidates[0].Member, trace)
		if isMatch {
			matches, isMatched[candidates[0].Member.Trace] = append(matches, candidates[0]), true
		}
		candidates = candidates[1:]
		return err
	})
	return matches, err
}
