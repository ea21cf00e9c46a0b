package ingest

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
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

// delayingTracker belongs to a node that has missed every deadline.
type delayingTracker struct {
	CommitTracker
	missedDeadline *model.Time
}

func (delayingTracker) CorrectSuspension() error                         { return nil }
func (delayingTracker) HasMissedDeadline(model.Time, time.Duration) bool { return true }
func (d delayingTracker) RecordMissedDeadline(deadline model.Time)       { *d.missedDeadline = deadline }

func TestRequestThatTheNodeDelaysPastItsArrivalDeadlineRecordsARefusal(t *testing.T) {
	var refusalCount atomic.Int64
	tracker := delayingTracker{missedDeadline: new(model.Time)}
	config := Config{CommitTracker: tracker, RecordRefusal: func() { refusalCount.Add(1) }}
	f := startFixture(t, otlptest.Protobuf, config, nil)
	header := grpcserver.Header{Method: otlp.ExportMethod, Caller: waitingCaller{}, ArrivalDeadline: "1"}
	call, err := f.newHandler().StartCall(header)
	require.NoError(t, err)
	request := &call.(*grpcCall).export
	defer request.releaseMemory()
	require.NoError(t, request.appendPayload(encodeRequest(0)))
	require.Equal(t, refused, f.recordFailure(request.startAppend(new(summary.Batch))).outcome)
	require.EqualValues(t, 1, refusalCount.Load())
	require.EqualValues(t, 1, *tracker.missedDeadline)
}
