package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// traceTable numbers the windows that a plan considers. Everything that depends only on a window is done once for all
// groups, and a group's members are a bitmap of numbers.
type traceTable struct {
	entries []tableEntry
	numbers map[model.TraceKey]int
}

type tableEntry struct {
	window
	// placements is empty if no group that the link worker has activated has the window's ID.
	placements registry.Placements
	// isAdmitted is true once a group has planned the window.
	isAdmitted bool
}

// numberSet is a sparse bitmap. The zero value is empty.
type numberSet struct {
	// word is the word at wordIndex, and words has the others. Most numbers follow each other.
	word      uint64
	wordIndex int
	words     map[int]uint64
}

func (s *numberSet) selectWord(index int) {
	if index == s.wordIndex {
		return
	}
	if s.word != 0 {
		if s.words == nil {
			s.words = map[int]uint64{}
		}
		s.words[s.wordIndex] = s.word
	}
	s.word, s.wordIndex = s.words[index], index
}

func (s *numberSet) addNumber(number int) {
	s.selectWord(number / 64)
	s.word |= 1 << (number % 64)
}

func (s *numberSet) hasNumber(number int) bool {
	s.selectWord(number / 64)
	return s.word&(1<<(number%64)) != 0
}

// prepareEdges loads the groups that visit the nodes of edges, and numbers their neighbors in the plan's table.
func (t *traversal) prepareEdges(ctx context.Context, snapshot *registry.Snapshot, edges []edgeSet) {
	var records []registry.RecordKey
	var ids []model.TraceID
	var numbers []int
	table := &t.plan.traces
	for _, edge := range edges {
		mayHaveLeaves := len(t.provisional.buckets) == 0
		for _, v := range edge.node.visits {
			mayHaveLeaves = mayHaveLeaves && !v.record.IsProvisional() && t.cache.from <= v.anchor.Add(-t.settings.Lookback)
			if t.groups[v.record] == nil {
				records = append(records, v.record)
			}
		}
		for index := range edge.neighbors {
			candidate := &edge.neighbors[index]
			if candidate.Window == nil {
				continue
			}
			number, isKnown := table.numbers[candidate.getKey()]
			if !isKnown {
				number, table.entries = len(table.entries), append(table.entries, tableEntry{window: candidate.window})
				if table.numbers[candidate.getKey()] = number; candidate.isStored || t.filter.mayContain(candidate.id) {
					ids, numbers = append(ids, candidate.id), append(numbers, number)
				}
			}
			candidate.number, candidate.isLeaf = number, mayHaveLeaves && t.isLeaf(candidate, edge.node.trace)
		}
	}
	t.loadGroups(snapshot, records)
	for index, placements := range t.lookupTraces(ctx, snapshot, ids) {
		table.entries[numbers[index]].placements = placements
	}
}

// isLeaf reports whether every link to or from candidate, since the start of the cache, certainly joins it with
// parent. A group of parent then need not follow them. The producers of a batch and the sources of a hub are leaves.
func (t *traversal) isLeaf(candidate *neighbor, parent model.TraceKey) bool {
	incoming, isCached := t.cache.incoming[candidate.id]
	parentArrivals := model.TimeRange{From: parent.Start, To: parent.Start.Add(t.settings.Window)}
	isOtherSource := func(link assembly.IncomingLink) bool {
		return link.Source != parent.ID || !parentArrivals.Contains(link.Arrival)
	}
	isOtherTarget := func(target model.TraceID) bool {
		return target != parent.ID || !t.getUnambiguousStarts(candidate.Start).Contains(parent.Start)
	}
	return isCached && incoming.Next == nil && candidate.getKey() != parent &&
		!slices.ContainsFunc(incoming.Links, isOtherSource) && !slices.ContainsFunc(candidate.LinkTargets, isOtherTarget)
}

// lookupTraces is Snapshot.LookupTraces for IDs that have passed the filter.
func (l *linkWorker) lookupTraces(
	ctx context.Context, snapshot *registry.Snapshot, ids []model.TraceID,
) []registry.Placements {
	results := snapshot.LookupTraces(ids)
	for _, placements := range results {
		if len(placements) == 0 {
			l.filter.recordFalsePositive(ctx, snapshot)
		}
	}
	return results
}
