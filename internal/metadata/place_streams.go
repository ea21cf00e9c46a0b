package metadata

import (
	"maps"
	"slices"
	"time"
)

// streamCopyCount is the number of copies that a stream needs.
const streamCopyCount = 2

// maintainStreams deletes the released streams and keeps two copies of the other sealed streams.
func (c *controller) maintainStreams(state *State, now time.Duration) {
	watermark := state.GetIndexWatermark()
	pool := newCandidatePool(state, state.isWorker)
	for _, id := range slices.Sorted(maps.Keys(state.Streams)) {
		switch stream := state.Streams[id]; {
		case !stream.IsSealed:
		case len(stream.Extents) == 0 || stream.Extents[len(stream.Extents)-1].Epoch < watermark:
			delete(state.Streams, id)
		default:
			c.placeCopies(state, stream, pool, now)
		}
	}
}

// placeCopies adds a copy to a sealed stream that has too few on nodes that stay, and drops the
// others once enough are confirmed. Until then even an unconfirmed copy may hold the only data.
func (c *controller) placeCopies(state *State, stream *Stream, pool *candidatePool, now time.Duration) {
	var confirmed []Copy
	var staying []*Member
	for _, streamCopy := range stream.Copies {
		member := state.Members[streamCopy.Node]
		if streamCopy.IsConfirmed && member.isActive() {
			confirmed = append(confirmed, streamCopy)
		}
		if !c.isDeparting(member, now) {
			staying = append(staying, member)
		}
	}
	if len(confirmed) >= streamCopyCount && len(stream.Copies) > streamCopyCount {
		state.editStream(stream.ID).Copies = chooseCopyPair(state, confirmed)
	} else if len(staying) < streamCopyCount {
		if best := pool.chooseCandidate(uint64(stream.ID), staying); best != nil {
			stream = state.editStream(stream.ID)
			stream.Copies = append(stream.Copies, Copy{Node: best.Process.Node})
			best.load++
		}
	}
}

// chooseCopyPair returns the first of copies and the one that shares the fewest failure domains with it.
func chooseCopyPair(state *State, copies []Copy) []Copy {
	first := state.Members[copies[0].Node]
	second := slices.MinFunc(copies[1:], func(a, b Copy) int {
		return getOverlapCost(state.Members[a.Node], first) - getOverlapCost(state.Members[b.Node], first)
	})
	return []Copy{copies[0], second}
}
