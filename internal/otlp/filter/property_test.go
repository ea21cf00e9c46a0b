package filter_test

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
)

// predicate is the reference for a filter, on decoded messages.
type predicate func(*resourcepb.Resource, *tracepb.Span) bool

type generator struct{ *rand.Rand }

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g generator) drawScalar() any {
	return drawElement[any](g, "", "a", "ab", "b", true, false, int64(-1), int64(2), int64(math.MaxInt64),
		2.0, 2.5, 0x1p63)
}

func (g generator) drawValue() *commonpb.AnyValue {
	result := new(commonpb.AnyValue)
	switch scalar := drawElement[any](g, g.drawScalar(), g.drawScalar(), g.drawScalar(), math.NaN(), nil).(type) {
	case string:
		result.Value = &commonpb.AnyValue_StringValue{StringValue: scalar}
	case bool:
		result.Value = &commonpb.AnyValue_BoolValue{BoolValue: scalar}
	case int64:
		result.Value = &commonpb.AnyValue_IntValue{IntValue: scalar}
	case float64:
		result.Value = &commonpb.AnyValue_DoubleValue{DoubleValue: scalar}
	default:
		values := []*commonpb.AnyValue{g.drawValue(), g.drawValue()}
		result.Value = &commonpb.AnyValue_ArrayValue{ArrayValue: &commonpb.ArrayValue{Values: values[:g.IntN(3)]}}
	}
	return result
}

func (g generator) drawAttributes() (attributes []*commonpb.KeyValue) {
	for range g.IntN(4) {
		attributes = append(attributes, &commonpb.KeyValue{Key: drawElement(g, "k", "l"), Value: g.drawValue()})
	}
	return attributes
}

func (g generator) drawSpan() *tracepb.Span {
	return &tracepb.Span{
		Name: drawElement(g, "", "a", "ab"), Kind: tracepb.Span_SpanKind(g.IntN(3)), Attributes: g.drawAttributes(),
		StartTimeUnixNano: g.Uint64N(3), EndTimeUnixNano: g.Uint64N(6),
		Status: &tracepb.Status{Code: tracepb.Status_StatusCode(g.IntN(3))},
		Events: []*tracepb.Span_Event{{Attributes: g.drawAttributes()}, {Attributes: g.drawAttributes()}},
	}
}

func toBigFloat(number any) *big.Float {
	if integer, isInteger := number.(int64); isInteger {
		return new(big.Float).SetInt64(integer)
	}
	if float, isFloat := number.(float64); isFloat {
		return big.NewFloat(float)
	}
	return nil
}

// compareValues returns no result for types that are not comparable.
func compareValues(actual any, operator string, literal any) []bool {
	var order int
	switch float, _ := actual.(float64); {
	case math.IsNaN(float) && toBigFloat(literal) != nil:
		return []bool{operator == "!="}
	case math.IsNaN(float):
		return nil
	case toBigFloat(actual) != nil && toBigFloat(literal) != nil:
		order = toBigFloat(actual).Cmp(toBigFloat(literal))
	case fmt.Sprintf("%T", actual) != fmt.Sprintf("%T", literal):
		return nil
	case operator == "=~" || operator == "!~":
		return []bool{regexp.MustCompile("^("+literal.(string)+")$").MatchString(actual.(string)) == (operator == "=~")}
	default:
		order = cmp.Compare(fmt.Sprint(actual), fmt.Sprint(literal))
	}
	return []bool{slices.Contains([][]string{{"<", "<=", "!="}, {"=", "<=", ">="}, {">", ">=", "!="}}[order+1], operator)}
}

func getScalar(value *commonpb.AnyValue) any {
	if field := value.ProtoReflect().WhichOneof(value.ProtoReflect().Descriptor().Oneofs().Get(0)); field != nil {
		return value.ProtoReflect().Get(field).Interface()
	}
	return nil
}

func compareAttributes(attributes []*commonpb.KeyValue, key, operator string, literal any) bool {
	return slices.ContainsFunc(attributes, func(attribute *commonpb.KeyValue) bool {
		results := compareValues(getScalar(attribute.GetValue()), operator, literal)
		for _, element := range attribute.GetValue().GetArrayValue().GetValues() {
			results = append(results, compareValues(getScalar(element), operator, literal)...)
		}
		return attribute.GetKey() == key && slices.Contains(results, true) &&
			(operator[0] != '!' || !slices.Contains(results, false))
	})
}

func (g generator) drawAttributeComparison() (string, predicate) {
	scope, key, literal := drawElement(g, "span", "resource", "event", ""), drawElement(g, "k", "l"), g.drawScalar()
	operator := drawElement(g, "=", "!=", "<", "<=", ">", ">=")
	if _, isBool := literal.(bool); isBool {
		operator = drawElement(g, "=", "!=")
	} else if g.IntN(4) == 0 {
		operator, literal = drawElement(g, "=~", "!~"), drawElement(g, "a", "a|b", ".*b", "a?b", "")
	}
	return fmt.Sprintf("%s.%s%s%#v", scope, key, operator, literal), func(r *resourcepb.Resource, s *tracepb.Span) bool {
		attributes := s.GetAttributes()
		hasKey := slices.ContainsFunc(attributes, func(a *commonpb.KeyValue) bool { return a.GetKey() == key })
		if scope == "resource" || scope == "" && !hasKey {
			attributes = r.GetAttributes()
		} else if scope == "event" {
			attributes = nil
			for _, event := range s.GetEvents() {
				attributes = append(attributes, event.GetAttributes()...)
			}
		}
		return compareAttributes(attributes, key, operator, literal)
	}
}

func (g generator) drawIntrinsicComparison() (string, predicate) {
	operator, number, field := drawElement(g, "=", "!="), g.Int64N(3), g.IntN(4)
	if field >= 2 {
		operator = drawElement(g, "=", "!=", "<", ">", ">=")
	}
	text := [...]string{
		"status " + operator + []string{"unset", "ok", "error"}[number],
		"kind" + operator + []string{"unspecified", "internal", "server"}[number],
		"name" + operator + `"a"`, fmt.Sprintf("duration%s%dns", operator, number),
	}[field]
	return text, func(_ *resourcepb.Resource, s *tracepb.Span) bool {
		actual := [...]any{int64(s.GetStatus().GetCode()), int64(s.GetKind()), s.GetName(), nil}
		if duration := getDuration(s); duration >= 0 {
			actual[3] = int64(duration)
		}
		return slices.Contains(compareValues(actual[field], operator, [...]any{number, number, "a", number}[field]), true)
	}
}

func getDuration(span *tracepb.Span) time.Duration {
	if span.GetStartTimeUnixNano() == 0 {
		return -1
	}
	return time.Duration(span.GetEndTimeUnixNano() - span.GetStartTimeUnixNano())
}

func (g generator) drawExpression(depth int) (string, predicate) {
	if depth == 0 || g.IntN(3) == 0 {
		return drawElement(g, g.drawAttributeComparison, g.drawIntrinsicComparison)()
	}
	leftText, left := g.drawExpression(depth - 1)
	rightText, right := g.drawExpression(depth - 1)
	if g.IntN(2) == 0 {
		return leftText + " && " + rightText, func(r *resourcepb.Resource, s *tracepb.Span) bool {
			return left(r, s) && right(r, s)
		}
	}
	return "(" + leftText + " || (" + rightText + "))", func(r *resourcepb.Resource, s *tracepb.Span) bool {
		return left(r, s) || right(r, s)
	}
}

func (g generator) drawSet(t *testing.T) (set *filter.Set, texts []string, predicates []predicate) {
	var filters []*filter.Filter
	for range 1 + g.IntN(filter.MaxSetSize) {
		text, reference := g.drawExpression(3)
		filters = append(filters, parseValid(t, "{"+text+"}"))
		texts, predicates = append(texts, text), append(predicates, reference)
	}
	return filter.NewSet(filters...), texts, predicates
}

func encodeMessage(t *testing.T, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

func TestSetAgreesWithReferenceOnAnyEncoding(t *testing.T) {
	for seed := range uint64(1500) {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		set, texts, predicates := g.drawSet(t)
		// Concatenated messages merge, which repeats singular fields.
		span := slices.Concat(encodeMessage(t, g.drawSpan()), drawElement(g, nil, encodeMessage(t, g.drawSpan())),
			otlptest.EncodeField(9, otlptest.EncodeString(1, drawElement(g, "k", "other")),
				otlptest.EncodeField(2, encodeMessage(t, g.drawValue())), otlptest.EncodeField(2, encodeMessage(t, g.drawValue()))))
		data := otlptest.EncodeField(1, otlptest.EncodeField(2, otlptest.EncodeField(2, span)),
			otlptest.EncodeField(1, encodeMessage(t, &resourcepb.Resource{Attributes: g.drawAttributes()})))
		data = otlptest.MutateEncoding(g.Rand, data, 20)
		var decoded tracepb.TracesData
		require.NoError(t, proto.Unmarshal(data, &decoded))
		matched := set.MatchTraces(data)
		for index, reference := range predicates {
			expected := false
			for _, resource := range decoded.GetResourceSpans() {
				for _, scope := range resource.GetScopeSpans() {
					for _, span := range scope.GetSpans() {
						expected = expected || reference(resource.GetResource(), span)
					}
				}
			}
			if expected != (matched>>index&1 == 1) {
				t.Fatalf("seed %d: expected %t for {%s} on %v", seed, expected, texts[index], &decoded)
			}
		}
	}
}
