package otlp_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

func encodeSingleSpan(fields ...[]byte) []byte { return EncodeRequest(EncodeSpan(1, 1, fields...)) }

func encodeTagged(valueFields ...[]byte) []byte {
	return encodeSingleSpan(EncodeAttribute(9, "a", valueFields...))
}

// listLabelClasses returns requests of one span. Under the tag keys a, b and otel.status_code, two requests have the
// same label if and only if they are in the same class.
func listLabelClasses() map[string][][]byte {
	text, one, spans := EncodeString(1, "1"), EncodeVarint(3, 1), EncodeField(2, EncodeSpan(1, 1))
	unknown, longText := EncodeVarint(99, 7), EncodeString(1, strings.Repeat("x", 300))
	return map[string][][]byte{
		"no tag": {
			encodeSingleSpan(), encodeSingleSpan(EncodeString(5, ""), EncodeField(15), unknown),
			encodeSingleSpan(EncodeAttribute(9, "c", text), EncodeAttribute(9, otlp.StatusCodeKey, text)),
			encodeSingleSpan(EncodeField(11, EncodeAttribute(3, "a", text))),
			encodeSingleSpan([]byte("\xa3\x06\x08\x01\xa4\x06")), // an unknown group
		},
		"string": {
			encodeTagged(text), encodeTagged(one, unknown, text), encodeTagged([]byte("\x0a\x81\x001")),
			encodeSingleSpan(EncodeField(9, EncodeField(2, text), EncodeString(1, "c"), EncodeString(1, "a"))),
			encodeSingleSpan(EncodeField(9, EncodeString(1, "a"), EncodeField(2, text), EncodeField(2))),
			encodeSingleSpan(EncodeAttribute(9, "a", text), EncodeAttribute(9, "a", one)),
			EncodeField(1, spans, EncodeResource("shop", EncodeAttribute(1, "a", text), EncodeAttribute(1, "a", one))),
			EncodeField(1, EncodeResource("shop"), spans, EncodeResource("ignored", EncodeAttribute(1, "a", text))),
			EncodeField(1, EncodeResource("shop", EncodeAttribute(1, "a", one)),
				EncodeField(2, EncodeSpan(1, 1, EncodeAttribute(9, "a", text)))),
		},
		"other key":     {encodeSingleSpan(EncodeAttribute(9, "b", text))},
		"two keys":      {encodeSingleSpan(EncodeAttribute(9, "a", text), EncodeAttribute(9, "b", one))},
		"swapped keys":  {encodeSingleSpan(EncodeAttribute(9, "b", text), EncodeAttribute(9, "a", one))},
		"long string":   {encodeTagged(longText), encodeTagged(longText, unknown)},
		"empty string":  {encodeTagged(EncodeString(1, ""))},
		"empty value":   {encodeTagged(), encodeSingleSpan(EncodeField(9, EncodeString(1, "a")))},
		"invalid UTF-8": {encodeTagged(EncodeString(1, "\xff")), encodeTagged(EncodeString(1, "\ufffd"))},
		"bytes":         {encodeTagged(EncodeString(7, "1"))},
		"integer":       {encodeTagged(one), encodeTagged([]byte("\x18\x81\x00"))},
		"zero":          {encodeTagged(EncodeVarint(3, 0))},
		"true":          {encodeTagged(EncodeVarint(2, 1)), encodeTagged(EncodeVarint(2, 256))},
		"false":         {encodeTagged(EncodeVarint(2, 0))},
		"double":        {encodeTagged(EncodeFixed64(4, math.Float64bits(1)))},
		"NaN": {
			encodeTagged(EncodeFixed64(4, 0x7ff8000000000001)), encodeTagged(EncodeFixed64(4, 0xfff8000000000000)),
		},
		"infinity":    {encodeTagged(EncodeFixed64(4, math.Float64bits(math.Inf(-1))))},
		"empty array": {encodeTagged(EncodeField(5))},
		"empty map":   {encodeTagged(EncodeField(6))},
		"array": {
			encodeTagged(EncodeField(5, EncodeField(1, text), EncodeField(1, one))),
			encodeTagged(EncodeField(5, EncodeField(1, one, text), unknown, EncodeField(1, one))),
		},
		"reversed array": {encodeTagged(EncodeField(5, EncodeField(1, one), EncodeField(1, text)))},
		"map": {
			encodeTagged(EncodeField(6, EncodeAttribute(1, "x", one), EncodeAttribute(1, "y", text))),
			encodeTagged(EncodeField(6, EncodeAttribute(1, "y", text), EncodeAttribute(1, "x", unknown, one))),
		},
		"error": {
			encodeSingleSpan(EncodeField(15, EncodeVarint(3, 2))),
			encodeSingleSpan(EncodeField(15, EncodeVarint(3, 2)), EncodeField(15, EncodeString(2, "message"))),
		},
		"OK": {encodeSingleSpan(EncodeField(15, EncodeVarint(3, 1)))},
		"name": {
			encodeSingleSpan(EncodeString(5, "1")), encodeSingleSpan(EncodeString(5, "2"), EncodeString(5, "1")),
		},
		"invalid name":  {encodeSingleSpan(EncodeString(5, "\xff\"\n")), encodeSingleSpan(EncodeString(5, "\xfe\"\n"))},
		"no service":    {EncodeField(1, spans), EncodeField(1, EncodeField(1), spans)},
		"empty service": {EncodeField(1, EncodeResource(""), spans)},
		"named unknown": {EncodeField(1, EncodeResource(otlp.UnknownService), spans)},
	}
}

func TestLabelsAreEqualExactlyForEqualValues(t *testing.T) {
	classesByLabel := map[uint64]string{}
	var scanner otlp.Scanner
	for class, requests := range listLabelClasses() {
		expected := scanSpans(t, requests[0], newRules("a", "b", otlp.StatusCodeKey))[0].Label
		require.NotContains(t, classesByLabel, expected, class)
		classesByLabel[expected] = class

		reordered := newRules(otlp.StatusCodeKey, "b", "unused", "a", "b")
		var batch summary.Batch
		_, err := scanner.Scan(slices.Concat(requests...), reordered, &batch)
		require.NoError(t, err, class)
		require.Equal(t, len(requests), batch.SpanCount)
		for index, span := range decodeBatch(&batch) {
			require.Equal(t, expected, span.Label, "%s, request %d", class, index)
		}
	}
}

// A failure of this test means that fingerprints change between releases.
func TestGoldenLabels(t *testing.T) {
	classes := listLabelClasses()
	var labels []string
	for _, class := range []string{"no tag", "no service", "name", "two keys", "long string", "NaN", "map", "error"} {
		span := scanSpans(t, classes[class][0], newRules("a", "b", otlp.StatusCodeKey))[0]
		labels = append(labels, fmt.Sprintf("%016x", span.Label))
	}
	require.Equal(t, []string{
		"0125b2d13f180bc1", "64b6fc2fa776758f", "d35a9c6e6007aae2", "a6560cea6eff6bc7",
		"f282e0d6f51dda19", "1f9c54421bd83cf7", "a910d1685182f3ab", "9559c31baa344784",
	}, labels)
}

func TestLabelMatchesDocumentedFormula(t *testing.T) {
	request := encodeSingleSpan(EncodeString(5, "GET /cart"), EncodeField(15, EncodeVarint(3, 2)),
		EncodeAttribute(9, "http.status_code", EncodeVarint(3, 503)))
	sum := xxh3.HashStringSeed("\x0a\x04shop", 0x243f6a8885a308d3) +
		xxh3.HashStringSeed("GET /cart", 0x13198a2e03707344) +
		xxh3.HashStringSeed("\x02\x00\x00\x00", 0xa4093822299f31d0) +
		xxh3.HashStringSeed("\x18\xf7\x03", xxh3.HashString("http.status_code"))
	expected := xxh3.Hash(binary.LittleEndian.AppendUint64(nil, sum))
	require.Equal(t, expected, scanSpans(t, request, newDefaultRules())[0].Label)
}

func TestNameRulesAndPreviousLabel(t *testing.T) {
	computeLabel := func(name string, tagKeys ...string) uint64 {
		request := encodeSingleSpan(EncodeString(5, name), EncodeAttribute(9, "a", EncodeVarint(3, 1)))
		return scanSpans(t, request, newRules(tagKeys...))[0].Label
	}
	rules := model.EpochRules{Previous: newRules("a").Current, Current: &model.IdentityRules{NameRules: []model.NameRule{
		{Pattern: `/(\w+)/\d+`, Replacement: "/$1/{id}"},
		{Service: "other", Pattern: ".+", Replacement: "constant"},
		{Service: "shop", Pattern: "{id}$", Replacement: "{last}"},
	}}}
	span := EncodeSpan(1, 1, EncodeString(5, "/users/7/carts/8"), EncodeAttribute(9, "a", EncodeVarint(3, 1)))
	request := slices.Concat(EncodeField(1, EncodeResource("other"), EncodeField(2, span)), EncodeRequest(span, span))
	for _, span := range scanSpans(t, request, rules)[1:] {
		require.Equal(t, computeLabel("/users/{id}/carts/{last}"), span.Label)
		require.Equal(t, computeLabel("/users/7/carts/8", "a"), span.PreviousLabel)
	}
}

func TestIgnoreRuleMatchesRewrittenNamesOfChildrenThatSucceed(t *testing.T) {
	rewrite := model.NameRule{Pattern: `\d+`, Replacement: "N"}
	rules := &model.IdentityRules{NameRules: []model.NameRule{{Pattern: "^connect N$", IsIgnored: true}, rewrite}}
	connect, failure := EncodeString(5, "connect 1"), EncodeField(15, EncodeVarint(3, 2))
	parent := EncodeString(4, "12345678")
	request := EncodeRequest(EncodeSpan(1, 1, parent, connect), EncodeSpan(1, 2, parent, connect, failure),
		EncodeSpan(1, 3, parent, EncodeString(5, "query")), EncodeSpan(1, 4, connect))
	rewritingRules := &model.IdentityRules{NameRules: []model.NameRule{rewrite}}
	expected := scanSpans(t, request, model.EpochRules{Current: rewritingRules})
	expected[0].Label = model.IgnoredLabel
	require.Equal(t, expected, scanSpans(t, request, model.EpochRules{Current: rules}))
}

func TestIgnoredSpanKeepsItsLabelUnderEitherRules(t *testing.T) {
	ignoreName := func(name string, version model.FormatVersion) *model.IdentityRules {
		rules := &model.IdentityRules{NameRules: []model.NameRule{{Pattern: name, IsIgnored: true}}}
		rules.SelectFormat(version)
		return rules
	}
	parent := EncodeString(4, "12345678")
	request := EncodeRequest(EncodeSpan(1, 1, parent, EncodeString(5, "a")),
		EncodeSpan(1, 2, parent, EncodeString(5, "b")))
	plain := scanSpans(t, request, newRules())
	for _, versions := range [][2]model.FormatVersion{{5, 5}, {5, 4}} {
		rules := model.EpochRules{Current: ignoreName("a", versions[0]), Previous: ignoreName("b", versions[1])}
		for index, span := range scanSpans(t, request, rules) {
			require.Equal(t, plain[index].TimeDigest.GetHash(), span.TimeDigest.GetHash())
			require.Equal(t, plain[index].Label, span.Label)
			require.Equal(t, index == 0, span.IsIgnored(rules.Current))
			span.UsePreviousRules()
			require.Equal(t, index == 1, span.IsIgnored(rules.Previous))
			require.Equal(t, index == 0 || rules.Previous.KeepsIgnoredLabels, span.Label == plain[index].Label)
		}
	}
}

func TestValidateRules(t *testing.T) {
	ambiguous := []model.NameRule{{Pattern: "a", Replacement: "b", IsIgnored: true}}
	require.ErrorContains(t, otlp.ValidateRules(&model.IdentityRules{NameRules: ambiguous}), "both ignore and")
	require.NoError(t, otlp.ValidateRules(newDefaultRules().Current))
	require.ErrorContains(t, otlp.ValidateRules(newRules("a", "").Current), "empty")
	require.ErrorContains(t, otlp.ValidateRules(newRules("\xff").Current), "UTF-8")
	require.ErrorContains(t, otlp.ValidateRules(&model.IdentityRules{NameRules: []model.NameRule{{Pattern: "("}}}),
		`name rule 1: pattern "("`)
}
