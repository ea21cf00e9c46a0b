package tempo

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// Service and span names come from the shapes of all flows of the range, so a rare one is listed too.

func isServiceName(field filter.Field, key string) bool {
	return key == serviceKey && (field == filter.ResourceAttribute || field == filter.UnscopedAttribute)
}

// findNames returns the names of kind in the labels whose service the filter of selection does not exclude.
func (r *reader) findNames(
	ctx context.Context, selection suggestionQuery, kind registry.NameKind,
) (map[string]registry.RecordKey, error) {
	times := selection.times
	if times.From == 0 {
		times.From = min(times.To, r.GetTime()).Add(-viewer.DefaultRange)
	}
	return viewer.FindNames(ctx, &r.Reader, times, kind, "", func(label *shape.Label) string {
		switch {
		case !selection.mayMatchService(label.Service):
			return ""
		case kind == registry.ServiceNames:
			return label.Service
		}
		return label.Name
	})
}

func (q *suggestionQuery) mayMatchService(service string) bool {
	return q.filter.MayMatch(func(equality filter.Equality) bool {
		expected, isString := equality.Value.(string)
		return !isString || !isServiceName(equality.Field, equality.Key) || expected == service
	})
}

func (r *reader) findServiceNames(ctx context.Context, selection suggestionQuery) (map[string]bool, error) {
	found, err := r.findNames(ctx, selection, registry.ServiceNames)
	names := map[string]bool{}
	for name := range found {
		names[name] = true
	}
	return names, err
}

// findSpanNames returns names as they were sent, which a filter compares. A shape has the name after the name rules, so
// each name that can be the result of a rule is replaced with those in one representative that has it.
func (r *reader) findSpanNames(ctx context.Context, selection suggestionQuery) (map[string]bool, error) {
	found, err := r.findNames(ctx, selection, registry.SpanNames)
	if err != nil {
		return nil, err
	}
	names, examples, rules := map[string]bool{}, map[registry.RecordKey]bool{}, r.State.Identity.ListRewritingRules("")
	for name, record := range found {
		if model.MayBeRewritten(name, rules) {
			examples[record] = true
		} else {
			names[name] = true
		}
	}
	if err := r.RetainMemory(ctx, query.TracePageMemory); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	keys := slices.Collect(maps.Keys(examples))
	err = r.Registry.VisitRepresentatives(ctx, keys, func(_ int, start model.Time, trace stored.Trace) error {
		mutex.Lock()
		defer mutex.Unlock()
		return r.addSentNames(ctx, selection, trace, r.State.Identity.GetRules(start), names)
	})
	return names, err
}

// addSentNames adds to names the first span name of each operation of trace.
func (r *reader) addSentNames(
	ctx context.Context, selection suggestionQuery, trace stored.Trace, rules *model.IdentityRules,
	names map[string]bool,
) error {
	isListed := map[uint64]bool{}
	return trace.VisitParts(records.MaxPartSize, func(part []byte) error {
		r.Gate.YieldToRequests()
		r.RecordProgress()
		size := 0
		err := r.describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
			if !isListed[span.Label] && span.Name != "" && selection.mayMatchService(span.Service) {
				names[strings.Clone(span.Name)], isListed[span.Label] = true, true
				size += query.EntryMemory + query.NameCopyCount*len(span.Name)
			}
		})
		return cmp.Or(err, r.RetainMemory(ctx, size))
	})
}
