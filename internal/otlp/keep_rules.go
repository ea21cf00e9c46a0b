package otlp

import (
	"fmt"
	"sync/atomic"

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
		parsed[slot], err = filter.Parse(text)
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

// setResource takes a result of getContainerFields.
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

// evaluateTemplate returns what the constant fields of a valid definition decide.
func (k *keepMatcher) evaluateTemplate(definition template.Definition) filter.Template {
	if k.filters == nil {
		return filter.Template{}
	}
	var parts []template.Part
	for part := range definition.IterateParts {
		parts = append(parts, part)
	}
	return k.filters.EvaluateTemplate(definition.GetExample(), func(end int) (result filter.Variability) {
		for ; len(parts) > 0 && parts[0].Offset < end; parts = parts[1:] {
			if kind := parts[0].Kind; kind == template.FieldSlot {
				result = filter.VariableContent
			} else if kind > template.EventTime {
				result = filter.VariableValue
			}
		}
		return result
	})
}
