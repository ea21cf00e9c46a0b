package verify

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// parseSpans parses words of the form <span ID digit><parent ID digit><name>. Parent 0 means none.
func parseSpans(text string) []resolvedSpan {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for word := range strings.FieldsSeq(text) {
		span := spans.AppendEmpty()
		span.SetSpanID(pcommon.SpanID{word[0] - '0'})
		span.SetParentSpanID(pcommon.SpanID{word[1] - '0'})
		span.SetName(word[2:])
	}
	return slices.Collect(iterateSpans(traces))
}

func TestCanonicalFormOfStructures(t *testing.T) {
	base, _ := newForest(parseSpans("10a 21b 31c")).formatCanonicalForm(nil, 0, 0)
	for text, expected := range map[string]struct{ isSameFlow, isComplete bool }{
		"57c 67b 70a":     {true, true},
		"10a 21b 31c 41c": {false, true},
		"10a 21b 32c":     {false, true},
		"19a 21b 31c":     {false, false},
		"10a 21b 30c":     {false, false},
	} {
		spans := newForest(parseSpans(text))
		form, _ := spans.formatCanonicalForm(nil, 0, 0)
		require.Equal(t, expected.isSameFlow, form == base, text)
		require.Equal(t, expected.isComplete, spans.isComplete(), text)
	}
}

func TestCanonicalFormLimitsEqualChildrenFromTheLeavesUp(t *testing.T) {
	formatForm := func(text string, maxSiblingCount int) string {
		form, _ := newForest(parseSpans(text)).formatCanonicalForm(nil, maxSiblingCount, 0)
		return form
	}
	require.Equal(t, formatForm("10a 21b 32c", 0), formatForm("10a 21b 32c 41b 54c 64c", 1))
	require.Equal(t, formatForm("10a 21b 31b", 0), formatForm("10a 21b 31b 41b", 2))
	require.Equal(t, formatForm("19a 29a", 0), formatForm("19a 29a", 1))
}

func TestLabelDistinguishesTagValues(t *testing.T) {
	span, keys := parseSpans("10a")[0], []string{"tag", "otel.status_code"}
	labels := []string{formatLabel(span, keys)}
	for _, change := range []func(){
		func() { span.resource.Resource().Attributes().PutStr("tag", "") },
		func() { span.Attributes().PutStr("tag", "1") },
		func() { span.Attributes().PutInt("tag", 1) },
		func() { span.Status().SetCode(ptrace.StatusCodeError) },
		func() { span.resource.Resource().Attributes().PutStr("service.name", "other") },
	} {
		change()
		require.NotContains(t, labels, formatLabel(span, keys))
		labels = append(labels, formatLabel(span, keys))
	}
	span.Attributes().PutStr("other", "1")
	require.Equal(t, labels[len(labels)-1], formatLabel(span, keys))
}
