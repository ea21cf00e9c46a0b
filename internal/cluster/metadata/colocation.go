package metadata

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// SharesMoreDomains reports whether m shares more failure domains with first than with second.
func (m *Member) SharesMoreDomains(first, second *Member) bool {
	return getOverlapCost(m, first) > getOverlapCost(m, second)
}

// canSeparate reports whether there are several holders, and a candidate shares fewer failure domains with holders[0]
// than every other holder does.
func (p *candidatePool) canSeparate(holders []*Member) bool {
	if len(holders) < streamCopyCount {
		return false
	}
	first, cost := holders[0], sameMachineCost+sameZoneCost
	for _, other := range holders[1:] {
		cost = min(cost, getOverlapCost(other, first))
	}
	// The usual cases need no search, which takes long for all streams of a large cluster.
	if cost == 0 || cost == sameZoneCost && len(p.zones) == 1 && p.zones[first.Zone] {
		return false
	}
	return slices.ContainsFunc(p.candidates, func(target *candidate) bool {
		return target.Member != first && getOverlapCost(target.Member, first) < cost
	})
}

func (s *State) lookUpHolders(copies []Copy) []*Member {
	holders := make([]*Member, len(copies))
	for index, streamCopy := range copies {
		holders[index] = s.Members[streamCopy.Node]
	}
	return holders
}

// countColocatedStreams counts the streams whose complete copies pool can separate. It omits an empty standby stream,
// because a writer has no other choice if the other domains have only one node.
func (c *controller) countColocatedStreams(state *State, pool *candidatePool) (count int) {
	hasSeparatedStream, openCounts := map[model.Process]bool{}, map[model.Process]int{}
	var emptyStreams []*Stream
	for _, stream := range state.Streams {
		if !stream.IsSealed {
			openCounts[stream.Writer]++
		}
		writer := c.nodes[stream.Writer.Node]
		switch {
		case !pool.canSeparate(state.listCompleteHolders(stream)):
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

func (c *controller) countColocatedCheckpoints(state *State, pool *candidatePool) (count int) {
	for index := 0; index < len(state.Checkpoints) && state.CheckpointTime != 0; index++ {
		if pool.canSeparate(state.lookUpMembers(c.listCompleteCopies(state, model.Partition(index)))) {
			count++
		}
	}
	return count
}
