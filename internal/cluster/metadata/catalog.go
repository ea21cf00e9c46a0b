package metadata

import (
	"context"
	"fmt"
	"slices"

	"flowdedup/internal/platform/model"
)

type extentTruncation struct {
	Stream model.StreamID
	Extent Extent
}

// OpenStream implements StreamCatalog.
func (s *Service) OpenStream(ctx context.Context, follower model.Process) (*Stream, error) {
	response, err := s.executeOperation(ctx, operation{OpenStream: &follower})
	if err != nil {
		return nil, err
	}
	return response.Stream, nil
}

// SealStream implements StreamCatalog.
func (s *Service) SealStream(ctx context.Context, seal Seal) error {
	_, err := s.executeOperation(ctx, operation{SealStream: &seal})
	return err
}

// ConfirmCopy implements StreamCatalog.
func (s *Service) ConfirmCopy(ctx context.Context, id model.StreamID) error {
	_, err := s.executeOperation(ctx, operation{ConfirmCopy: &id})
	return err
}

// TruncateExtent implements StreamCatalog.
func (s *Service) TruncateExtent(ctx context.Context, id model.StreamID, extent Extent) error {
	_, err := s.executeOperation(ctx, operation{TruncateExtent: &extentTruncation{id, extent}})
	return err
}

func (s *State) openStream(writer, follower model.Process) (*Stream, error) {
	if !s.IsRegistered(follower) || follower.Node == writer.Node {
		return nil, fmt.Errorf("follower %q is not the registered process of another node", follower.Node)
	}
	if s.Members[writer.Node].IsLeaving || s.Members[follower.Node].IsDraining {
		return nil, fmt.Errorf("writer %q is being removed or follower %q is draining", writer.Node, follower.Node)
	}
	s.LastStreamID++
	stream := &Stream{
		ID: s.LastStreamID, Writer: writer, Follower: follower, FirstEpoch: s.Frontier + 1,
		Copies: []Copy{{Node: writer.Node}, {Node: follower.Node}},
	}
	s.Streams[stream.ID] = stream
	return stream, nil
}

func (s *State) sealStream(seal *Seal) {
	if stream := s.Streams[seal.Stream]; stream == nil || stream.IsSealed {
		return
	}
	stream := s.editStream(seal.Stream)
	stream.IsSealed, stream.Extents, stream.Tail = true, seal.Extents, seal.Tail
	if stream.Tail != nil {
		s.placeTail(stream, newHolderPool(s))
	}
	if seal.MayHaveLostData {
		s.addLoss(stream.FirstEpoch, s.Settings.GetEpoch(s.Time))
	}
}

func (s *State) setCopyConfirmed(id model.StreamID, node model.NodeID, isConfirmed bool) {
	stream := s.Streams[id]
	if stream == nil || !stream.IsSealed {
		return
	}
	if index := stream.FindCopy(node); index >= 0 && stream.Copies[index].IsConfirmed != isConfirmed {
		s.editStream(id).Copies[index].IsConfirmed = isConfirmed
	}
}

func (s *State) truncateExtent(truncation *extentTruncation) error {
	stream := s.Streams[truncation.Stream]
	if stream == nil {
		return nil
	}
	if !stream.IsSealed {
		return fmt.Errorf("stream %d is not sealed", stream.ID)
	}
	s.shrinkExtents(stream.ID, func(extent Extent) int64 {
		if extent.Epoch == truncation.Extent.Epoch {
			return truncation.Extent.Size
		}
		return extent.Size
	})
	return nil
}

// shrinkExtents limits each extent of a sealed stream to getIntactSize, and adds the affected epochs to
// s.Losses.
func (s *State) shrinkExtents(id model.StreamID, getIntactSize func(Extent) int64) {
	stream := s.editStream(id)
	var remaining []Extent
	for _, extent := range stream.Extents {
		if size := getIntactSize(extent); size < extent.Size {
			extent.Size = size
			s.addLoss(extent.Epoch, extent.Epoch)
		}
		if extent.Size > 0 {
			remaining = append(remaining, extent)
		}
	}
	stream.Extents = remaining
}

// removeLostCopies removes node from every stream. A stream without a copy becomes sealed and empty.
func (s *State) removeLostCopies(node model.NodeID) {
	for id, stream := range s.Streams {
		index := stream.FindCopy(node)
		if index < 0 {
			continue
		}
		s.resetTailHolder(id, node)
		stream = s.editStream(id)
		stream.Copies = slices.Delete(stream.Copies, index, index+1)
		if len(stream.Copies) == 0 {
			s.sealStream(&Seal{Stream: id, MayHaveLostData: true})
			s.shrinkExtents(id, func(Extent) int64 { return 0 })
		}
	}
}

// addLoss adds the unreleased epochs in [first, last] to s.Losses, which stays sorted and disjoint.
func (s *State) addLoss(first, last model.Epoch) {
	first = max(first, s.GetIndexWatermark())
	if first > last {
		return
	}
	s.addLossRange(model.TimeRange{From: s.Settings.GetEpochStart(first), To: s.Settings.GetEpochStart(last + 1)})
}

func (s *State) addLossRange(added model.TimeRange) {
	s.Losses = model.AddRange(s.Losses, added)
}
