package materialize

import (
	"slices"

	"flowdedup/internal/store/registry"
)

// A link to a member that a later plan adds is unresolved meanwhile. That costs every replica a row and its rewrite,
// which is more than the member itself. So a traversal follows only as many groups together as fit in its plan whole.

// batchGrowthFactor is the size of a batch of groups of unknown weight, and the most by which another exceeds the
// groups from which its weight is estimated.
const batchGrowthFactor = 16

// groupSample has the number of the groups that a link worker has followed recently, and their weight in plans. Each
// batch waits several times for the slowest owner, so a sample that outlives a traversal saves round trips.
type groupSample struct{ groupCount, weight int }

// addBatch returns the weight to expect of a further group. The traffic may have changed, so that is at least the mean
// of this batch.
func (s *groupSample) addBatch(groupCount, weight int) (groupWeight int) {
	s.groupCount, s.weight = s.groupCount/2+groupCount, s.weight/2+weight
	return max(s.weight/max(s.groupCount, 1), weight/max(groupCount, 1)) + 1
}

// getBatchSize returns the number of groups of groupWeight that take half of availableWeight, because they may be
// larger than expected.
func (s *groupSample) getBatchSize(groupWeight, availableWeight int) int {
	return min(max(availableWeight/(2*groupWeight), 1), batchGrowthFactor*s.groupCount)
}

// getFirstBatchSize is getBatchSize for an empty plan. Groups without links say nothing about the size of those with.
func (s *groupSample) getFirstBatchSize(planLimit int) int {
	if s.weight == 0 {
		return batchGrowthFactor
	}
	return s.getBatchSize(s.weight/max(s.groupCount, 1)+1, planLimit)
}

// groupBatcher divides the members of tasks into batches, by record.
type groupBatcher struct {
	tasks []registry.Task
	// ranks numbers the records in the order of their first members. The batches so far have those below endRank.
	ranks   map[registry.RecordKey]int
	endRank int
}

func newGroupBatcher(tasks []registry.Task) *groupBatcher {
	b := &groupBatcher{tasks: tasks, ranks: map[registry.RecordKey]int{}}
	for _, task := range tasks {
		for _, member := range task.Members {
			if _, isRanked := b.ranks[member.Record]; !isRanked {
				b.ranks[member.Record] = len(b.ranks)
			}
		}
	}
	return b
}

func (b *groupBatcher) countRemainingGroups() int { return len(b.ranks) - b.endRank }

// takeBatch returns the tasks with only their members of the next groupCount groups.
func (b *groupBatcher) takeBatch(groupCount int) []registry.Task {
	firstRank, batch := b.endRank, slices.Clone(b.tasks)
	b.endRank += min(groupCount, b.countRemainingGroups())
	for index := range batch {
		batch[index].Members = nil
		for _, member := range b.tasks[index].Members {
			if rank := b.ranks[member.Record]; rank >= firstRank && rank < b.endRank {
				batch[index].Members = append(batch[index].Members, member)
			}
		}
	}
	return batch
}
