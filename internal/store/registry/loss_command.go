package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// shardMachine is the machine of a running replica, which also knows the metadata.
type shardMachine struct {
	*machine
	owner *Shard
}

// BuildLossCommand implements consensus.LossCommandBuilder. ApplyLoss marks only up to the survivor's cursors. This
// command marks the later buckets in which a window has closed, since the lost replicas may have had their reports.
func (m shardMachine) BuildLossCommand() []byte {
	state, _ := m.watchState()
	cluster := m.owner.view.GetState()
	// No report before cluster.Cursor is repeated, so applyReport marks those buckets.
	start := m.settings.GetBucket(max(state.Progress.Reported, cluster.Cursor)).From
	now := max(m.owner.view.GetTime(), cluster.Time)
	end := now.Add(-m.settings.Window)
	body := update{LossTime: max(now, state.LossTime+1)}
	if !cluster.AllowsFormat(model.FormatVersion6) {
		body.LossTime, body.LossyBuckets = 0, listVersion5LossyBuckets(start, end, m.settings)
	} else if start < end {
		body.LossyRange = &model.TimeRange{From: start, To: m.settings.GetBucket(end - 1).To}
	}
	return appendUpdate(newRowBuffer().current, &body)
}

// addLossyRange adds buckets to ShardState.LossyRanges, and drops the ranges that have expired.
func (m *bucketMachine) addLossyRange(buckets model.TimeRange) {
	isExpired := func(known model.TimeRange) bool { return known.To <= m.State.ExpiredBefore }
	m.State.LossyRanges = slices.DeleteFunc(model.AddRange(m.State.LossyRanges, buckets), isExpired)
	m.lossyBuckets = model.AddRange(m.lossyBuckets, buckets)
}
