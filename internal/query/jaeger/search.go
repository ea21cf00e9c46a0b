package jaeger

import (
	"context"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/search"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/store/registry"
	storesearch "flowdedup/internal/store/search"
)

const (
	defaultSearchLimit = 100
	// maxCandidateCount limits the candidates that a search reads at a time.
	maxCandidateCount = 8 << 10
)

// traceSearch finds the newest limit stored traces in which one span meets every condition.
type traceSearch struct {
	*reader
	// operation is a span name after the name rules. Empty strings select every span.
	service, operation string
	spans              Query
	windowStarts       model.TimeRange
	limit              int

	// retainedFrom is the oldest bucket that no shard had begun to expire at the start of the search.
	retainedFrom model.Time
	matches      []registry.Membership
}

// visitMatches passes the result to visit, the newest first.
func (s *traceSearch) visitMatches(ctx context.Context, visit func(*records.Trace) error) error {
	if err := s.findMatches(ctx); err != nil {
		return err
	}
	if err := s.RetainMemory(ctx, query.TracePageMemory); err != nil {
		return err
	}
	for _, match := range query.TakePrefix(s.matches, s.limit) {
		spans, err := s.Registry.GetTrace(ctx, match.Member)
		if err == nil {
			err = visit(&records.Trace{State: api.StoredTrace, Member: match.Member, Spans: spans})
		}
		if err != nil {
			return err
		}
		s.RecordProgress()
	}
	return nil
}

func (s *traceSearch) findMatches(ctx context.Context) error {
	if s.Parameters.Err != nil {
		return s.Parameters.Err
	}
	retained, err := s.OmitExpiredBuckets(ctx, model.TimeRange{To: query.MaxTime})
	if err != nil {
		return err
	}
	s.retainedFrom = retained.From
	if s.hasIndex() {
		err = s.searchIndex(ctx)
	} else {
		err = s.searchAdditions(ctx)
	}
	if err != nil || len(s.matches) >= s.limit {
		return err
	}
	return s.ConfirmRetained(ctx, max(s.retainedFrom, s.State.Settings.GetBucket(s.windowStarts.From).From))
}

// searchIndex reads the matches of the prefilter in growing batches, until it has s.limit matches.
func (s *traceSearch) searchIndex(ctx context.Context) error {
	const growthFactor = 4
	selection := storesearch.Query{
		Filter: s.buildPrefilter(s.State.Identity), Limit: min(s.limit, maxCandidateCount),
		Oldest: model.TraceKey{Start: s.windowStarts.From}, Before: model.TraceKey{Start: s.windowStarts.To},
	}
	for {
		candidates, err := search.ListMatches(ctx, &s.Request, selection)
		if err == nil {
			candidates, err = s.addFlowMembers(ctx, selection, candidates)
		}
		if err == nil {
			err = s.addMatches(ctx, candidates)
		}
		if err != nil || len(candidates) < selection.Limit || len(s.matches) >= s.limit {
			return err
		}
		selection.Before = candidates[len(candidates)-1]
		selection.Limit = min(growthFactor*selection.Limit, maxCandidateCount)
	}
}

// addFlowMembers merges the members of the flow that the tag api.FingerprintKey names into candidates, the result of
// selection. That tag comes from a trace's record, so the index lacks it.
func (s *traceSearch) addFlowMembers(
	ctx context.Context, selection storesearch.Query, candidates []model.TraceKey,
) ([]model.TraceKey, error) {
	var fingerprint model.Fingerprint
	if isValid := fingerprint.UnmarshalText([]byte(s.spans.Tags[api.FingerprintKey])) == nil; !isValid {
		return candidates, nil
	}
	flow, err := s.Registry.GetFlow(ctx, fingerprint)
	if flow == nil {
		return candidates, err
	}
	keys := slices.Collect(s.ListKeysNewestFirst(flow, model.TimeRange{From: s.retainedFrom, To: query.MaxTime}))
	err = s.VisitKeys(ctx, keys, registry.WithMembers, func(record *registry.Record) error {
		return s.Registry.VisitMembers(ctx, record, func(members []model.TraceKey) error {
			s.RecordProgress()
			for _, member := range members {
				if selection.Includes(member) {
					candidates = selection.AddMatch(candidates, member)
				}
			}
			return nil
		})
	})
	return candidates, err
}

// addMatches appends the matching candidates to s.matches. It keeps no spans, which bounds its memory.
func (s *traceSearch) addMatches(ctx context.Context, candidates []model.TraceKey) error {
	size := 4 * query.EntryMemory * len(candidates)
	defer s.FreeMemory(size)
	if err := s.RetainMemory(ctx, size); err != nil {
		return err
	}
	memberships, err := search.FindMemberships(ctx, &s.Request, candidates, s.matchesRecord)
	if err != nil {
		return err
	}
	isMatch, oldCount := make([]bool, len(memberships)), len(s.matches)
	err = search.VisitTraces(ctx, &s.Request, memberships, func(index int, trace stored.Trace) (err error) {
		isMatch[index], err = s.matchTrace(ctx, memberships[index].Member, trace)
		return err
	})
	if err != nil {
		return err
	}
	for index, membership := range memberships {
		if isMatch[index] {
			s.matches = append(s.matches, membership)
		}
	}
	return s.RetainMemory(ctx, query.EntryMemory*(len(s.matches)-oldCount))
}

// matchesRecord is false if record has begun to expire, or if the tags of the search name another record.
func (s *traceSearch) matchesRecord(record registry.RecordKey) bool {
	isContradicted := func(tag otlp.Tag) bool {
		expected, isCondition := s.spans.Tags[tag.Key]
		return isCondition && expected != tag.Value
	}
	tags := query.ListRecordTags(record, s.State.Settings)
	return record.Bucket >= s.retainedFrom && !slices.ContainsFunc(tags, isContradicted)
}

// matchTrace reports whether one span of trace, the spans of member, satisfies the whole search. It is safe for
// concurrent use.
func (s *traceSearch) matchTrace(ctx context.Context, member registry.Member, trace stored.Trace) (bool, error) {
	tags := query.ListRecordTags(member.Record, s.State.Settings)
	matcher := &Matcher{Query: s.spans, ProcessTags: tags, Service: s.service}
	if s.spans.NeedsRewriter() {
		account, reservedSize := readbudget.GetAccount(ctx), int64(0)
		defer func() { account.Release(reservedSize) }()
		var err error
		matcher.Rewriter, err = viewer.NewIDRewriter(trace, records.MaxPartSize, func(size int) error {
			err := account.Reserve(ctx, int64(size))
			if err == nil {
				reservedSize += int64(size)
			}
			return err
		})
		if err != nil {
			return false, err
		}
	}
	rules := s.State.Identity.GetRules(member.Trace.Start)
	return records.HasMatchingPart(trace, func(part []byte) (bool, error) { return s.matchPart(part, matcher, rules) })
}

// matchPart is matchTrace for the next part of the trace of matcher.
func (s *traceSearch) matchPart(part []byte, matcher *Matcher, rules *model.IdentityRules) (_ bool, err error) {
	s.Gate.YieldToRequests()
	if matcher.Rewriter == nil { // A rewriter must see every span.
		hasDuration, err := otlp.HasSpanDuration(part, s.spans.MatchesDuration)
		if !hasDuration {
			return false, err
		}
	}
	var descriptions []otlp.SpanDescription
	for index, hasService := range matcher.IterateMatches(part) {
		if descriptions == nil {
			descriptions, err = otlp.DescribeTrace(part, rules)
			if err != nil {
				return false, err
			}
		}
		// A service.name that is not a string is written differently in the list of services and in a process.
		hasService = hasService || s.service == "" || s.service == descriptions[index].Service
		if hasService && (s.operation == "" || s.operation == descriptions[index].Operation) {
			return true, nil
		}
	}
	return false, nil
}
