package assembly

import (
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// partition is one attempt of this node to assemble a partition. A takeover or a restart uses a new value.
type partition struct {
	id model.Partition
	// lostCheckpointTime is the State.CheckpointTime whose loss made the partition start from the indexes, or zero.
	lostCheckpointTime model.Time

	// engineMutex guards engine.
	engineMutex sync.RWMutex
	engine      *engine
	// isDiscarded makes a running step skip the partition.
	isDiscarded atomic.Bool

	// Service.mutex guards the remaining fields.
	progress
	isInStep bool
	// stepEnd is the epoch after the last one of the running step.
	stepEnd model.Epoch
	// stepLength is the number of epochs that the next step may read.
	stepLength model.Epoch
	// outputs holds the intervals with content that a shard may still need, in ascending order.
	outputs []*intervalOutput
	// cursors holds the start of the next report for each shard.
	cursors []model.Time
	// failure is the reason for which the scheduler must discard the partition, or nil.
	failure error
}

// progress is the state of an engine after its last step.
type progress struct {
	nextEpoch model.Epoch
	// completeTo is the end of the last interval that the engine has output.
	completeTo model.Time
	memorySize int
}

// getRetainedFrom returns the earliest time that a materializer may look up.
func getRetainedFrom(state *state.State) model.Time {
	return state.Cursor.Add(-getTraceGap(state.Settings))
}

// newPartition returns a partition whose reports start at reportedTo. It starts from a checkpoint in store or, if state
// has none or it is lost, from the index watermark. It returns nil while store lacks a part of the checkpoint.
func newPartition(
	id model.Partition, state *state.State, reportedTo model.Time, store *checkpoint.Store,
) *partition {
	config := engineConfig{
		settings:     state.Settings,
		hashSeed:     state.ClusterID,
		firstEpoch:   max(state.GetIndexWatermark(), state.Settings.GetEpoch(state.Settings.Origin)),
		checkpoint:   findCheckpoint(state, store.ListRanges(id), reportedTo),
		retainedFrom: getRetainedFrom(state),
		reportedTo:   reportedTo,
		partition:    id,
		store:        store,
	}
	lostCheckpointTime := state.CheckpointTime
	if config.checkpoint.To != 0 {
		config.firstEpoch, lostCheckpointTime = state.Settings.GetEpoch(config.checkpoint.To), 0
	} else if state.CheckpointTime != 0 && !store.IsLost(id) {
		return nil
	}
	return &partition{
		id:         id,
		engine:     newEngine(config),
		progress:   progress{nextEpoch: config.firstEpoch},
		stepLength: initialStepLength,
		cursors:    slices.Repeat([]model.Time{reportedTo}, state.Settings.ShardCount),

		lostCheckpointTime: lostCheckpointTime,
	}
}

// isObsolete reports whether p needs released indexes, or would catch up sooner from the checkpoint, as after a pause.
func (p *partition) isObsolete(current *state.State) bool {
	isFarBehind := p.nextEpoch < current.Settings.GetEpoch(current.CheckpointTime.Add(-state.MaxSuccessorLag))
	return p.nextEpoch < current.GetIndexWatermark() || isFarBehind && current.CheckpointTime != p.lostCheckpointTime
}

// getReportedTo returns the time before which every shard has applied the partition's reports.
func (p *partition) getReportedTo() model.Time { return slices.Min(p.cursors) }

// setCursor records a shard's cursor and drops the outputs that no shard needs. It returns false if
// the shard needs an output that was dropped earlier.
func (p *partition) setCursor(shard model.Shard, cursor model.Time) bool {
	isAvailable := cursor >= p.getReportedTo()
	p.cursors[shard] = cursor
	p.dropReportedOutputs()
	return isAvailable
}

// addOutputs keeps those of outputs that another owner has not already reported to every shard.
func (p *partition) addOutputs(outputs []*intervalOutput) {
	p.outputs = append(p.outputs, outputs...)
	p.dropReportedOutputs()
}

func (p *partition) dropReportedOutputs() {
	reportedTo := p.getReportedTo()
	for len(p.outputs) > 0 && p.outputs[0].interval.To <= reportedTo {
		p.outputs[0], p.outputs = nil, p.outputs[1:]
	}
}

// findOutput returns the first output that starts at or after time, or nil.
func (p *partition) findOutput(time model.Time) *intervalOutput {
	index, _ := slices.BinarySearchFunc(p.outputs, time, func(output *intervalOutput, time model.Time) int {
		return int(output.interval.From - time)
	})
	if index == len(p.outputs) {
		return nil
	}
	return p.outputs[index]
}
