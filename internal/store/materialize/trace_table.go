package materialize

import (
	"slices"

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
	// isPostponed is true if the plan commits before the window is stored.
	isPostponed bool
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
func (t *traversal) prepareEdges(snapshot *registry.Snapshot, edges []edgeSet) {
	var records []registry.RecordKey
	var ids []model.TraceID
	var numbers []int
	table, neighborCount := &t.plan.traces, 0
	for _, edge := range edges {
		neighborCount += len(edge.neighbors)
	}
	table.entries = slices.Grow(table.entries, neighborCount)
	for _, edge := range edges {
		for _, v := range edge.node.visits {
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
				if table.numbers[candidate.getKey()] = number; candidate.isStored || t.filter.MayContain(candidate.id) {
					ids, numbers = append(ids, candidate.id), append(numbers, number)
				}
				if candidate.isStored {
					// It cannot be fetched, and it may be a representative that was stored after the cached lookup.
					delete(t.plan.placements, candidate.id)
				}
			}
			candidate.number = number
		}
	}
	t.loadGroups(snapshot, records)
	for index, placements := range t.lookupPlacements(snapshot, ids) {
		table.entries[numbers[index]].placements = placements
	}
}

// lookupTraces is Snapshot.LookupTraces for IDs that have passed the filter.
func (l *linkWorker) lookupTraces(snapshot *registry.Snapshot, ids []model.TraceID) []registry.Placements {
	results, falsePositiveCount := snapshot.LookupTraces(ids), 0
	for _, placements := range results {
		if len(placements) == 0 {
			falsePositiveCount++
		}
	}
	l.filter.RecordFalsePositives(snapshot, falsePositiveCount, l.getFilterLimit())
	return results
}
