package jaeger

import (
	"iter"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/query/wire"
)

// Query holds the conditions of a search that need span bodies. Zero fields select every span.
type Query struct {
	Tags                     map[string]string
	MinDuration, MaxDuration time.Duration
}

// MatchesDuration reports whether duration, in whole microseconds as in Span, is within the limits of q.
func (q *Query) MatchesDuration(duration time.Duration) bool {
	duration = duration.Truncate(time.Microsecond)
	return duration >= q.MinDuration && (q.MaxDuration <= 0 || duration <= q.MaxDuration)
}

// NeedsRewriter reports whether q has a condition on a tag that an IDRewriter adds.
func (q *Query) NeedsRewriter() bool {
	_, isCondition := q.Tags[viewer.SharedIDKey]
	return isCondition
}

// Matcher applies a Query to the parts of one trace, in order. It sees the tags that an Encoder writes.
type Matcher struct {
	Query
	// Rewriter and ProcessTags are as in Encoder. Rewriter may be nil unless Query.NeedsRewriter.
	Rewriter    *viewer.IDRewriter
	ProcessTags []otlp.Tag
	Service     string

	spanCount int
}

// IterateMatches yields the index of each span of part that satisfies every condition, and whether its
// Process.ServiceName is m.Service. As in Jaeger, a tag may be on the span, on one of its events or on its resource.
func (m *Matcher) IterateMatches(part []byte) iter.Seq2[int, bool] {
	return func(yield func(index int, hasService bool) bool) {
		// These disjoint sets have the keys of the satisfied conditions.
		processKeys, spanKeys := map[string]bool{}, map[string]bool{}
		matchTag := func(tag wire.Tag, keys map[string]bool) {
			text, isCondition := m.Tags[string(tag.Key)]
			if isCondition && !processKeys[string(tag.Key)] && !keys[string(tag.Key)] && tag.Value.MatchesText(text) {
				keys[string(tag.Key)] = true
			}
		}
		matchSpanTag := func(tag wire.Tag) { matchTag(tag, spanKeys) }
		hasAllTags := func() bool { return len(processKeys)+len(spanKeys) == len(m.Tags) }
		index := -1
		for process := range iterateProcesses(part, m.ProcessTags) {
			clear(processKeys)
			process.visitTags(func(tag wire.Tag) { matchTag(tag, processKeys) })
			hasService := process.serviceName.HasText(m.Service)
			for span := range process.iterateSpans {
				edit := m.Rewriter.TakeEdit(m.spanCount)
				index, m.spanCount = index+1, m.spanCount+1
				if !m.MatchesDuration(span.getDuration()) {
					continue
				}
				clear(spanKeys)
				if !hasAllTags() {
					span.visitTags(edit, matchSpanTag)
					for event := range span.IterateMessages(wire.EventField) {
						visitEventTags(event, matchSpanTag)
					}
				}
				if hasAllTags() && !yield(index, hasService) {
					return
				}
			}
		}
	}
}
