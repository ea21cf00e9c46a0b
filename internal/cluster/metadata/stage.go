package metadata

import (
	"fmt"
	"time"

	"flowdedup/internal/platform/model"
)

// The times without progress, beyond the normal lag, after which a stage counts as stalled. One batch of link groups or
// one large trace can take longer than a batch of representatives.
const (
	decisionStallTimeout = 20 * time.Second
	groupStallTimeout    = 2 * time.Minute
)

// Stage is the part of the pipeline that is furthest behind.
type Stage struct {
	// Name is a noun phrase, such as "assembly of partition 3".
	Name string
	// Node does the work. It is empty if no node does.
	Node model.NodeID
	// StallDuration is the time for which the stage has made no progress, or zero below a stall timeout.
	StallDuration time.Duration `cbor:",omitempty"`
}

// measureCursorStalls returns the times for which State.CompleteCursor and State.Cursor have not advanced.
func (c *controller) measureCursorStalls(state *State, now time.Duration) (decisionStall, groupStall time.Duration) {
	isDue := state.Time.Sub(state.Settings.Origin) > state.Settings.Window
	return c.completeCursor.measureStall(int64(state.CompleteCursor), isDue, now),
		c.cursor.measureStall(int64(state.Cursor), isDue, now)
}

func (c *controller) findSlowestStage(state *State, now time.Duration) Stage {
	decisionStall, groupStall := c.measureCursorStalls(state, now)
	isStalled := decisionStall > getNormalLag(state)+decisionStallTimeout
	var stage Stage
	switch backlog := state.Reported.Sub(state.CompleteCursor); {
	case !isStalled && groupStall > getNormalLag(state)+groupStallTimeout:
		stage = c.findSlowestShard(state, "storing linked, large and incomplete traces",
			func(shard *observedShard) model.Time { return shard.Cursor })
		stage.StallDuration = groupStall
	case backlog > state.getLag(state.CompleteCursor)/2 || isStalled && backlog > 0:
		stage = c.findSlowestShard(state, "storing representatives",
			func(shard *observedShard) model.Time { return shard.CompleteCursor })
	default:
		stage = c.findSlowestPartition(state)
	}
	if isStalled {
		stage.StallDuration = decisionStall
	}
	return stage
}

func (c *controller) findSlowestShard(state *State, work string, getCursor func(*observedShard) model.Time) Stage {
	var slowest model.Shard
	for shard := range model.Shard(len(state.Shards)) {
		if getCursor(c.observeShard(shard)) < getCursor(c.observeShard(slowest)) {
			slowest = shard
		}
	}
	return Stage{Name: fmt.Sprintf("%s in shard %d", work, slowest), Node: state.Shards[slowest].Leader}
}

func (c *controller) findSlowestPartition(state *State) Stage {
	var slowest PartitionProgress
	for index, assignment := range state.Partitions {
		progress, _ := c.findProgress(assignment.Owner, model.Partition(index))
		if progress.Partition = model.Partition(index); index == 0 || progress.Reported < slowest.Reported {
			slowest = progress
		}
	}
	work, closedTo := "assembly", state.Settings.GetEpochStart(slowest.Epoch).Add(-state.Settings.Window)
	if slowest.Reported > 0 && closedTo.Sub(slowest.Reported) > 2*state.Settings.ReportInterval {
		work = "reporting the decisions"
	}
	name := fmt.Sprintf("%s of partition %d", work, slowest.Partition)
	return Stage{Name: name, Node: state.Partitions[slowest.Partition].Owner}
}
