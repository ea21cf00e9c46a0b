package recovery

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/stream"
)

// testRequest is a request and its logs, in which the ordinal of a position is an index in fragments.
type testRequest struct {
	t *testing.T
	// A nil fragment is lost.
	fragments                   [][]byte
	usedSize, peakSize, maxSize int
	hasSpareMemory              bool
}

func (r *testRequest) RetainMemory(_ context.Context, size int) error {
	r.usedSize += size
	r.peakSize = max(r.peakSize, r.usedSize)
	if r.maxSize > 0 && r.usedSize > r.maxSize {
		return readbudget.ErrExhausted
	}
	return nil
}

func (r *testRequest) ReserveSpareMemory(int64) bool { return r.hasSpareMemory }
func (r *testRequest) FreeMemory(size int)           { r.usedSize -= size }
func (*testRequest) TrimMemory()                     {}
func (*testRequest) RecordProgress()                 {}

func (r *testRequest) FetchForClient(
	_ context.Context, location stream.TraceLocation, maxSize int,
) (fetched stream.FetchedTrace, _ error) {
	require.GreaterOrEqual(r.t, r.usedSize, 2*maxSize, "the memory of a fetch is not retained")
	size := 0
	for _, position := range location.Positions {
		fragment := r.fragments[position.Ordinal]
		size += len(fragment)
		fetched.Fragments, fetched.IsLost = append(fetched.Fragments, fragment), fetched.IsLost || fragment == nil
	}
	if size > maxSize {
		return stream.FetchedTrace{}, stream.ErrTooLarge
	}
	return fetched, nil
}

// addFragment adds a request with one span, whose ID is number and whose name has size bytes.
func (r *testRequest) addFragment(number byte, size int) {
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID{1})
	span.SetSpanID(pcommon.SpanID{number})
	span.SetName(strings.Repeat("n", size))
	fragment, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(r.t, err)
	r.fragments = append(r.fragments, fragment)
}

func (r *testRequest) loadSpans(spanCount int, countsCopies bool) (stored.Trace, error) {
	spans := spanSet{spanCount: spanCount, countsCopies: countsCopies}
	for index := range r.fragments {
		spans.positions = append(spans.positions, model.Position{Ordinal: uint32(index)})
	}
	return loadSpans(r.t.Context(), r, r, spans)
}

func listSpanNumbers(trace stored.Trace) (numbers []byte, _ error) {
	err := trace.VisitParts(256<<10, func(part []byte) error {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(part)
		if err != nil {
			return err
		}
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					numbers = append(numbers, span.SpanID()[0])
				}
			}
		}
		return nil
	})
	return numbers, err
}

func TestLargeTraceIsFetchedAgainUnlessMemoryIsSpare(t *testing.T) {
	const spanCount, spanSize = 200, 1 << 20
	r := &testRequest{t: t}
	var expected []byte
	for number := range byte(spanCount) {
		r.addFragment(number+1, spanSize)
		expected = append(expected, number+1)
	}
	r.fragments = append(r.fragments, r.fragments[:20]...) // The last chunks have only copies.
	trace, err := r.loadSpans(spanCount, false)
	require.NoError(t, err)
	for range 2 {
		actual, err := listSpanNumbers(trace)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Less(t, r.peakSize, spanCount*spanSize/3)

	r.hasSpareMemory = true
	buffered, err := r.loadSpans(spanCount, false)
	require.NoError(t, err)
	r.fragments[100] = nil
	actual, err := listSpanNumbers(buffered)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = listSpanNumbers(trace)
	require.ErrorContains(t, err, "a chunk of trace")
}

func TestFragmentAboveTheChunkSizeNeedsItsMemory(t *testing.T) {
	r := &testRequest{t: t}
	r.addFragment(1, 10)
	r.addFragment(2, maxChunkSize+1)
	trace, err := r.loadSpans(2, false)
	require.NoError(t, err)
	actual, err := listSpanNumbers(trace)
	require.NoError(t, err)
	require.Equal(t, []byte{1, 2}, actual)

	r.usedSize, r.maxSize = 0, (chunkCopyCount+1)*maxChunkSize
	_, err = r.loadSpans(2, false)
	require.ErrorIs(t, err, readbudget.ErrExhausted)
}

func TestLostRequestIsAnErrorUnlessAClosedWindowHasAllItsSpans(t *testing.T) {
	r := &testRequest{t: t, fragments: [][]byte{nil}}
	r.addFragment(1, 10)
	for _, countsCopies := range []bool{false, true} {
		_, err := r.loadSpans(2, countsCopies)
		require.ErrorContains(t, err, "only 1 of 2 spans")
		require.Equal(t, http.StatusServiceUnavailable, query.GetStatusCode(err))
	}
	trace, err := r.loadSpans(1, false)
	require.NoError(t, err)
	actual, err := listSpanNumbers(trace)
	require.NoError(t, err)
	require.Equal(t, []byte{1}, actual)
}
