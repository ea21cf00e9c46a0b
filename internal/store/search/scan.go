package search

import (
	"cmp"
	"errors"
	"slices"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// segmentBatchSize is the number of segments whose pages are read together.
	segmentBatchSize = 64
	// A batch of traces shares its blocks, but a match can make the rest of it needless. So batches start small, and
	// double.
	firstBatchSize = 16
	allGroups      = 1<<64 - 1
)

var errMatched = errors.New("the trace matches")

// scan is the state of one page of a search in one shard.
type scan struct {
	*registry.Snapshot
	Query
	filter *filter.Filter
	set    *filter.Set
	// terms has the equalities of filter that the index answers.
	terms map[filter.Equality]term
	// matches has the newest ones so far, the newest first.
	matches   []model.TraceKey
	batchSize int
	// visitCandidates, unless nil, gets the traces that the index selects, and none is evaluated.
	visitCandidates func([]model.TraceKey)
}

func scanPage(snapshot *registry.Snapshot, request pageRequest) (result page) {
	parsed, err := filter.Parse(request.Query.Filter)
	if err != nil {
		return page{Error: err.Error()}
	}
	s := &scan{Snapshot: snapshot, Query: request.Query, filter: parsed, set: filter.NewSet(parsed)}
	end := s.scanFrom(request.End)
	return page{Matches: s.matches, End: end}
}

// VisitCandidates passes the traces that opened before the time before, and may match parsed, to visit. It scans one
// page, from the newest addition if end is zero. It returns the next end, or zero after the last page.
func VisitCandidates(
	snapshot *registry.Snapshot, parsed *filter.Filter, before model.Time, end uint64, visit func([]model.TraceKey),
) uint64 {
	query := Query{Before: model.TraceKey{Start: before}}
	return (&scan{Snapshot: snapshot, Query: query, filter: parsed, visitCandidates: visit}).scanFrom(end)
}

// scanFrom takes pageRequest.End, and returns page.End.
func (s *scan) scanFrom(end uint64) uint64 {
	s.terms, s.batchSize = map[filter.Equality]term{}, firstBatchSize
	s.filter.MayMatch(func(equality filter.Equality) bool {
		if hash, hasTerm := equality.GetTerm(); hasTerm {
			s.terms[equality] = term(hash)
		}
		return true
	})
	end, indexedEnd := cmp.Or(end, s.State.NextSequence), findFirstUnindexed(s.Snapshot)
	for end > 0 {
		if end > indexedEnd {
			end = s.scanAdditions(max((end-1)/segmentLength*segmentLength, indexedEnd), end, allGroups)
		} else {
			end = s.scanSegments(end)
		}
		if s.IsPastDeadline() {
			break
		}
	}
	return end
}

// scanSegments scans some segments before end, and returns the end of those that remain.
func (s *scan) scanSegments(end uint64) uint64 {
	segments := s.ListSearchSegments(end, segmentBatchSize)
	if len(segments) == 0 {
		return 0
	}
	remainingEnd := segments[len(segments)-1].First
	segments = slices.DeleteFunc(segments, s.isOutOfRange)
	for index, groups := range s.selectGroups(segments) {
		if segment := segments[index]; groups != 0 && !s.isOutOfRange(segment) {
			if end = s.scanAdditions(segment.First, min(segment.End, end), groups); s.IsPastDeadline() {
				return end
			}
		}
	}
	return remainingEnd
}

func (s *scan) isOutOfRange(segment registry.SearchSegment) bool {
	return segment.Starts.To <= s.Oldest.Start || segment.Starts.From > s.Before.Start
}

// selectGroups returns the groups of each of segments that can have a match.
func (s *scan) selectGroups(segments []registry.SearchSegment) []uint64 {
	groupsByEquality := map[filter.Equality][]uint64{}
	for equality, t := range s.terms {
		groups := make([]uint64, len(segments))
		s.VisitSearchPages(segments, func(pageCount int) int { return selectPage(t, pageCount) },
			func(index int, page []byte) { groups[index] = findGroups(page, t) })
		groupsByEquality[equality] = groups
	}
	selected := make([]uint64, len(segments))
	for index := range segments {
		mayMatch := func(among uint64) bool {
			return s.filter.MayMatch(func(equality filter.Equality) bool {
				groups, hasTerm := groupsByEquality[equality]
				return !hasTerm || groups[index]&among != 0
			})
		}
		selected[index] = segments[index].Unindexed
		if !mayMatch(allGroups) {
			continue
		}
		for group := uint64(1); group != 0; group <<= 1 {
			if mayMatch(group) {
				selected[index] |= group
			}
		}
	}
	return selected
}

// scanAdditions evaluates the filter on the additions in [first, end) that are in groups and in range, the newest
// first. It returns the end of those that remain, which is above first only if the page's deadline has passed.
func (s *scan) scanAdditions(first, end, groups uint64) uint64 {
	traces := s.ListAddedTraces(first, end)
	for remainingCount := len(traces); remainingCount > 0; s.batchSize = min(2*s.batchSize, segmentLength) {
		var batch []model.TraceKey
		var indexes []int
		for ; remainingCount > 0 && (len(batch) < s.batchSize || s.visitCandidates != nil); remainingCount-- {
			index := remainingCount - 1
			if trace := traces[index]; groups>>(index/groupLength)&1 != 0 && trace.Start != 0 && s.Includes(trace) {
				batch, indexes = append(batch, trace), append(indexes, index)
			}
		}
		if s.visitCandidates != nil {
			s.visitCandidates(batch)
		} else if last, isOverdue := s.evaluateTraces(batch); isOverdue {
			return first + uint64(indexes[last])
		}
	}
	return first
}

// evaluateTraces adds the matches among traces. If the page's deadline passes, it stops after the one at index last.
func (s *scan) evaluateTraces(traces []model.TraceKey) (last int, isOverdue bool) {
	s.VisitTraces(traces, func(index int, trace stored.Trace) error {
		err := trace.VisitStoredParts(maxPartSize, s.matchPart)
		if errors.Is(err, errMatched) {
			s.matches, err = s.AddMatch(s.matches, traces[index]), nil
		}
		if last, isOverdue = index, s.IsPastDeadline(); err == nil && isOverdue {
			return registry.ErrVisitDone
		}
		return err
	})
	return last, isOverdue
}

func (s *scan) matchPart(part []byte) error {
	if s.set.MatchTraces(part) != 0 {
		return errMatched
	}
	return nil
}
