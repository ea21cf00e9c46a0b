package frame

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/testkit/loadgen"
)

func TestGeneratedRequestsHaveEqualSummariesSizesAndStoredBytes(t *testing.T) {
	for _, encoder := range []string{loadgen.EncoderGo, loadgen.EncoderCollector, loadgen.EncoderJavaScript} {
		agent, requestSize := newTestNode(newDefaultRules(), 0).newAgent(nil), 0
		for _, request := range GenerateRequests(t, loadgen.Config{Encoder: encoder, Flows: 30, PairLinkFraction: 0.1}, 12) {
			received := agent.checkRequest(t, request)
			require.NotNil(t, received, encoder)
			expected := agent.node.requireEqualContent(t, request, received)
			require.Equal(t, expected.ServiceSizes, received.batch.ServiceSizes)
			require.Len(t, received.request, len(request))
			requestSize += len(request)
		}
		require.Less(t, agent.sentSize, requestSize/4, encoder)
	}
}

func FuzzUnusualRequestsHaveEqualOutcomes(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		agent, frameCount := newTestNode(NewVariationRules(), 0).newAgent(nil), 0
		if seed%3 == 0 {
			agent.SetTagKeys(nil)
		}
		variations := SpanVariations{Rand: rand.New(rand.NewPCG(seed, 1))}
		for range 30 {
			request := drawValidRequest(variations, 3)
			if seed%2 == 1 {
				request = ReverseIfValid(t, request)
			}
			damaged := slices.Clone(request)
			damaged[variations.IntN(len(damaged))] ^= 1 << variations.IntN(8)
			mutated := MutateEncoding(rand.New(rand.NewPCG(seed, variations.Uint64N(3))),
				drawValidRequest(variations, 1), 16<<(seed%4))
			for _, request := range [][]byte{request, damaged, variations.DrawRequest(), mutated, mutated, mutated} {
				if agent.checkRequest(t, request) != nil {
					frameCount++
				}
			}
		}
		require.GreaterOrEqual(t, frameCount, 30)
	})
}

func TestRequestThatAFrameCannotRepresentStaysOTLP(t *testing.T) {
	agent, span := newTestNode(newDefaultRules(), 0).newAgent(nil), EncodeSpan(1, 1)
	require.NotNil(t, agent.checkRequest(t, EncodeRequest(span)))
	for name, request := range map[string][]byte{
		"empty":           nil,
		"invalid span":    EncodeRequest(span, EncodeSpan(0, 1)),
		"unknown field":   EncodeRequest(span, EncodeString(77, "text")),
		"empty container": append(EncodeRequest(span), EncodeField(1, EncodeResource("other"))...),
		"too large":       EncodeRequest(EncodeSpan(1, 1, EncodeString(5, strings.Repeat("x", MaxRequestSize)))),
	} {
		require.Nil(t, agent.checkRequest(t, request), name)
	}
	result, err := NewEncoder(nil).EncodeRequest(EncodeRequest(span), new(summary.Batch))
	require.NoError(t, err)
	require.Nil(t, result.Frame, "no node has offered frames")
}

func TestLargeResourceIsLeftToTheScanAndItsLimit(t *testing.T) {
	agent := newTestNode(newDefaultRules(), 0).newAgent(nil)
	resource := EncodeResource("shop", EncodeAttribute(1, "key", EncodeString(1, strings.Repeat("x", 20_000))))
	request := EncodeField(1, resource, EncodeField(2, EncodeSpan(1, 1), EncodeSpan(2, 1)))
	received := agent.sendFrame(t, agent.encodeFrame(t, request))
	require.Nil(t, received.payload.Data)
	require.Equal(t, request, received.request)
}
