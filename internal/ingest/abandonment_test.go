package ingest

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
)

// abandoningTracker is a caller that abandons its request during CorrectSuspension.
type abandoningTracker struct {
	CommitTracker
	waitingCaller
	hasCorrected atomic.Bool
}

func (a *abandoningTracker) CorrectSuspension() error {
	a.hasCorrected.Store(true)
	return nil
}

func (a *abandoningTracker) IsAbandoned() bool { return a.hasCorrected.Load() }

func TestRequestThatIsAbandonedDuringAClockCheckIsNotSaved(t *testing.T) {
	tracker := new(abandoningTracker)
	f := startFixture(t, otlptest.Protobuf, Config{CommitTracker: tracker}, nil)
	call, err := f.newHandler().StartCall(grpcserver.Header{Method: otlp.ExportMethod, Caller: tracker})
	require.NoError(t, err)
	request := &call.(*grpcCall).export
	defer request.releaseMemory()
	require.NoError(t, request.appendPayload(encodeRequest(0)))
	require.ErrorIs(t, request.startAppend(new(summary.Batch)), errAbandoned)
	require.Empty(t, f.calls)
}

func TestRequestPastItsArrivalDeadlineIsAbandonedAndRecordsNoRefusal(t *testing.T) {
	f := startFixture(t, otlptest.Protobuf, Config{RecordRefusal: func() { t.Error("a refusal was recorded") }}, nil)
	header := grpcserver.Header{Method: otlp.ExportMethod, Caller: waitingCaller{}, ArrivalDeadline: "1"}
	call, err := f.newHandler().StartCall(header)
	require.NoError(t, err)
	request := &call.(*grpcCall).export
	defer request.releaseMemory()
	require.NoError(t, request.appendPayload(encodeRequest(0)))
	require.Equal(t, abandoned, f.recordFailure(request.startAppend(new(summary.Batch))).outcome)
}
