package control

import (
	"fmt"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// The times without progress, beyond the normal lag, after which a stage counts as stalled. One batch of link groups or
// one large trace can take longer than a batch of representatives.
const (
	decisionStallTimeout = 20 * time.Second
	groupStallTimeout    = 2 * time.Minute
)

// measureCursorStalls returns the times for which State.CompleteCursor and State.Cursor have not advanced.
func (c *Controller) measureCursorStalls(
	state *state.State, now time.Duration,
) (decisionStall, groupStall time.Duration) {
	isDue := state.Time.Sub(state.Settings.Origin) > state.Settings.Window
	return c.completeCursor.measureStall(int64(state.CompleteCursor), isDue, now),
		c.cursor.measureStall(int64(state.Cursor), isDue, now)
}

func (c *Controller) findSlowestStage(current *state.State, now time.Duration) state.Stage {
	decisionStall, groupStall := c.measureCursorStalls(current, now)
	isStalled := decisionStall > state.GetNormalLag(current)+decisionStallTimeout
	var stage state.Stage
	switch backlog := current.Reported.Sub(current.CompleteCursor); {
	case !isStalled && groupStall > state.GetNormalLag(current)+groupStallTimeout:
		stage = c.findSlowestShard(current, "storing linked, large and incomplete traces",
			func(shard *observedShard) model.Time { return shard.Cursor })
		stage.StallDuration = groupStall
	case backlog > current.GetLag(current.CompleteCursor)/2 || isStalled && backlog > 0:
		stage = c.findSlowestShard(current, "storing representatives",
			func(shard *observedShard) model.Time { return shard.CompleteCursor })
	default:
		stage = c.nodes.findSlowestPartition(current)
	}
	if isStalled {
		stage.StallDuration = decisionStall
	}
	return stage
}

func (c *Controller) findSlowestShard(
	current *state.State, work string, getCursor func(*observedShard) model.Time,
) state.Stage {
	var slowest model.Shard
	for shard := range model.Shard(len(current.Shards)) {
		if getCursor(c.observeShard(shard)) < getCursor(c.observeShard(slowest)) {
			slowest = shard
		}
	}
	return state.Stage{Name: fmt.Sprintf("%s in shard %d", work, slowest), Node: current.Shards[slowest].Leader}
}

func (o observedNodes) findSlowestPartition(current *state.State) state.Stage {
	var slowest state.PartitionProgress
	for index, assignment := range current.Partitions {
		progress, _ := o.findProgress(assignment.Owner, model.Partition(index))
		progress.Partition = model.Partition(index)
		if index == 0 || progress.Reported < slowest.Reported {
			slowest = progress
		}
	}
	work, closedTo := "assembly", current.Settings.GetEpochStart(slowest.Epoch).Add(-current.Settings.Window)
	if slowest.Reported > 0 && closedTo.Sub(slowest.Reported) > 2*current.Settings.ReportInterval {
		work = "reporting the decisions"
	}
	name := fmt.Sprintf("%s of partition %d", work, slowest.Partition)
	return state.Stage{Name: name, Node: current.Partitions[slowest.Partition].Owner}
}
