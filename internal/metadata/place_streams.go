package metadata

import (
	"maps"
	"slices"
	"time"
)

const (
	// streamCopyCount is the number of copies that a stream needs.
	streamCopyCount = 2
	// copyTimeout is how long a stream with one confirmed copy waits for the second before a further
	// node is asked, since the first target may have a full disk or no route to the holder.
	copyTimeout = time.Minute
)

// maintainStreams deletes the released streams and keeps two copies of the other sealed streams.
func (c *controller) maintainStreams(state *State, now time.Duration) {
	watermark := state.GetIndexWatermark()
	pool := newCandidatePool(state, state.isWorker)
	for _, id := range slices.Sorted(maps.Keys(state.Streams)) {
		switch stream := state.Streams[id]; {
		case !stream.IsSealed:
		case len(stream.Extents) == 0 || stream.Extents[len(stream.Extents)-1].Epoch < watermark:
			delete(state.Streams, id)
			delete(c.copyStalls, id)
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
	requiredCount, stall := streamCopyCount, c.copyStalls[stream.ID]
	if stall.measureStall(int64(len(stream.Copies)), len(confirmed) == 1, now) > copyTimeout {
		requiredCount++
	}
	c.copyStalls[stream.ID] = stall
	if len(confirmed) >= streamCopyCount && len(stream.Copies) > streamCopyCount {
		state.editStream(stream.ID).Copies = chooseCopyPair(state, confirmed)
	} else if len(staying) < requiredCount {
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
