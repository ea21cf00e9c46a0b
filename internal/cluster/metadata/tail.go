package metadata

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
)

// Tail is the last epochs of a sealed stream, which may hold unacknowledged requests that only one disk
// has. No assembler reads them until two nodes have synced them. Otherwise the loss of that disk would
// invalidate decisions about traces whose other spans were acknowledged. A Tail is immutable.
type Tail struct {
	FirstEpoch model.Epoch
	// Holder is the node whose current process has synced the tail, or is empty.
	Holder model.NodeID
}

// IsTailEpoch reports whether epoch is in or after s.Tail.
func (s *Stream) IsTailEpoch(epoch model.Epoch) bool {
	return s.Tail != nil && epoch >= s.Tail.FirstEpoch
}

// ConfirmTail implements StreamCatalog.
func (s *Service) ConfirmTail(ctx context.Context, id model.StreamID) error {
	_, err := s.executeOperation(ctx, operation{ConfirmTail: &id})
	return err
}

func (s *State) confirmTail(id model.StreamID, node model.NodeID) {
	switch stream := s.Streams[id]; {
	case stream == nil || stream.Tail == nil || !stream.HasCopy(node):
	case stream.Tail.Holder == "":
		s.editStream(id).Tail = &Tail{FirstEpoch: stream.Tail.FirstEpoch, Holder: node}
	case stream.Tail.Holder != node:
		s.editStream(id).Tail = nil
	}
}

// resetTailHolder withdraws the confirmation of node, whose disk may have been replaced.
func (s *State) resetTailHolder(id model.StreamID, node model.NodeID) {
	if tail := s.Streams[id].Tail; tail != nil && tail.Holder == node {
		s.editStream(id).Tail = &Tail{FirstEpoch: tail.FirstEpoch}
	}
}

// placeTail adds a copy of stream.Tail unless two live nodes besides the writer are listed. The writer
// does not count, because it has usually failed and may not be marked down yet.
func (s *State) placeTail(stream *Stream, pool *candidatePool) {
	var holders []*Member
	liveCount := 0
	for _, streamCopy := range stream.Copies {
		holder := s.Members[streamCopy.Node]
		holders = append(holders, holder)
		if holder.isLive() && streamCopy.Node != stream.Writer.Node {
			liveCount++
		}
	}
	if liveCount >= streamCopyCount {
		return
	}
	isDraining := func(member *Member) bool { return member.IsDraining }
	if best := pool.chooseCandidate(uint64(stream.ID), holders); best != nil {
		stream = s.editStream(stream.ID)
		stream.Copies = append(stream.Copies, Copy{Node: best.Process.Node, IsTailOnly: true})
	} else if len(holders) < streamCopyCount && len(slices.DeleteFunc(s.listMembers(), isDraining)) < streamCopyCount {
		// The only survivor of declare-lost continues without a second disk.
		s.editStream(stream.ID).Tail = nil
	}
}

// isTailOverdue reports whether stream has a tail whose last epoch is older than replacementDelay.
func (s *State) isTailOverdue(stream *Stream) bool {
	return stream.Tail != nil && !slices.ContainsFunc(stream.Extents, func(extent Extent) bool {
		return s.Time.Sub(s.Settings.GetEpochStart(extent.Epoch)) < replacementDelay
	})
}
