package tempo

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/query"
	"flowdedup/internal/query/wire"
)

const (
	intrinsicScope = "intrinsic"
	serviceKey     = "service.name"
	stringType     = "string"
)

// These tables are constant.
var (
	// fieldNames has the name of each scope and intrinsic.
	fieldNames = [...]string{
		filter.SpanAttribute: "span", filter.ResourceAttribute: "resource", filter.EventAttribute: "event",
		filter.Name: "name", filter.Status: "status", filter.Kind: "kind", filter.Duration: "duration",
	}
	attributeScopes = []string{"resource", "span", "event"}
	// valueTypes is indexed by the member of an AnyValue. A filter compares bytes as base64.
	valueTypes = [...]string{
		wire.StringField: stringType, wire.BoolField: "bool", wire.IntField: "int", wire.DoubleField: "float",
		wire.BytesField: stringType,
	}
)

// TagScope has the keys of one scope.
type TagScope struct {
	Name string   `json:"name"`
	Tags []string `json:"tags"`
}

// TagValue is a literal of a filter, without quotes.
type TagValue struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

// findTags returns the scopes that the parameter scope selects, or else defaultScopes, and the tags of all scopes.
func (r *reader) findTags(
	ctx context.Context, defaultScopes []string,
) (scopes []string, _ suggestionSet, limit int, _ error) {
	switch scope := r.Parameters.GetText("scope"); scope {
	case "", "none":
		scopes = defaultScopes
	case "resource", "span", "event", intrinsicScope:
		scopes = []string{scope}
	default:
		r.Parameters.RejectRequest("the scope %.80q is not supported; use resource, span, event or intrinsic", scope)
	}
	selection, err := r.getSuggestionQuery()
	if err != nil {
		return nil, nil, 0, err
	}
	tags, err := r.collectSuggestions(ctx, selection, func(span *storedSpan, add func(string, []byte)) {
		span.visitAttributes(func(scope filter.Field, tag wire.Tag) {
			if len(tag.Key) > 0 && tag.Value.Number != wire.MapField {
				add(fieldNames[scope], tag.Key)
			}
		})
	})
	if err != nil {
		return nil, nil, 0, err
	}
	for _, name := range fieldNames[filter.Name:] {
		tags.addText(intrinsicScope, name)
	}
	return scopes, tags, selection.limit, nil
}

func (r *reader) getV1Tags(ctx context.Context) (any, error) {
	scopes, tags, limit, err := r.findTags(ctx, attributeScopes)
	return map[string]any{"tagNames": tags.listTexts(limit, scopes...)}, err
}

func (r *reader) getV2Tags(ctx context.Context) (any, error) {
	scopes, tags, limit, err := r.findTags(ctx, append(slices.Clip(attributeScopes), intrinsicScope))
	result := make([]TagScope, len(scopes))
	for index, scope := range scopes {
		result[index] = TagScope{Name: scope, Tags: tags.listTexts(limit, scope)}
	}
	return map[string]any{"scopes": result}, err
}

// getTag returns the tag in the path of a request for values.
func (r *reader) getTag() (string, error) {
	tag, hasSuffix := strings.CutSuffix(r.Parameters.GetText("path"), "/values")
	if !hasSuffix {
		return "", query.NewError(http.StatusNotFound, "the path must end with tag/TAG/values")
	}
	return tag, nil
}

// getV1Values takes an intrinsic, or a key without a scope.
func (r *reader) getV1Values(ctx context.Context) (any, error) {
	tag, err := r.getTag()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(fieldNames[filter.Name:], tag) {
		tag = "." + strconv.Quote(tag)
	}
	values, err := r.listValues(ctx, tag)
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = value.Value
	}
	slices.Sort(texts)
	return map[string]any{"tagValues": slices.Compact(texts)}, err
}

func (r *reader) getV2Values(ctx context.Context) (any, error) {
	tag, err := r.getTag()
	if err != nil {
		return nil, err
	}
	values, err := r.listValues(ctx, tag)
	return map[string]any{"tagValues": query.EnsureNotNil(values)}, err
}

// listValues takes the left side of a comparison.
func (r *reader) listValues(ctx context.Context, tag string) (values []TagValue, _ error) {
	field, key, err := filter.ParseField(tag)
	if err != nil {
		r.Parameters.RejectRequest("%v", err)
	}
	selection, err := r.getSuggestionQuery()
	if err != nil {
		return nil, err
	}
	found := suggestionSet{}
	switch {
	case field == filter.Name:
		found[stringType], err = r.findSpanNames(ctx, selection)
	case field > filter.Name:
		for _, keyword := range filter.ListKeywords(field) {
			found.addText("keyword", keyword)
		}
	case isServiceName(field, key):
		found[stringType], err = r.findServiceNames(ctx, selection)
	default:
		found, err = r.findAttributeValues(ctx, selection, field, key)
	}
	for _, valueType := range slices.Sorted(maps.Keys(found)) {
		for _, text := range found.listTexts(math.MaxInt, valueType) {
			values = append(values, TagValue{Type: valueType, Value: text})
		}
	}
	return query.TakePrefix(values, selection.limit), err
}

func (r *reader) findAttributeValues(
	ctx context.Context, selection suggestionQuery, field filter.Field, key string,
) (suggestionSet, error) {
	return r.collectSuggestions(ctx, selection, func(span *storedSpan, add func(string, []byte)) {
		addScalar := func(value wire.Value) {
			if valueType := valueTypes[value.Number]; valueType != "" && len(value.Data) <= maxTextSize {
				value.VisitText(func(text []byte) { add(valueType, text) }) // A short value is one chunk.
			}
		}
		span.visitAttributes(func(scope filter.Field, tag wire.Tag) {
			isInScope := scope == field || field == filter.UnscopedAttribute && scope != filter.EventAttribute
			if !isInScope || string(tag.Key) != key {
				return
			}
			addScalar(tag.Value)
			if tag.Value.Number == wire.ArrayField {
				for element := range tag.Value.Data.IterateMessages(wire.ElementField) {
					addScalar(wire.ReadValue(element))
				}
			}
		})
	})
}
