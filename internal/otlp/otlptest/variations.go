package otlptest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/model"
)

// SpanVariations draws spans of a few shapes, in which each kind of field varies in each way.
type SpanVariations struct{ *rand.Rand }

func (v SpanVariations) drawText() string {
	return [...]string{
		"constant", fmt.Sprintf("id-%07x-%x", v.Uint32()>>4, v.Uint32()>>28), fmt.Sprint(v.IntN(2000)), "", "#", "\xff",
		fmt.Sprintf("%040X", v.Uint64()), fmt.Sprintf("%070x", v.Uint64()), strings.Repeat("x", 100+v.IntN(40)),
	}[v.IntN(9)]
}

// selectField returns usual, except for one in 30 calls.
func (v SpanVariations) selectField(usual []byte, others ...[]byte) []byte {
	if v.IntN(30) > 0 {
		return usual
	}
	return others[v.IntN(len(others))]
}

// DrawSpan returns an element of ScopeSpans.spans, which may be invalid.
func (v SpanVariations) DrawSpan() []byte {
	text, start := EncodeString(1, v.drawText()), v.Uint64()>>v.IntN(64)
	event := func(attribute []byte) []byte {
		return EncodeField(11, EncodeFixed64(1, start+uint64(v.IntN(9000))-99), EncodeString(2, "event"), attribute)
	}
	return EncodeSpan(uint64(v.IntN(40)), uint64(v.IntN(300)),
		v.selectField(nil, EncodeString(3, v.drawText())),
		v.selectField(EncodeField(4, []byte{0, 0, 0, 0, 0, 0, 0, byte(v.IntN(256))}),
			nil, EncodeField(4), EncodeString(4, "x")),
		v.selectField(EncodeString(5, fmt.Sprint("name ", v.IntN(4))), EncodeString(5, fmt.Sprint("name ", v.Int()))),
		v.selectField(EncodeVarint(6, 2), EncodeVarint(6, 3)),
		EncodeFixed64(7, start), v.selectField(EncodeFixed64(8, start+v.Uint64()>>v.IntN(64)), nil),
		EncodeAttribute(9, "id", v.selectField(EncodeString(1, fmt.Sprintf("%05x-%033x", v.IntN(1<<20), v.Uint64())), text)),
		EncodeAttribute(9, "size", v.selectField(EncodeVarint(3, uint64(v.IntN(300))), EncodeNestedValue(3), nil)),
		EncodeAttribute(9, "a", v.selectField(EncodeString(1, "200"), EncodeString(1, "500"), text)),
		v.selectField(EncodeAttribute(9, "long", EncodeString(1, strings.Repeat("y", 130+v.IntN(2)))),
			EncodeAttribute(9, "b", text), EncodeAttribute(9, "long", EncodeString(1, strings.Repeat("z", 3000)))),
		v.selectField(event(nil), event(EncodeAttribute(3, "detail", text)), bytes.Repeat(event(nil), 14)),
		v.selectField(nil, EncodeLink(uint64(v.IntN(50))), bytes.Repeat(EncodeLink(7), 200), EncodeString(99, v.drawText())),
		v.selectField(EncodeField(15), EncodeField(15, EncodeString(2, v.drawText()), EncodeVarint(3, uint64(v.IntN(3))))))
}

// DrawRequest returns a request, which may have empty containers.
func (v SpanVariations) DrawRequest() (request []byte) {
	for range v.IntN(4) {
		resource := EncodeResource(fmt.Sprint("service ", v.IntN(3)), v.selectField(nil,
			EncodeAttribute(1, "a", EncodeString(1, "resource")), EncodeAttribute(1, "b", EncodeString(1, v.drawText()))))
		for range v.IntN(3) {
			scope := v.selectField(nil, EncodeField(1, EncodeString(1, v.drawText())), EncodeString(3, "url"))
			for range v.IntN(12) {
				scope = append(scope, v.DrawSpan()...)
			}
			resource = append(resource, EncodeField(2, scope)...)
		}
		request = append(request, EncodeField(1, resource, v.selectField(nil, EncodeString(3, "url")))...)
	}
	return request
}

// NewVariationRules returns rules that concern the spans of SpanVariations.
func NewVariationRules() model.EpochRules {
	rules := model.EpochRules{Current: &model.IdentityRules{TagKeys: []string{"a", "b", "otel.status_code"}}}
	rules.Current.NameRules = []model.NameRule{
		{Service: "service 1", Pattern: `\d+`, Replacement: "N"}, {Pattern: "^name 3$", IsIgnored: true},
	}
	return AddKeepRules(rules, `{ span.id =~ "[0-7].*[a-f]" }`, `{ span.id < "8" && span.size > 200 }`, `{ .a = "500" }`,
		`{ .a = "resource" || .b != "constant" }`, `{ name = "name 2" && kind = client }`, `{ name =~ "name \\d\\d+" }`,
		`{ status = error && resource.service.name = "service 1" }`, `{ status != unset }`, `{ duration > 1s }`,
		`{ event.detail =~ "id-.*" }`, `{ span.long =~ "y{131}|z+" && duration < 1h }`, `{ span.b = "" }`)
}

// ReverseIfValid returns request in pdata's field order, if pdata accepts it.
func ReverseIfValid(t testing.TB, request []byte) []byte {
	if _, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request); err != nil {
		return request
	}
	return RemarshalWithPdata(t, request)
}

// AppendPaddedVarint appends value with paddingSize bytes more than it needs, which protobuf permits.
func AppendPaddedVarint(output []byte, value uint64, paddingSize int) []byte {
	output = protowire.AppendVarint(output, value)
	for range paddingSize {
		output[len(output)-1] |= 0x80
		output = append(output, 0)
	}
	return output
}

// MutateEncoding pads tags and lengths, and repeats, omits and moves fields, at every depth of message. Each change has
// a probability of 1/rarity. Equal generators change the same fields of similar messages.
func MutateEncoding(random *rand.Rand, message []byte, rarity int) []byte {
	var fields [][]byte
	for rest := message; len(rest) > 0; {
		number, wireType, size := protowire.ConsumeField(rest)
		if size < 0 {
			return message
		}
		choices := rand.New(rand.NewPCG(random.Uint64(), 0))
		drawSize := func() int { return max(choices.IntN(2*rarity)-2*rarity+3, 0) }
		_, _, tagSize := protowire.ConsumeTag(rest)
		field, value := AppendPaddedVarint(nil, protowire.EncodeTag(number, wireType), drawSize()), rest[tagSize:size]
		if wireType == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(value)
			paddingSize := drawSize()
			value = MutateEncoding(rand.New(rand.NewPCG(choices.Uint64(), 0)), content, rarity)
			field = AppendPaddedVarint(field, uint64(len(value)), paddingSize)
		}
		index, copyCount := len(fields), 1
		switch choices.IntN(2 * rarity) {
		case 0:
			copyCount = 2 * choices.IntN(2)
		case 1:
			index = 0
		}
		fields, rest = slices.Insert(fields, index, slices.Repeat(append(field, value...), copyCount)), rest[size:]
	}
	return slices.Concat(fields...)
}

// EncodeLink returns a link to NewTraceID(traceNumber).
func EncodeLink(traceNumber uint64) []byte {
	target := NewTraceID(traceNumber)
	return EncodeField(13, EncodeField(1, target[:]))
}

// RemarshalWithPdata returns request in pdata's field order.
func RemarshalWithPdata(t testing.TB, request []byte) []byte {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	require.NoError(t, err)
	request, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return request
}
