package stream

import (
	"context"
	"errors"
	"math"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// errTailPending means that a read includes a state.Tail, and must wait until that is cleared.
var errTailPending = errors.New("the tail of a sealed stream has no second copy yet")

// findTail returns the tail that holds the extents after lastCommitted, or nil if there are none.
func findTail(extents []state.Extent, lastCommitted model.Epoch, holder model.NodeID) *state.Tail {
	if extents = selectExtents(extents, lastCommitted+1, math.MaxInt64); len(extents) == 0 {
		return nil
	}
	return &state.Tail{FirstEpoch: extents[0].Epoch, Holder: holder}
}

// tailCopier gives the tails of sealed streams their second copy.
type tailCopier struct{ *Service }

// run syncs and confirms the tails of this node's sealed streams. Assembly waits for
// them, so they do not queue behind runRepair or behind each other.
func (s tailCopier) run(ctx context.Context) {
	var replications streamTasks
	s.repeatOnChange(ctx, repairInterval, func(state *state.State) bool {
		self := s.config.Process.Node
		for id, stream := range state.Streams {
			if stream.Tail == nil || stream.Tail.Holder == self || !stream.HasCopy(self) {
				continue
			}
			replications.startTask(&s.tasks, id, func() {
				if err := s.replicateTail(ctx, stream); err != nil {
					s.config.Logger.Debug("cannot replicate a stream's tail", "stream", id, "error", err)
					_ = host.Sleep(ctx, sealCheckInterval)
				}
			})
		}
		return true
	})
}

// replicateTail ignores the disk budget, because no space is released until the tail has been read.
func (s tailCopier) replicateTail(ctx context.Context, stream *state.Stream) error {
	if err := s.store.GetHealth().WriteError; err != nil {
		return err
	}
	for _, extent := range selectExtents(stream.Extents, stream.Tail.FirstEpoch, math.MaxInt64) {
		state := s.config.Catalog.GetState()
		if current := state.Streams[stream.ID]; current == nil || current.Tail == nil {
			return nil
		}
		derivation := getDerivation(state, stream.ID, extent)
		size, err := s.store.MeasureLog(derivation.Key)
		if errors.Is(err, epochlog.ErrUnreadable) {
			size, err = 0, nil
		}
		if err == nil && size < extent.Size && extent.Epoch >= state.GetLogWatermark("") {
			err = s.copyLog(ctx, stream, derivation, false)
		}
		if err != nil {
			s.truncateIfLost(ctx, stream, extent.Epoch, err)
			return err
		}
	}
	s.config.Logger.Debug("synced a stream's tail", "stream", stream.ID)
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return s.config.Catalog.ConfirmTail(ctx, stream.ID)
}
