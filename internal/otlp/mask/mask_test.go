package mask

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/testkit/loadgen"
)

const (
	testCard       = "4111111111111111"
	testCardNumber = 4111111111111111
	maskedCard     = "****************"
)

// buildRequest puts text in every field of text, and number and double among the values of every list of attributes.
func buildRequest(t *testing.T, text string, number, double any) []byte {
	t.Helper()
	setAttributes := func(attributes pcommon.Map) {
		for index, value := range []any{
			text, []byte(text), number, double, math.NaN(), true, 12, strings.Repeat("x", 100) + text,
			[]any{1, number, []any{double, text}, map[string]any{text: number}, strings.Repeat("x", 20_000)},
		} {
			require.NoError(t, attributes.PutEmpty(string(rune('g'+index))).FromRaw(value))
		}
		attributes.PutInt("attempts."+text, 1)
	}
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.SetSchemaUrl(text)
	setAttributes(resource.Resource().Attributes())
	scope := resource.ScopeSpans().AppendEmpty()
	scope.SetSchemaUrl(text)
	scope.Scope().SetName(text)
	scope.Scope().SetVersion(text)
	setAttributes(scope.Scope().Attributes())
	span := scope.Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID([]byte(testCard)))
	span.SetStartTimestamp(testCardNumber)
	span.SetName("GET /cards/" + text)
	span.TraceState().FromRaw("pan=" + text)
	span.Status().SetMessage(text)
	setAttributes(span.Attributes())
	event := span.Events().AppendEmpty()
	event.SetName(text)
	event.SetTimestamp(testCardNumber)
	setAttributes(event.Attributes())
	link := span.Links().AppendEmpty()
	link.SetTraceID(span.TraceID())
	link.TraceState().FromRaw(text)
	setAttributes(link.Attributes())
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return request
}

func TestEveryFieldExceptIDsAndTimesIsMasked(t *testing.T) {
	request := buildRequest(t, testCard, testCardNumber, float64(-testCardNumber))
	original := bytes.Clone(request)
	masked, err := New(Config{}).MaskRequest(request)
	require.NoError(t, err)
	assert.Equal(t, buildRequest(t, maskedCard, maskedCard, "-"+maskedCard), masked)
	assert.Equal(t, original, request)
}

func TestGeneratedRequestsHaveNoCardNumber(t *testing.T) {
	masker := New(Config{OnMask: func(service, key string) { t.Errorf("%s of %s is masked", key, service) }})
	config := loadgen.Config{Profile: loadgen.ProfileTarget, Flows: 2000}
	for _, request := range otlptest.GenerateRequests(t, config, *valueCount/10) {
		_, err := masker.MaskRequest(request)
		require.NoError(t, err)
	}
}

func TestMaskedTextCanBeShorter(t *testing.T) {
	masked, err := New(Config{}).MaskRequest(buildRequest(t, strings.Repeat("\uff14\uff12", 8), 1, 1.5))
	require.NoError(t, err)
	assert.Equal(t, buildRequest(t, maskedCard, 1, 1.5), masked)
}

func TestUnknownGroupWithACardNumberIsOmitted(t *testing.T) {
	group := protowire.AppendGroup(protowire.AppendTag(nil, 99, protowire.StartGroupType), 99,
		otlptest.EncodeString(1, strings.Repeat("\u0664\u0662", 8)))
	name := otlptest.EncodeString(5, "pay")
	masked, err := New(Config{}).MaskRequest(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, group, name)))
	require.NoError(t, err)
	assert.Equal(t, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, name)), masked)
}

func TestRequestWithoutACardNumberIsNotCopied(t *testing.T) {
	request := buildRequest(t, "4111111111111112", testCardNumber+1, 0.4111111111111111)
	masked, err := New(Config{}).MaskRequest(request)
	require.NoError(t, err)
	assert.Same(t, &request[0], &masked[0])
	assert.Len(t, masked, len(request))
}

func TestOverriddenAndUnknownFieldsAreMasked(t *testing.T) {
	encodeRequest := func(text string, number []byte) []byte {
		return otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1,
			otlptest.EncodeString(5, text), otlptest.EncodeString(5, "pay"), otlptest.EncodeString(99, text),
			otlptest.EncodeAttribute(9, "key", number, otlptest.EncodeString(1, "last")),
			otlptest.EncodeAttribute(9, "key", otlptest.EncodeString(1, text))))
	}
	masked, err := New(Config{}).MaskRequest(encodeRequest(testCard, otlptest.EncodeVarint(3, testCardNumber)))
	require.NoError(t, err)
	assert.Equal(t, encodeRequest(maskedCard, otlptest.EncodeString(1, maskedCard)), masked)
}

func TestExemptKeysAreKeptAndOthersAreReported(t *testing.T) {
	number := otlptest.EncodeVarint(3, testCardNumber)
	encodeRequest := func(text string, value []byte) []byte {
		span := otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, text), otlptest.EncodeAttribute(9, "order.id", number),
			otlptest.EncodeAttribute(9, "body."+text, otlptest.EncodeField(6,
				otlptest.EncodeAttribute(1, "order.id", number), otlptest.EncodeAttribute(1, "pan", value))))
		return slices.Concat(otlptest.EncodeField(1, otlptest.EncodeField(2, span), otlptest.EncodeResource("pay-"+text)),
			otlptest.EncodeRequest(otlptest.EncodeSpan(1, 2, otlptest.EncodeAttribute(9, "pan", value))))
	}
	var reports []string
	masker := New(Config{
		ExemptKeys: []string{"order.id"},
		OnMask:     func(service, key string) { reports = append(reports, service+" "+key) },
	})
	masked, err := masker.MaskRequest(encodeRequest(testCard, number))
	require.NoError(t, err)
	assert.Equal(t, encodeRequest(maskedCard, otlptest.EncodeString(1, maskedCard)), masked)
	service := "pay-" + maskedCard
	assert.Equal(t, []string{
		service + " (name)", service + " body." + maskedCard, service + " body." + maskedCard, service + " service.name",
		"shop pan",
	}, reports)
}

func TestMalformedRequestIsAnError(t *testing.T) {
	masker := New(Config{})
	request := otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, testCard)))
	_, err := masker.MaskRequest(request[:len(request)-1])
	require.ErrorContains(t, err, "malformed protobuf")
	_, err = masker.MaskRequest(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeVarint(5, 1))))
	require.ErrorContains(t, err, "field name has wire type 0")
	maskNested := func(depth int) error {
		attribute := otlptest.EncodeAttribute(9, "key", otlptest.EncodeNestedValue(depth))
		_, err := masker.MaskRequest(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, attribute)))
		return err
	}
	require.NoError(t, maskNested(wire.MaxNesting))
	require.ErrorIs(t, maskNested(wire.MaxNesting+1), wire.ErrTooDeep)
}

func TestMaskingManyValuesAllocatesFewCopiesOfTheRequest(t *testing.T) {
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	values := span.Attributes().PutEmptySlice("numbers")
	for range 100_000 {
		values.AppendEmpty().SetInt(4111111111111111)
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	size := otlptest.MeasureAllocation(func() { _, err = New(Config{}).MaskRequest(request) })
	require.NoError(t, err)
	require.LessOrEqual(t, size, 8*len(request))
}

func FuzzMaskedRequestIsValid(f *testing.F) {
	f.Add(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, testCard),
		otlptest.EncodeAttribute(9, "pan", otlptest.EncodeVarint(3, testCardNumber)),
		otlptest.EncodeAttribute(9, "body", otlptest.EncodeNestedValue(3)))))
	masker := New(Config{})
	f.Fuzz(func(t *testing.T, request []byte) {
		masked, err := masker.MaskRequest(request)
		if err != nil || len(request) == 0 {
			return
		}
		require.NotEmpty(t, masked)
		_, err = masker.MaskRequest(masked)
		require.NoError(t, err)
	})
}

func BenchmarkMaskRequest(b *testing.B) {
	requests := otlptest.GenerateRequests(b, loadgen.Config{Profile: loadgen.ProfileFinchline}, 64)
	spanCount, size := 0, 0
	for _, request := range requests {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		require.NoError(b, err)
		spanCount += traces.SpanCount()
		size += len(request)
	}
	masker := New(Config{})
	b.SetBytes(int64(size))
	for b.Loop() {
		for _, request := range requests {
			_, err := masker.MaskRequest(request)
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*spanCount), "ns/span")
}
