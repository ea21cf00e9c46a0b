package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

const (
	testRetention = time.Minute
	testBucket    = 5 * time.Second
)

// startExpiryLoop returns a loop with short buckets whose shards never report that they have removed any.
func startExpiryLoop(t *testing.T) *controlLoop {
	state := statetest.NewState(t, 3)
	state.Settings.Window, state.Settings.Lookback, state.Settings.Bucket = time.Second, time.Second, testBucket
	state.Limits.Retention = testRetention
	return startControlLoop(t, state)
}

func (l *controlLoop) setRetention(retention time.Duration) {
	l.requireOperation(Operation{SetLimits: &model.Limits{Retention: retention}})
}

// restartAfter replaces the leader with one whose process has started after downtime.
func (l *controlLoop) restartAfter(downtime time.Duration) {
	l.timeOffset, l.now = l.timeOffset+l.now+downtime, 0
	l.controller = New(l.controller.logger, l.now)
}

func TestHorizonFollowsTheRetentionAndNeverDecreases(t *testing.T) {
	t.Parallel()
	loop := startExpiryLoop(t)
	loop.runSteps(200)
	horizon := loop.state.GetExpiryHorizon()
	require.Equal(t, loop.state.Time.Add(-testRetention).Truncate(testBucket), horizon)
	loop.setRetention(day)
	loop.runSteps(60)
	require.Equal(t, horizon, loop.state.GetExpiryHorizon())

	loop.setRetention(time.Second)
	loop.runSteps(5)
	require.Equal(t, horizon, loop.state.GetExpiryHorizon(), "a mistyped retention can be corrected")
	loop.runSteps(10)
	require.Equal(t, loop.state.Cursor.Truncate(testBucket), loop.state.GetExpiryHorizon())
}

func TestStepOfClusterTimeAgesNoBucket(t *testing.T) {
	t.Parallel()
	loop := startExpiryLoop(t)
	loop.runSteps(117)
	horizon, stepTime := loop.state.GetExpiryHorizon(), loop.state.Time
	loop.timeOffset = 8 * day
	loop.runSteps(31)
	require.Equal(t, horizon.Add(30*time.Second), loop.state.GetExpiryHorizon())
	loop.restartAfter(0)
	loop.runSteps(25)
	require.Equal(t, stepTime.Add(-testBucket), loop.state.GetExpiryHorizon())
	loop.runSteps(20)
	require.Equal(t, loop.state.Time.Add(-testRetention).Truncate(testBucket), loop.state.GetExpiryHorizon())
	require.Empty(t, loop.state.Expiry.Gaps)
}

func TestLongerOptionProtectsRestoredBucketsOnly(t *testing.T) {
	t.Parallel()
	loop := startExpiryLoop(t)
	loop.commitChange(func(next *state.State) {
		next.EditMember("node2").Options = &state.Options{Limits: model.Limits{Retention: 30 * day}}
	})
	loop.runSteps(100)
	loop.restartAfter(testRetention / 2)
	loop.runSteps(100)
	horizon := loop.state.GetExpiryHorizon()
	require.Equal(t, loop.state.Time.Add(-testRetention).Truncate(testBucket), horizon, "a restart keeps the setting")

	loop.restartAfter(2 * testRetention)
	loop.runSteps(200)
	require.Equal(t, horizon, loop.state.GetExpiryHorizon())
	require.Equal(t, testRetention, loop.state.Limits.Retention)
	loop.setRetention(testRetention)
	loop.runSteps(15)
	require.Equal(t, loop.state.Time.Add(-testRetention).Truncate(testBucket), loop.state.GetExpiryHorizon())
}

func TestMarksAreKeptUntilEveryShardHasRemovedTheirBuckets(t *testing.T) {
	t.Parallel()
	loop := startExpiryLoop(t)
	marked := model.TimeRange{From: loop.state.Time, To: loop.state.Time + 1}
	loop.requireOperation(Operation{AddRefusal: &marked})
	loop.requireOperation(Operation{ChangeIdentity: &IdentityChange{TagKeys: &[]string{"tenant"}}})
	loop.commitChange(func(next *state.State) { next.Losses = []model.TimeRange{marked} })
	// runWithExpiredShards lets the first count shards apply the horizon, and returns the lengths of the histories.
	runWithExpiredShards := func(count int) []int {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			request.Status.ExpiredBefore = map[model.Shard]model.Time{}
			for shard := range model.Shard(count) {
				request.Status.ExpiredBefore[shard] = loop.state.GetExpiryHorizon()
			}
			return true
		}
		loop.runSteps(200)
		return []int{len(loop.state.Refusals), len(loop.state.Losses), len(loop.state.Identity)}
	}
	require.Equal(t, []int{1, 1, 2}, runWithExpiredShards(len(loop.state.Shards)-1))
	// The empty histories of a delta's result are not nil, so the last steps are not compared with their deltas.
	state := loop.state.Clone()
	last := model.Shard(len(state.Shards) - 1)
	loop.controller.observeShard(last).expiredBefore = state.GetExpiryHorizon()
	for range 2 {
		loop.controller.updateState(state, loop.now)
	}
	require.Empty(t, state.Refusals)
	require.Empty(t, state.Losses)
	require.Len(t, state.Identity, 1)
}
