package otlp

import (
	"fmt"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
)

// compiledKeepRules has the filters of one model.EpochRules.KeepVersion. The zero value has none.
type compiledKeepRules struct {
	version uint64
	// filters is nil without a rule.
	filters *filter.Set
}

// lastKeepRules lets the scans of a process share one compilation.
var lastKeepRules atomic.Pointer[compiledKeepRules]

// keepMatcher is the state with which a scan evaluates the keep rules.
type keepMatcher struct {
	compiledKeepRules
	// resource is the result for the current resource.
	resource filter.Resource
	// duration is that of the span of the last findCandidates.
	duration time.Duration
	matcher  filter.TemplateMatcher
}

func (k *keepMatcher) setRules(rules *model.EpochRules) error {
	if k.version == rules.KeepVersion {
		return nil
	}
	compiled := lastKeepRules.Load()
	if compiled == nil || compiled.version != rules.KeepVersion {
		var err error
		compiled, err = compileKeepRules(rules)
		if err != nil {
			return err
		}
		lastKeepRules.Store(compiled)
	}
	*k = keepMatcher{compiledKeepRules: *compiled}
	return nil
}

func compileKeepRules(rules *model.EpochRules) (*compiledKeepRules, error) {
	var parsed [filter.MaxSetSize]*filter.Filter
	for slot, text := range rules.KeepRules.GetFilters(rules.Start) {
		if text == "" {
			continue
		}
		var err error
		parsed[slot], err = filter.ParseStored(text)
		if err != nil {
			return nil, fmt.Errorf("the keep rule in slot %d: %w", slot, err)
		}
	}
	compiled := &compiledKeepRules{version: rules.KeepVersion}
	if parsed != [filter.MaxSetSize]*filter.Filter{} {
		compiled.filters = filter.NewSet(parsed[:]...)
	}
	return compiled, nil
}

// setResource takes a result of GetContainerFields.
func (k *keepMatcher) setResource(fields []byte) {
	if k.filters != nil {
		k.resource = k.filters.EvaluateResource(fields)
	}
}

// matchSpan returns the rules that a span of the current resource matches.
func (k *keepMatcher) matchSpan(span []byte) filter.Mask {
	if k.filters == nil {
		return 0
	}
	return k.filters.MatchSpan(&k.resource, span)
}

// evaluateTemplate returns nil if no span of a valid definition can match.
func (k *keepMatcher) evaluateTemplate(definition template.Definition) *filter.Template {
	if k.filters == nil {
		return nil
	}
	return k.filters.EvaluateTemplate(definition)
}

// findCandidates begins the evaluation of a span of the current resource, whose template has the result evaluated.
func (k *keepMatcher) findCandidates(evaluated *filter.Template, startTime, endTime uint64) filter.Mask {
	k.duration = GetSpanDuration(startTime, endTime)
	return k.filters.FindCandidates(evaluated, &k.resource, k.duration)
}

// addTemplateMatches follows findCandidates and the span's summary.
func (s *scanState) addTemplateMatches(evaluated *filter.Template, candidates filter.Mask, packed, literals []byte) {
	if k := &s.keep; candidates != 0 {
		span := filter.TemplateSpan{
			Template: evaluated, Resource: &k.resource, Duration: k.duration, Packed: packed, Literals: literals,
		}
		s.batch.AddMatches(k.matcher.MatchCandidates(k.filters, candidates, &span))
	}
}
