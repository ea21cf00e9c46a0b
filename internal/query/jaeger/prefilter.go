package jaeger

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/viewer"
)

// unfilterableKeys is constant. These tags can come from something that the filter language cannot read.
var unfilterableKeys = []string{
	"otel.status_description", "otel.scope.name", "otel.scope.version", "w3c.tracestate", string(eventNameKey),
	"otel.dropped_attributes_count", "otel.dropped_events_count", "otel.dropped_links_count",
	viewer.SharedIDKey, api.BucketKey,
}

// buildPrefilter returns a filter that every matching span satisfies, unless addFlowMembers finds its trace. It omits
// each condition that the filter language cannot express within its limits.
func (s *traceSearch) buildPrefilter(identity model.IdentityHistory) string {
	var conditions []string
	formatFilter := func(conditions []string) string { return "{" + strings.Join(conditions, " && ") + "}" }
	addCondition := func(alternatives ...string) {
		extended := append(slices.Clip(conditions), "("+strings.Join(alternatives, " || ")+")")
		if _, err := filter.Parse(formatFilter(extended)); err == nil {
			conditions = extended
		}
	}
	if s.service != otlp.UnknownService {
		addCondition(listAttributeComparisons("service.name", s.service, "resource")...)
	}
	addCondition(listNameComparisons(s.operation, identity.ListRewritingRules(s.service))...)
	// A span without valid times has the duration zero in Jaeger's model, but satisfies no comparison of a filter.
	if s.spans.MinDuration > 0 {
		addCondition("duration >= " + s.spans.MinDuration.String())
		if s.spans.MaxDuration > 0 {
			addCondition("duration < " + (s.spans.MaxDuration + time.Microsecond).String())
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.spans.Tags)) {
		addCondition(listTagComparisons(key, s.spans.Tags[key])...)
	}
	return formatFilter(conditions)
}

// listNameComparisons returns comparisons of which a span satisfies one if rules turn its name into operation, or nil.
func listNameComparisons(operation string, rules []model.NameRule) []string {
	if !isStoredVerbatim(operation) {
		return nil
	}
	comparisons := []string{"name = " + strconv.Quote(operation)}
	if model.MayBeRewritten(operation, rules) {
		for _, rule := range rules {
			comparisons = append(comparisons, "name =~ "+strconv.Quote(".*(?:"+rule.Pattern+").*"))
		}
	}
	return comparisons
}

// listTagComparisons returns comparisons of which a span satisfies one if it has the tag, or nil.
func listTagComparisons(key, text string) []string {
	comparisons := listAttributeComparisons(key, text, "span", "resource", "event")
	isKeyword := func(field filter.Field) bool {
		return slices.Contains(filter.ListKeywords(field), strings.ToLower(text))
	}
	switch {
	case comparisons == nil || slices.Contains(unfilterableKeys, key):
		return nil
	case key == "error" && text == "true":
		return append(comparisons, "status = error")
	case key == otlp.StatusCodeKey && isKeyword(filter.Status):
		return append(comparisons, "status = "+strings.ToLower(text))
	case key == "span.kind" && isKeyword(filter.Kind):
		return append(comparisons, "kind = "+strings.ToLower(text))
	case key == otlp.StatusCodeKey || key == "span.kind":
		return nil // A code without a name is shown as a number.
	}
	return comparisons
}

// listAttributeComparisons returns comparisons of which an attribute in one of scopes satisfies one if it is shown as
// text, or nil.
func listAttributeComparisons(key, text string, scopes ...string) (comparisons []string) {
	// Arrays and maps are shown as JSON.
	if !isStoredVerbatim(key) || !isStoredVerbatim(text) || text[0] == '[' || text[0] == '{' {
		return nil
	}
	literals := []string{strconv.Quote(text)}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		literals = append(literals, strconv.FormatInt(integer, 10))
	}
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		literals = append(literals, strconv.FormatFloat(number, 'g', 19, 64)) // 19 digits hold every int64.
	}
	if text == "true" || text == "false" {
		literals = append(literals, text)
	}
	for _, literal := range slices.Compact(literals) {
		for _, scope := range scopes {
			comparisons = append(comparisons, fmt.Sprintf("%s.%q = %s", scope, key, literal))
		}
	}
	return comparisons
}

// isStoredVerbatim is false if text can stand for an absent value, or for invalid UTF-8.
func isStoredVerbatim(text string) bool {
	return text != "" && !strings.ContainsRune(text, utf8.RuneError)
}
