package control

import (
	"fmt"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// ExtentTruncation names a sealed stream and the intact size of one of its epochs.
type ExtentTruncation struct {
	Stream model.StreamID
	Extent state.Extent
}

// OpenStream adds a stream of writer and follower to a cloned state. Its first epoch follows the frontier.
func OpenStream(current *state.State, writer, follower model.Process) (*state.Stream, error) {
	if !current.IsRegistered(follower) || follower.Node == writer.Node {
		return nil, fmt.Errorf("follower %q is not the registered process of another node", follower.Node)
	}
	if current.Members[writer.Node].IsLeaving || current.Members[follower.Node].IsDraining {
		return nil, fmt.Errorf("writer %q is being removed or follower %q is draining", writer.Node, follower.Node)
	}
	current.LastStreamID++
	stream := &state.Stream{
		ID: current.LastStreamID, Writer: writer, Follower: follower, FirstEpoch: current.Frontier + 1,
		Copies: []state.Copy{{Node: writer.Node}, {Node: follower.Node}},
	}
	current.Streams[stream.ID] = stream
	return stream, nil
}

func sealStream(state *state.State, seal *state.Seal) {
	if stream := state.Streams[seal.Stream]; stream == nil || stream.IsSealed {
		return
	}
	stream := state.EditStream(seal.Stream)
	stream.IsSealed, stream.Extents, stream.Tail = true, seal.Extents, seal.Tail
	if stream.Tail != nil {
		placeTail(state, stream, newHolderPool(state))
	}
	if seal.MayHaveLostData {
		addLoss(state, stream.FirstEpoch, state.Settings.GetEpoch(state.Time))
	}
}

func setCopyConfirmed(state *state.State, id model.StreamID, node model.NodeID, isConfirmed bool) {
	stream := state.Streams[id]
	if stream == nil || !stream.IsSealed {
		return
	}
	if index := stream.FindCopy(node); index >= 0 && stream.Copies[index].IsConfirmed != isConfirmed {
		state.EditStream(id).Copies[index].IsConfirmed = isConfirmed
	}
}

func truncateExtent(current *state.State, truncation *ExtentTruncation) error {
	stream := current.Streams[truncation.Stream]
	if stream == nil {
		return nil
	}
	if !stream.IsSealed {
		return fmt.Errorf("stream %d is not sealed", stream.ID)
	}
	shrinkExtents(current, stream.ID, func(extent state.Extent) int64 {
		if extent.Epoch == truncation.Extent.Epoch {
			return truncation.Extent.Size
		}
		return extent.Size
	})
	return nil
}

// shrinkExtents limits each extent of a sealed stream to getIntactSize, and adds the affected epochs to
// current.Losses.
func shrinkExtents(current *state.State, id model.StreamID, getIntactSize func(state.Extent) int64) {
	stream := current.EditStream(id)
	var remaining []state.Extent
	for _, extent := range stream.Extents {
		if size := getIntactSize(extent); size < extent.Size {
			extent.Size = size
			addLoss(current, extent.Epoch, extent.Epoch)
		}
		if extent.Size > 0 {
			remaining = append(remaining, extent)
		}
	}
	stream.Extents = remaining
}

// removeLostCopies removes node from every stream. A stream without a copy becomes sealed and empty.
func removeLostCopies(current *state.State, node model.NodeID) {
	for id, stream := range current.Streams {
		index := stream.FindCopy(node)
		if index < 0 {
			continue
		}
		resetTailHolder(current, id, node)
		stream = current.EditStream(id)
		stream.Copies = slices.Delete(stream.Copies, index, index+1)
		if len(stream.Copies) == 0 {
			sealStream(current, &state.Seal{Stream: id, MayHaveLostData: true})
			shrinkExtents(current, id, func(state.Extent) int64 { return 0 })
		}
	}
}

// addLoss adds the unreleased epochs in [first, last] to state.Losses, which stays sorted and disjoint.
func addLoss(state *state.State, first, last model.Epoch) {
	first = max(first, state.GetIndexWatermark())
	if first > last {
		return
	}
	state.AddLossRange(model.TimeRange{
		From: state.Settings.GetEpochStart(first), To: state.Settings.GetEpochStart(last + 1),
	})
}
