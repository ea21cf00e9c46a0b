package otlp

import (
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// spanTemplate is a template with what its spans' summaries have in common. It fills three cache lines, of which most
// spans need the first two.
type spanTemplate struct {
	matcher template.Matcher
	id      columns.EntryID
	templateSummary
	_ [8]byte
}

// templateSummary is the part of a summary that a template decides under some rules.
type templateSummary struct {
	// labelSlots is nil if no slot affects the summary. Otherwise applyLabelSlots completes it.
	labelSlots *labelSlots
	// keep is nil if no span of the template matches a keep rule.
	keep *filter.Template
	// isComplete is false if a span must be parsed, because it has links or another variable part affects its summary.
	isComplete bool
	class      summary.Class
	terms      [2]spanTerms
}

// summarizeTemplate parses the example of definition, which replaces the current span.
func (s *scanState) summarizeTemplate(definition template.Definition) (result templateSummary, err error) {
	example := definition.GetExample()
	if err := s.parseSpan(example); err != nil {
		return result, err
	}
	result = templateSummary{isComplete: len(s.linkTargets) == 0, class: s.getClass()}
	for index := range s.labelers {
		result.isComplete = result.isComplete && len(s.labelers[index].tags) <= maxMaskedTags
		result.terms[index] = s.labelers[index].saveSpanTerms(s.name, s.statusCode)
	}
	result.keep = s.keep.evaluateTemplate(definition)
	slots, isSufficient, err := s.findLabelSlots(definition)
	result.labelSlots, result.isComplete = slots, result.isComplete && isSufficient
	return result, err
}

// addTemplateSpan adds the summary of a span whose templateSummary is complete.
func (s *scanState) addTemplateSpan(
	common *templateSummary, traceID *[wire.TraceIDSize]byte, spanID, parentID, startTime, endTime uint64,
) {
	s.addServiceToBatch()
	span := s.batch.AddSpan((*model.TraceID)(traceID), uint64(GetSpanDuration(startTime, endTime)))
	span.ID, span.ParentID, span.Class = spanID, parentID, common.class
	span.TimeDigest = summary.NewTimeDigest(startTime, endTime)
	var isIgnored, wasIgnored bool
	span.Label, isIgnored = s.labelers[0].computeSavedLabel(&common.terms[0], span)
	if len(s.labelers) > 1 {
		span.PreviousLabel, wasIgnored = s.labelers[1].computeSavedLabel(&common.terms[1], span)
	}
	if s.batch.HasIgnoreFlags {
		span.SetIgnoreFlags(isIgnored, wasIgnored)
	}
}
