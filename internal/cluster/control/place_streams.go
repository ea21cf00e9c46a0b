package control

import (
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// copyTimeout is how long the targets of a stream that lacks a copy may fetch no file before a further
// node is asked, since the first target may have a full disk or no route to the holder.
const copyTimeout = time.Minute

// maintainStreams deletes the released streams and keeps two copies of the other sealed streams.
func (c *Controller) maintainStreams(state *state.State, now time.Duration) {
	watermark := state.GetIndexWatermark()
	pool := newHolderPool(state)
	// A copy adds up to half to its target's streams.
	for _, target := range pool.candidates {
		if target.IsDiskFilling {
			target.load = len(state.Streams)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(state.Streams)) {
		switch stream := state.Streams[id]; {
		case !stream.IsSealed:
		case len(stream.Extents) == 0 || stream.Extents[len(stream.Extents)-1].Epoch < watermark:
			delete(state.Streams, id)
			delete(c.copyStalls, id)
		default:
			c.placeCopies(state, stream, pool, now)
			if stream.Tail != nil {
				placeTail(state, state.Streams[id], pool)
			}
		}
	}
}

// placeCopies adds a copy to a sealed stream that has too few on nodes that stay, or all in one failure domain, and
// drops the others once enough are confirmed. Until then even an unconfirmed copy may hold the only data.
func (c *Controller) placeCopies(current *state.State, stream *state.Stream, pool *candidatePool, now time.Duration) {
	var confirmed []state.Copy
	var staying []*state.Member
	fullCopies := slices.DeleteFunc(slices.Clone(stream.Copies), func(listed state.Copy) bool { return listed.IsTailOnly })
	progress := int64(len(fullCopies))
	for _, streamCopy := range fullCopies {
		if target := c.nodes[streamCopy.Node]; target != nil && !streamCopy.IsConfirmed {
			progress += target.status.CopiedFileCount
		}
		member := current.Members[streamCopy.Node]
		if streamCopy.IsConfirmed && member.IsActive() {
			confirmed = append(confirmed, streamCopy)
		}
		if !c.nodes.isDeparting(member, now) {
			staying = append(staying, member)
		}
	}
	requiredCount, stall := state.StreamCopyCount, c.copyStalls[stream.ID]
	isColocated := pool.canSeparate(lookUpHolders(current, confirmed))
	if stall.measureStall(progress, len(confirmed) == 1 || isColocated, now) > copyTimeout {
		requiredCount += min(len(confirmed), state.StreamCopyCount) // Two targets besides the confirmed copies.
	}
	c.copyStalls[stream.ID] = stall
	switch {
	case len(confirmed) >= state.StreamCopyCount && len(stream.Copies) > state.StreamCopyCount && !isColocated:
		current.EditStream(stream.ID).Copies = chooseCopyPair(current, confirmed)
	case len(staying) < requiredCount:
		addBestCopy(current, stream.ID, pool, staying)
	case pool.canSeparate(staying):
		addBestCopy(current, stream.ID, pool, staying[:1])
	}
}

// addBestCopy adds a copy on the node of pool that is best separated from holders, if there is any.
func addBestCopy(state *state.State, id model.StreamID, pool *candidatePool, holders []*state.Member) {
	if best := pool.chooseCandidate(uint64(id), holders); best != nil {
		addFullCopy(state, id, best.Process.Node)
		best.load++
	}
}

func addFullCopy(current *state.State, id model.StreamID, node model.NodeID) {
	stream := current.EditStream(id)
	if index := stream.FindCopy(node); index >= 0 {
		stream.Copies[index].IsTailOnly = false
	} else {
		wasDropped := node == stream.Writer.Node || node == stream.Follower.Node
		stream.Copies = append(stream.Copies, state.Copy{Node: node, WasDropped: wasDropped})
	}
}

// chooseCopyPair returns the first of copies and the one that shares the fewest failure domains with it.
func chooseCopyPair(current *state.State, copies []state.Copy) []state.Copy {
	first := current.Members[copies[0].Node]
	second := slices.MinFunc(copies[1:], func(a, b state.Copy) int {
		return state.GetOverlapCost(current.Members[a.Node], first) - state.GetOverlapCost(current.Members[b.Node], first)
	})
	return []state.Copy{copies[0], second}
}
