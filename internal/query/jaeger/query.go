package jaeger

import (
	"iter"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/otlp"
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

// matchesDurationAndStatus disregards an attribute named error, as the selection of flows does.
func (q *Query) matchesDurationAndStatus(span *storedSpan) bool {
	return q.MatchesDuration(span.getDuration()) &&
		(q.Tags["error"] != "true" || span.getStatusCode() == tracepb.Status_STATUS_CODE_ERROR)
}

// IterateMatches yields the index of each span of part that satisfies every condition, and whether its
// Process.ServiceName is service. As in Jaeger, a tag may be on the span, on one of its events or on its resource.
// processTags is as in Encoder.
func (q *Query) IterateMatches(part []byte, processTags []otlp.Tag, service string) iter.Seq2[int, bool] {
	return func(yield func(index int, hasService bool) bool) {
		// These disjoint sets have the keys of the satisfied conditions.
		processKeys, spanKeys := map[string]bool{}, map[string]bool{}
		matchTag := func(tag storedTag, keys map[string]bool) {
			text, isCondition := q.Tags[string(tag.key)]
			if isCondition && !processKeys[string(tag.key)] && !keys[string(tag.key)] && tag.value.matchesText(text) {
				keys[string(tag.key)] = true
			}
		}
		matchSpanTag := func(tag storedTag) { matchTag(tag, spanKeys) }
		hasAllTags := func() bool { return len(processKeys)+len(spanKeys) == len(q.Tags) }
		index := -1
		for process := range iterateProcesses(part, processTags) {
			clear(processKeys)
			process.visitTags(func(tag storedTag) { matchTag(tag, processKeys) })
			hasService := process.serviceName.hasText(service)
			for span := range process.iterateSpans {
				if index++; !q.matchesDurationAndStatus(span) {
					continue
				}
				if clear(spanKeys); !hasAllTags() {
					span.visitTags(matchSpanTag)
					for event := range span.iterateMessages(eventField) {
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
