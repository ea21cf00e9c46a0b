package control

import (
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func confirmTail(current *state.State, id model.StreamID, node model.NodeID) {
	switch stream := current.Streams[id]; {
	case stream == nil || stream.Tail == nil || !stream.HasCopy(node):
	case stream.Tail.Holder == "":
		current.EditStream(id).Tail = &state.Tail{FirstEpoch: stream.Tail.FirstEpoch, Holder: node}
	case stream.Tail.Holder != node:
		current.EditStream(id).Tail = nil
	}
}

// resetTailHolder withdraws the confirmation of node, whose disk may have been replaced.
func resetTailHolder(current *state.State, id model.StreamID, node model.NodeID) {
	if tail := current.Streams[id].Tail; tail != nil && tail.Holder == node {
		current.EditStream(id).Tail = &state.Tail{FirstEpoch: tail.FirstEpoch}
	}
}

// placeTail adds a copy of stream.Tail unless two live nodes besides the writer are listed. The writer
// does not count, because it has usually failed and may not be marked down yet.
func placeTail(current *state.State, stream *state.Stream, pool *candidatePool) {
	var holders []*state.Member
	liveCount := 0
	for _, streamCopy := range stream.Copies {
		holder := current.Members[streamCopy.Node]
		holders = append(holders, holder)
		if holder.IsLive() && streamCopy.Node != stream.Writer.Node {
			liveCount++
		}
	}
	if liveCount >= state.StreamCopyCount {
		return
	}
	isDraining := func(member *state.Member) bool { return member.IsDraining }
	if best := pool.chooseCandidate(uint64(stream.ID), holders); best != nil {
		stream = current.EditStream(stream.ID)
		stream.Copies = append(stream.Copies, state.Copy{Node: best.Process.Node, IsTailOnly: true})
	} else if len(holders) < state.StreamCopyCount &&
		len(slices.DeleteFunc(current.ListMembers(), isDraining)) < state.StreamCopyCount {
		// The only survivor of declare-lost continues without a second disk.
		current.EditStream(stream.ID).Tail = nil
	}
}

// isTailOverdue reports whether stream has a tail whose last epoch is older than ReplacementDelay.
func isTailOverdue(current *state.State, stream *state.Stream) bool {
	return stream.Tail != nil && !slices.ContainsFunc(stream.Extents, func(extent state.Extent) bool {
		return current.Time.Sub(current.Settings.GetEpochStart(extent.Epoch)) < ReplacementDelay
	})
}
