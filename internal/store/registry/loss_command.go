package registry

// maxLossEdgeBucketCount is the number of buckets that a loss command marks at each end of its range. Only a downtime
// or a step of cluster time makes that range longer, because a cluster that lags refuses spans.
const maxLossEdgeBucketCount = 512

// shardMachine is the machine of a running replica, which also knows the metadata.
type shardMachine struct {
	*machine
	owner *Shard
}

// BuildLossCommand implements consensus.LossCommandBuilder. ApplyLoss marks only up to the survivor's cursors. This
// command marks the later buckets in which a window has closed, since the lost replicas may have had their reports.
func (m shardMachine) BuildLossCommand() []byte {
	state, _ := m.watchState()
	cluster, bucket := m.owner.view.GetState(), m.settings.Bucket
	// No report before cluster.Cursor is repeated, so applyReport marks those buckets.
	start := m.settings.GetBucket(max(state.Progress.Reported, cluster.Cursor)).From
	end := max(m.owner.view.GetTime(), cluster.Time).Add(-m.settings.Window)
	var body update
	for ; start < end; start = start.Add(bucket) {
		if len(body.LossyBuckets) == maxLossEdgeBucketCount {
			start = max(start, m.settings.GetBucket(end-1).To.Add(-maxLossEdgeBucketCount*bucket))
		}
		body.LossyBuckets = append(body.LossyBuckets, start)
	}
	return appendUpdate(newRowBuffer().current, &body)
}
