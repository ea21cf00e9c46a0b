package materialize

import (
	"slices"

	"flowdedup/internal/store/registry"
)

// A link to a member that a later plan adds is unresolved meanwhile. That costs every replica a row and its rewrite,
// which is more than the member itself. So a traversal follows only as many groups together as fit in its plan whole.

// batchGrowthFactor is the size of the first batch of groups, and the most by which a later one exceeds the groups from
// which its weight is estimated.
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
