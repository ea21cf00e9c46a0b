package state

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// MaxSuccessorLag is the time for which segments and runs outlive the checkpoint, which advances while a successor
// starts from it.
const MaxSuccessorLag = 30 * time.Second

// CheckpointCatalog is the part of the metadata that package checkpoint uses.
type CheckpointCatalog interface {
	View
	// DiscardCheckpoints records that no node has all of some partition's checkpoint. Its owner then replays the indexes
	// that remain, and State.Losses covers the windows that it cannot classify. It has no effect
	// unless version is current.
	DiscardCheckpoints(ctx context.Context, version CheckpointVersion) error
}

// CheckpointCopies names the nodes that keep the checkpoint of one partition.
type CheckpointCopies struct {
	// Standby keeps the copy beside the owner's. It equals the owner while a holder is briefly down.
	Standby model.NodeID `cbor:"1,keyasint,omitempty"`
	// Holders lists the nodes that have reported the checkpoint at State.CheckpointTime as synced.
	Holders []model.NodeID `cbor:"2,keyasint,omitempty"`
}

// CheckpointRange is a range of time for which a node has synced all checkpoint segments of a partition.
type CheckpointRange struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	From, To  model.Time
}

// CheckpointVersion is the range of time of which the metadata requires every partition's segments.
type CheckpointVersion model.TimeRange

// GetCheckpointStart returns the oldest time whose segments a takeover from the checkpoint at time reads: those of the
// windows that lookups can name, and of those whose last span can make a span at time late.
func (s *State) GetCheckpointStart(time model.Time) model.Time {
	gap := s.Settings.Window + s.Settings.Lookback
	return max(min(s.Cursor, time).Add(-gap-s.Settings.Window), s.Settings.Origin)
}

// GetCheckpointWatermark returns the time before which no segment is needed.
func (s *State) GetCheckpointWatermark() model.Time {
	// Without a checkpoint, the next one can have any time from which the indexes remain.
	return s.GetCheckpointStart(max(s.CheckpointTime, s.Settings.GetEpochStart(s.GetIndexWatermark())))
}

// GetCheckpointVersion returns the range that the holders of a checkpoint have.
func (s *State) GetCheckpointVersion() CheckpointVersion {
	return CheckpointVersion{From: s.GetCheckpointWatermark(), To: s.CheckpointTime}
}

// ListCheckpointSources returns the holders of partition's checkpoint, and the live nodes that may have parts of it.
func (s *State) ListCheckpointSources(partition model.Partition) (sources []model.NodeID) {
	assignment, copies := s.Partitions[partition], s.Checkpoints[partition]
	for _, node := range slices.Concat(
		[]model.NodeID{assignment.Owner}, copies.Holders, []model.NodeID{copies.Standby, assignment.Successor}) {
		if (s.IsLive(node) || slices.Contains(copies.Holders, node)) && !slices.Contains(sources, node) {
			sources = append(sources, node)
		}
	}
	return sources
}

func (s *State) clearCheckpoints() {
	s.CheckpointTime = 0
	for index := range s.Checkpoints {
		s.Checkpoints[index].Holders = nil
	}
}
