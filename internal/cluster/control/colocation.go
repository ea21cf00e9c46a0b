package control

import (
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// canSeparate reports whether there are several holders, and a candidate shares fewer failure domains with holders[0]
// than every other holder does.
func (p *candidatePool) canSeparate(holders []*state.Member) bool {
	if len(holders) < state.StreamCopyCount {
		return false
	}
	first, cost := holders[0], state.SameMachineCost+state.SameZoneCost
	for _, other := range holders[1:] {
		cost = min(cost, state.GetOverlapCost(other, first))
	}
	// The usual cases need no search, which takes long for all streams of a large cluster.
	if cost == 0 || cost == state.SameZoneCost && len(p.zones) == 1 && p.zones[first.Zone] {
		return false
	}
	return slices.ContainsFunc(p.candidates, func(target *candidate) bool {
		return target.Member != first && state.GetOverlapCost(target.Member, first) < cost
	})
}

func lookUpHolders(current *state.State, copies []state.Copy) []*state.Member {
	holders := make([]*state.Member, len(copies))
	for index, streamCopy := range copies {
		holders[index] = current.Members[streamCopy.Node]
	}
	return holders
}

// countColocatedStreams counts the streams whose complete copies pool can separate. It omits an empty standby stream,
// because a writer has no other choice if the other domains have only one node.
func (c *Controller) countColocatedStreams(current *state.State, pool *candidatePool) (count int) {
	hasSeparatedStream, openCounts := map[model.Process]bool{}, map[model.Process]int{}
	var emptyStreams []*state.Stream
	for _, stream := range current.Streams {
		if !stream.IsSealed {
			openCounts[stream.Writer]++
		}
		writer := c.nodes[stream.Writer.Node]
		switch {
		case !pool.canSeparate(current.ListCompleteHolders(stream)):
			hasSeparatedStream[stream.Writer] = hasSeparatedStream[stream.Writer] || !stream.IsSealed
		case len(stream.Extents) > 0 || writer != nil && writer.status.StreamEnds[stream.ID].Size > 0:
			count++
		case !stream.IsSealed:
			emptyStreams = append(emptyStreams, stream)
		}
	}
	for _, stream := range emptyStreams {
		// A writer stops reporting the end of a replaced stream before it is sealed.
		if isReplacing := openCounts[stream.Writer] > 2; isReplacing || !hasSeparatedStream[stream.Writer] {
			count++
		}
	}
	return count
}

func (c *Controller) countColocatedCheckpoints(state *state.State, pool *candidatePool) (count int) {
	for index := 0; index < len(state.Checkpoints) && state.CheckpointTime != 0; index++ {
		if pool.canSeparate(state.LookUpMembers(c.nodes.listCompleteCopies(state, model.Partition(index)))) {
			count++
		}
	}
	return count
}
