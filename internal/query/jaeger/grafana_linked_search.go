package jaeger

import (
	"context"
	"slices"
	"sync/atomic"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

// additionBatchSize is the number of sequences that a search reads from a shard at a time.
const additionBatchSize = 2048

// linkedSearch is the part of a traceSearch that covers linked and kept traces. Those have no shape, and their group
// can be in any retained bucket. So it follows each shard's additions back to the start of the range, before which no
// trace of the range can have been stored.
type linkedSearch struct {
	*traceSearch
	retainedFrom model.Time
	readCount    atomic.Int64
}

// searchLinkedTraces writes the matching linked traces, and returns errScanDone at the limit.
func (s *traceSearch) searchLinkedTraces(ctx context.Context) error {
	summary, err := s.ReadSummary(ctx, model.TimeRange{})
	if err != nil || summary.Totals.LinkedCount+summary.Totals.KeptCount == 0 {
		return err
	}
	search := &linkedSearch{traceSearch: s, retainedFrom: summary.ExpiredBefore}
	return query.ScanShards(ctx, &s.Request, query.UnorderedScan, search.searchShard, func(member registry.Member) error {
		if s.isWritten[member.Trace] {
			return nil
		}
		trace, err := s.Registry.GetTrace(ctx, member)
		if err != nil {
			return err
		}
		return s.writeMatch(ctx, member, trace)
	})
}

// searchShard passes the matches of shard to emit, the most recently stored first. It is safe for concurrent use.
func (s *linkedSearch) searchShard(ctx context.Context, shard model.Shard, emit func([]registry.Member) error) error {
	summary, err := s.Registry.GetSummary(ctx, shard, model.TimeRange{})
	if err != nil {
		return err
	}
	oldest, err := s.Registry.ListAdditions(ctx, shard, 0)
	if len(oldest) == 0 {
		return err
	}
	for end := summary.NextSequence; end > oldest[0].Sequence; {
		start := end - min(end, additionBatchSize)
		additions, err := s.listAdditions(ctx, shard, start, end)
		if err != nil {
			return err
		}
		matches, err := s.listLinkedMatches(ctx, shard, additions)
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
func (s *linkedSearch) listAdditions(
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

// listLinkedMatches returns the matching linked traces among additions, in reverse order.
func (s *linkedSearch) listLinkedMatches(
	ctx context.Context, shard model.Shard, additions []registry.Addition,
) (matches []registry.Member, _ error) {
	var members []registry.Member
	var traces []model.TraceKey
	for _, addition := range slices.Backward(additions) {
		if s.isCandidate(addition) {
			members, traces = append(members, addition.Member), append(traces, addition.Member.Trace)
		}
	}
	readCount := s.readCount.Add(int64(len(members)))
	if readCount > maxUnlikelyTraces {
		return nil, newSearchLimitError(maxUnlikelyTraces, "shorten the range")
	}
	err := s.Registry.VisitTraceData(ctx, shard, traces, func(trace otlp.StoredTrace) error {
		isMatch, err := s.matchTrace(ctx, members[0], trace)
		if isMatch {
			matches = append(matches, members[0])
		}
		members = members[1:]
		return err
	})
	return matches, err
}

func (s *linkedSearch) isCandidate(addition registry.Addition) bool {
	record := addition.Member.Record
	return !addition.IsRepresentative && s.windowStarts.Contains(addition.Member.Trace.Start) &&
		record.Bucket >= s.retainedFrom && s.matchesFingerprint(record.Fingerprint)
}
