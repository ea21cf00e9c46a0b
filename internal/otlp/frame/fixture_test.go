package frame

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// testNode receives frames, and compares each with the scan of its request.
type testNode struct {
	*Store
	rules        model.EpochRules
	dictionaries otlp.Dictionaries
	scanner      otlp.Scanner
}

func newTestNode(rules model.EpochRules, memoryBudget int64) *testNode {
	node := &testNode{rules: rules}
	node.Store = NewStore(memoryBudget, node.dictionaries.NewDictionary)
	return node
}

func newDefaultRules() model.EpochRules {
	return model.EpochRules{Current: &model.IdentityRules{TagKeys: model.GetDefaultTagKeys()}}
}

// receivedFrame has a payload only if the frame needed no scan.
type receivedFrame struct {
	receipt, request []byte
	payload          otlp.Payload
	batch            summary.Batch
}

// receiveFrame requires that whatever Summarize accepts equals the rebuilt request in every later use.
func (n *testNode) receiveFrame(t testing.TB, frame []byte, quota Quota) (*receivedFrame, error) {
	received := new(receivedFrame)
	decoder, err := n.OpenFrame(Input{
		Frame: slices.Clip(frame), Rules: n.rules, Batch: &received.batch, Quota: quota, Allocator: otlp.PoolAllocator{},
	})
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	received.receipt = decoder.Receipt
	requestSize, isValid := decoder.Summarize()
	if isValid {
		received.payload, err = decoder.BuildPayload()
		require.NoError(t, err)
	}
	received.request, err = decoder.RebuildRequest()
	require.LessOrEqual(t, len(received.request), decoder.RequestSize)
	if isValid {
		require.NoError(t, err)
		require.Len(t, received.request, requestSize)
		expected := n.requireEqualContent(t, received.request, received)
		require.Equal(t, expected.ServiceSizes, received.batch.ServiceSizes)
	}
	return received, err
}

// requireEqualContent compares the summaries, those that a reader of the log derives, and the stored bytes.
func (n *testNode) requireEqualContent(t testing.TB, request []byte, received *receivedFrame) *summary.Batch {
	var expected, other, derived summary.Batch
	result, err := n.scanner.Scan(request, n.rules, &expected)
	require.NoError(t, err)
	require.Zero(t, result)
	require.True(t, bytes.Equal(expected.Runs, received.batch.Runs))
	require.Equal(t, expected.Services, received.batch.Services)
	require.Equal(t, expected.SpanCount, received.batch.SpanCount)

	record, readDefinition := received.payload.Data, newLogReader(t, received.payload)
	otherRules := model.EpochRules{Current: &model.IdentityRules{TagKeys: []string{"request.id", "id", "size", "long"}}}
	otherRules.Previous = n.rules.Current
	require.NoError(t, n.scanner.ScanLogged(request, otherRules, &other))
	derivation, err := otlp.NewColumnScanner(otherRules, readDefinition)
	require.NoError(t, err)
	require.NoError(t, derivation.ScanRecord(record, &derived))
	require.True(t, bytes.Equal(other.Runs, derived.Runs))

	var ids []model.TraceID
	for _, run := range expected.IterateRuns() {
		ids = append(ids, *run.GetTraceID())
	}
	expectedFragments, expectedError := new(otlp.Extractor).ExtractTraces(request, ids)
	fragments, err := new(otlp.Extractor).ExtractFromColumns(record, readDefinition, ids)
	require.NoError(t, errors.Join(expectedError, err))
	require.True(t, slices.EqualFunc(expectedFragments, fragments, bytes.Equal), "%x", request)
	return &expected
}

// newLogReader provides only the definitions that a log with payload has.
func newLogReader(t testing.TB, payload otlp.Payload) otlp.DefinitionReader {
	ids := new(columns.EntrySet).AppendMissing(nil, payload.Data)
	definitions, err := columns.DecodeDefinitions(new([]byte), payload.Dictionary.EncodeDefinitions(ids))
	require.NoError(t, err)
	return func(generation uint32, id columns.EntryID) ([]byte, error) {
		require.Equal(t, payload.Dictionary.GetGeneration(), generation)
		return definitions[slices.Index(ids, id)], nil
	}
}

// testAgent has one connection to node.
type testAgent struct {
	*Encoder
	node    *testNode
	session Session
	quota   Quota
	// sentSize is that of all frames, and staleCount the number that the node has not recognized.
	sentSize, staleCount int
}

func (n *testNode) newAgent(masker *mask.Masker) *testAgent {
	agent := &testAgent{Encoder: NewEncoder(masker), node: n, quota: n.NewQuota()}
	agent.SetTagKeys(n.rules.Current.TagKeys)
	return agent
}

func (a *testAgent) encodeFrame(t testing.TB, request []byte) *Frame {
	result, err := a.EncodeRequest(request, new(summary.Batch))
	require.NoError(t, err)
	require.NotNil(t, result.Frame)
	return result.Frame
}

func joinMessage(message Message) []byte { return slices.Concat(message.Header, message.Record) }

func (a *testAgent) sendFrame(t testing.TB, frame *Frame) *receivedFrame {
	message := a.session.BuildMessage(frame)
	received, err := a.node.receiveFrame(t, joinMessage(message), a.quota)
	if errors.Is(err, ErrUnknownDictionary) {
		a.session.DiscardIDs(message)
		message, a.staleCount = BuildCompleteMessage(frame), a.staleCount+1
		received, err = a.node.receiveFrame(t, joinMessage(message), a.quota)
	}
	require.NoError(t, err)
	require.NoError(t, a.session.AddReceipt(message, received.receipt))
	a.sentSize += len(message.Header) + len(message.Record)
	return received
}

// checkRequest requires that request has the same outcome through the agent as directly. It returns nil if the agent
// sends no frame.
func (a *testAgent) checkRequest(t testing.TB, request []byte) *receivedFrame {
	expected, expectedError := a.node.scanner.Scan(request, a.node.rules, new(summary.Batch))
	result, err := a.EncodeRequest(request, new(summary.Batch))
	require.Equal(t, expectedError, err)
	require.Equal(t, expected, result.ScanResult)
	if result.Frame == nil {
		return nil
	}
	received := a.sendFrame(t, result.Frame)
	require.NotNil(t, received.payload.Data, "the node has declined the frame of %x", request)
	a.node.requireEqualContent(t, request, received)
	return received
}

// drawValidRequest returns spans that all have a frame.
func drawValidRequest(variations otlptest.SpanVariations, spanCount int) (request []byte) {
	var scanner otlp.Scanner
	for range 1 + variations.IntN(3) {
		var spans []byte
		for count := 0; count < spanCount; {
			span := variations.DrawSpan()
			result, err := scanner.Scan(otlptest.EncodeRequest(span), newDefaultRules(), new(summary.Batch))
			if err == nil && result.RejectedSpans == 0 {
				spans, count = append(spans, span...), count+1
			}
		}
		scope := otlptest.EncodeField(1, otlptest.EncodeString(1, string(rune('a'+variations.IntN(20)))))
		resource := otlptest.EncodeResource("service " + string(rune('0'+variations.IntN(9))))
		request = append(request, otlptest.EncodeField(1, resource,
			otlptest.EncodeField(2, scope, spans), otlptest.EncodeField(2, spans))...)
	}
	return request
}
