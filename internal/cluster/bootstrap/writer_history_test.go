package bootstrap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// historyFixture is the history of node0, which has written stream 1 in the first term of state.
type historyFixture struct {
	WriterHistory
	*testing.T
	state   *state.State
	logEnds map[model.StreamID]model.Epoch
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{T: t, state: statetest.NewState(t, 4), logEnds: map[model.StreamID]model.Epoch{}}
	f.state.FormatVersion = model.FormatVersion5
	f.state = addTerms(f.state, 1, 1)
	f.writeStream(f.state)
	return f
}

// addTerms returns state after count changes of the leader, which are a minute apart.
func addTerms(state *state.State, firstID, count uint64) *state.State {
	state = state.Clone()
	for index := range count {
		state.Cursor, state.Time = state.Time, state.Time.Add(time.Minute)
		state.Frontier = state.Settings.GetEpoch(state.Time) - 1
		state.StartTerm(firstID+index, false)
	}
	return state
}

// writeStream opens a stream in state, with a request at state.Time.
func (f *historyFixture) writeStream(state *state.State) model.StreamID {
	writer := state.Members["node0"].Process
	stream, err := control.OpenStream(state, writer, state.Members["node1"].Process)
	require.NoError(f, err)
	require.True(f, f.RecordState(Incarnation{1, state}, writer))
	f.logEnds[stream.ID] = state.Settings.GetEpoch(state.Time) + 1
	return stream.ID
}

func TestOldDiskHasNoExclusion(t *testing.T) {
	for _, termCount := range []uint64{0, 1, 2 * state.MaxTermCount} {
		f := newHistoryFixture(t)
		cluster := addTerms(f.state, 100, termCount)
		clear(cluster.Streams)
		control.DeleteMember(cluster, "node0")
		control.DeleteMember(cluster, "node1")
		cluster.StartTerm(99, true)
		require.Nil(t, f.FindExclusion(Incarnation{1, cluster}, f.logEnds), termCount)
	}
}

func TestStreamsAfterTheCommonTermsAreExcluded(t *testing.T) {
	for _, termCounts := range [][2]uint64{
		{1, 0}, {0, 1}, {3, 3}, {2 * state.MaxTermCount, 1}, {1, 2 * state.MaxTermCount},
	} {
		f := newHistoryFixture(t)
		own, cluster := addTerms(f.state, 1000, termCounts[0]), addTerms(f.state, 2000, termCounts[1])
		own.Time = max(own.Time, cluster.Time)
		id := f.writeStream(own)
		history, err := DecodeWriterHistory(f.EncodeFile())
		require.NoError(t, err)
		exclusion := history.FindExclusion(Incarnation{1, cluster}, f.logEnds)
		require.NotNil(t, exclusion, termCounts)
		require.Contains(t, exclusion.Streams, id, termCounts)
		require.True(t, exclusion.Arrivals.Contains(own.Time), termCounts)
		if termCounts[0] < state.MaxTermCount {
			require.Len(t, exclusion.Streams, 1, termCounts)
		}
		require.Nil(t, history.FindExclusion(Incarnation{2, cluster}, f.logEnds), "a cluster of copies")
	}
}

func TestReleasedRequestsOfDroppedEntriesAreMarked(t *testing.T) {
	f := newHistoryFixture(t)
	own := addTerms(f.state, 1000, 1)
	arrival, id := own.Time, f.writeStream(own)
	f.FindStream(id).ReleasedBefore = f.logEnds[id]
	own = addTerms(own, 2000, 1)
	for range 2 * maxFinishedStreamCount {
		clear(own.Streams)
		f.writeStream(own)
	}
	require.Len(t, f.Streams, maxFinishedStreamCount)
	require.True(t, f.FindExclusion(Incarnation{1, f.state}, nil).Arrivals.Contains(arrival))
}

func TestRequestsBetweenDeclareLostAndTheEndOfTheLeaseAreExcluded(t *testing.T) {
	f := newHistoryFixture(t)
	cluster := f.state.Clone()
	require.NoError(t, control.DeclareLost(cluster, []model.NodeID{"node0", "node1"}))
	require.Nil(t, f.FindExclusion(Incarnation{1, cluster}, f.logEnds))
	arrival := cluster.Time.Add(5 * time.Second)
	f.logEnds[1] = cluster.Settings.GetEpoch(arrival) + 1
	require.True(t, f.FindExclusion(Incarnation{1, cluster}, f.logEnds).Arrivals.Contains(arrival))
}
