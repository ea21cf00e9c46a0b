package rejected

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxFalsePositiveRate is the part of the unrelated traces that the filters may report as rejected.
const maxFalsePositiveRate = 0.05

// stateTimeView is a state.View whose time is that of its state.
type stateTimeView struct {
	state.View
	state state.State
}

func (v *stateTimeView) GetState() *state.State { return &v.state }
func (v *stateTimeView) GetTime() model.Time    { return v.state.Time }

// measureFalsePositiveRate rejects traceRate traces a second for 5 minutes, with a Budget of 256 KiB. It returns
// the highest rate among the traces that are stored in one second.
func measureFalsePositiveRate(t *testing.T, traceRate int) (maxRate float64) {
	const storingDelaySeconds, sampleCount = 35, 5000
	view := &stateTimeView{state: state.State{Settings: model.Settings{Window: 30 * time.Second}}}
	tracker := NewTracker(Config{Metadata: view, Budget: 256 << 10})
	newKey := func(second, index int) (key model.TraceKey) {
		binary.LittleEndian.PutUint64(key.ID[:], uint64(second)<<32+uint64(index))
		key.Start = model.Time(0).Add(time.Hour + time.Duration(second)*time.Second)
		return key
	}
	for second := range 300 {
		storedSecond := second - storingDelaySeconds
		view.state.Time, view.state.Cursor = newKey(second, 0).Start, newKey(storedSecond, 0).Start
		var ids []model.TraceID
		for index := range traceRate {
			ids = append(ids, newKey(second, index).ID)
		}
		if tracker.RecordTraces(ids); storedSecond < 0 {
			continue
		}
		var request rejectionsRequest
		for index := range sampleCount {
			request.Traces = append(request.Traces, newKey(storedSecond, traceRate-1+index))
		}
		response, err := tracker.handleRejections(t.Context(), &request)
		require.NoError(t, err)
		require.Contains(t, response.Indexes, 0, "the first trace was rejected")
		maxRate = max(maxRate, float64(len(response.Indexes)-1)/sampleCount)
	}
	return maxRate
}

func TestRejectedTracesUseTheWholeFilterBudget(t *testing.T) {
	require.Less(t, measureFalsePositiveRate(t, 1600), maxFalsePositiveRate)
}

// measureFalsePositiveRate requires that the filters report each rejected trace.
func TestRejectedTracesBeyondTheFilterBudgetAreMarkedWithFurtherFalsePositives(t *testing.T) {
	require.InDelta(t, 0.21, measureFalsePositiveRate(t, 3200), 0.05)
}
