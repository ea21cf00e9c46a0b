package frame

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// encodeOperations returns a request that makes an encoder define a template of about 400 bytes for each operation.
func encodeOperations(service string, firstOperation, operationCount int) []byte {
	var spans []byte
	for operation := range operationCount {
		name := fmt.Sprint(service, " ", firstOperation+operation)
		spans = append(spans, bytes.Repeat(EncodeSpan(1, 1, EncodeString(5, name), EncodeFixed64(7, 1), EncodeFixed64(8, 2),
			EncodeAttribute(9, "statement", EncodeString(1, strings.Repeat("x", 300)))), 6)...)
	}
	return EncodeField(1, EncodeResource(service), EncodeField(2, spans))
}

func TestAgentsShareEntriesAndDefineEachOnce(t *testing.T) {
	node, request := newTestNode(newDefaultRules(), 0), encodeOperations("shop", 0, 10)
	var sizes []int64
	for range 2 {
		agent := node.newAgent(nil)
		agent.checkRequest(t, request)
		agent.checkRequest(t, request)
		require.Empty(t, agent.session.BuildMessage(agent.encodeFrame(t, request)).definedIDs)
		sizes = append(sizes, node.GetSize())
	}
	require.Equal(t, sizes[0], sizes[1])
}

func TestAgentDefinesItsEntriesAgainAfterAChangeOfRules(t *testing.T) {
	node, variations := newTestNode(newDefaultRules(), 0), SpanVariations{Rand: rand.New(rand.NewPCG(1, 1))}
	agent, rules := node.newAgent(nil), NewVariationRules()
	transition := model.EpochRules{Current: rules.Current, Previous: node.rules.Current}
	for _, node.rules = range []model.EpochRules{node.rules, transition, rules} {
		for range 3 {
			require.NotNil(t, agent.checkRequest(t, drawValidRequest(variations, 10)))
		}
		agent.SetTagKeys(node.rules.Current.TagKeys)
		require.NotNil(t, agent.checkRequest(t, drawValidRequest(variations, 10)))
	}
	require.Equal(t, 2, agent.staleCount)
}

func TestFramesAndReceiptsMayBeReorderedAndLost(t *testing.T) {
	node, variations := newTestNode(newDefaultRules(), 0), SpanVariations{Rand: rand.New(rand.NewPCG(1, 1))}
	agent := node.newAgent(nil)
	var pending []func()
	for step := range 1500 {
		switch {
		case step%100 == 0:
			node.rules = []model.EpochRules{newDefaultRules(), NewVariationRules()}[step/100%2]
		case step%70 == 0:
			agent.SetTagKeys([]string{fmt.Sprint(step)})
		case len(pending) > variations.IntN(12):
			index := variations.IntN(len(pending))
			action := pending[index]
			pending = append(pending[:index], pending[index+1:]...)
			if variations.IntN(10) > 0 {
				action()
			}
		default:
			request := drawValidRequest(variations, 4)
			message := agent.session.BuildMessage(agent.encodeFrame(t, request))
			pending = append(pending, func() {
				received, err := node.receiveFrame(t, joinMessage(message), node.NewQuota())
				if err != nil {
					require.ErrorIs(t, err, ErrUnknownDictionary)
					pending = append(pending, func() { agent.session.DiscardIDs(message) })
					return
				}
				node.requireEqualContent(t, request, received)
				pending = append(pending, func() { require.NoError(t, agent.session.AddReceipt(message, received.receipt)) })
			})
		}
	}
}

func TestSessionDetectsASecondNode(t *testing.T) {
	agent, other := newTestNode(newDefaultRules(), 0).newAgent(nil), newTestNode(newDefaultRules(), 0)
	frame := agent.encodeFrame(t, encodeOperations("shop", 0, 3))
	agent.sendFrame(t, frame)
	other.newAgent(nil).checkRequest(t, encodeOperations("other", 0, 9))
	_, err := other.receiveFrame(t, joinMessage(agent.session.BuildMessage(frame)), agent.quota)
	require.ErrorIs(t, err, ErrUnknownDictionary)
	message := BuildCompleteMessage(frame)
	received, err := other.receiveFrame(t, joinMessage(message), agent.quota)
	require.NoError(t, err)
	require.ErrorIs(t, agent.session.AddReceipt(message, received.receipt), ErrSeveralNodes)
	require.ErrorContains(t, agent.session.AddReceipt(message, nil), "the receipt has 0 bytes")
}

func TestEndlessTemplatesOfOneAgentAreScannedAndHarmNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(newDefaultRules(), 6<<20)
		flood, other, scannedCount := node.newAgent(nil), node.newAgent(nil), 0
		for second := range 300 {
			request := encodeOperations("flood", 100*second, 100)
			received := flood.sendFrame(t, flood.encodeFrame(t, request))
			require.Equal(t, request, received.request)
			if received.payload.Data == nil {
				scannedCount++
			}
			other.checkRequest(t, encodeOperations("shop", second/10, 5))
			time.Sleep(time.Second)
		}
		require.Greater(t, scannedCount, 200)
		require.Zero(t, other.staleCount)
		require.Less(t, node.GetSize(), int64(1<<19))
	})
}

// One of 48 nodes has 833 of 40,000 agents. None of their 20,000 services shares a template with another.
func TestChangingAgentsOfALargeFleetStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agentCount, servicesPerAgent, operationCount = 833, 3, 30
		node, random := newTestNode(newDefaultRules(), 0), rand.New(rand.NewPCG(1, 1))
		var agents []*testAgent
		var frames []*Frame
		for index := range 3 * agentCount {
			var request []byte
			for range servicesPerAgent {
				request = append(request, encodeOperations(fmt.Sprint(random.IntN(20_000)), 0, operationCount)...)
			}
			agent := node.newAgent(nil)
			agents, frames = append(agents, agent), append(frames, agent.encodeFrame(t, request))
			// Each agent sends when it arrives, and when it leaves.
			for _, sender := range []int{index, max(0, index-agentCount)} {
				requireSummarized(t, agents[sender], frames[sender])
			}
			require.LessOrEqual(t, node.GetSize(), int64(maxDictionaryCount*maxDictionarySize))
			time.Sleep(135 * time.Second / agentCount)
		}
		require.Greater(t, node.dictionaries.NewDictionary(node.rules, 0).GetGeneration(), uint32(maxDictionaryCount))
	})
}

// requireSummarized omits the comparisons of sendFrame, and permits no ErrUnknownDictionary.
func requireSummarized(t testing.TB, agent *testAgent, frame *Frame) {
	message := agent.session.BuildMessage(frame)
	decoder, err := agent.node.OpenFrame(Input{
		Frame: joinMessage(message), Rules: agent.node.rules, Batch: new(summary.Batch), Quota: agent.quota,
		Allocator: otlp.PoolAllocator{},
	})
	require.NoError(t, err)
	defer decoder.Close()
	_, isValid := decoder.Summarize()
	require.True(t, isValid)
	require.NoError(t, agent.session.AddReceipt(message, decoder.Receipt))
}

func TestConcurrentAgentsShareAStore(t *testing.T) {
	node := newTestNode(NewVariationRules(), 0)
	var agents sync.WaitGroup
	for seed := range uint64(2) {
		agent := node.newAgent(nil)
		for sender := range uint64(2) {
			agents.Go(func() {
				variations := SpanVariations{Rand: rand.New(rand.NewPCG(seed, sender))}
				for range 40 {
					request := drawValidRequest(variations, 5)
					message := agent.session.BuildMessage(agent.encodeFrame(t, request))
					received, err := node.receiveFrame(t, joinMessage(message), agent.quota)
					require.NoError(t, err)
					require.NoError(t, agent.session.AddReceipt(message, received.receipt))
					node.requireEqualContent(t, request, received)
				}
			})
		}
	}
	agents.Wait()
}
