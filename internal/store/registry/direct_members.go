package registry

import (
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// SelectDirectMembers reports, for each of members, whether it links to the ID of its group's representative, or that
// representative to the member's ID. representatives has those IDs. newTraces has the traces that no group has yet.
func (s *traceSnapshot) SelectDirectMembers(
	members []Member, representatives []model.TraceID, newTraces StoredTraces,
) []bool {
	isDirect := make([]bool, len(members))
	// The links of a representative appear at the member count 1. See also CancelAbandonedLinks.
	getKey := func(index int) key { return getUnresolvedKey(members[index].Record, members[index].Trace.ID) }
	s.visitRows(len(members), getKey, func(index int, versions []byte) {
		row := decoder{data: versions}
		isDirect[index] = row.readInteger() == 1 && (!row.hasMore() || row.readInteger() > 1)
	})
	var traces []model.TraceKey
	positions := map[model.TraceKey]int{}
	for index, member := range members {
		if _, isListed := positions[member.Trace]; !isListed && !isDirect[index] {
			positions[member.Trace], traces = len(traces), append(traces, member.Trace)
		}
	}
	locations := make([]Location, len(traces))
	for position, placements := range s.LookupWindows(traces) {
		locations[position], _ = placements.Locate(traces[position].Start)
	}
	for _, trace := range newTraces {
		if position, isListed := positions[trace.TraceKey]; isListed {
			locations[position] = trace.Location
		}
	}
	targets := s.ListLinkTargets(locations, math.MaxInt)
	for index, member := range members {
		// The list is shorter after an error.
		if position := positions[member.Trace]; !isDirect[index] && position < len(targets) {
			isDirect[index] = slices.Contains(targets[position], representatives[index])
		}
	}
	return isDirect
}
