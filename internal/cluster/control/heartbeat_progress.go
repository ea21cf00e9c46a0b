package control

import (
	"cmp"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// partitionGroup lists the partitions whose entries in a NodeStatus differ only in the partition.
type partitionGroup[Entry any] struct {
	_ struct{} `cbor:",toarray"`
	// Entry has a partition of zero.
	Entry      Entry
	Partitions []model.Partition
}

// GroupProgress moves Status.Partitions and Status.Checkpoints to their grouped fields, which need format version 6.
// Ungrouped, they are most of a heartbeat, and on a slow link they delay it past its timeout.
func (h *Heartbeat) GroupProgress() {
	h.GroupedPartitions, h.Status.Partitions = groupEntries(h.Status.Partitions, getProgressPartition), nil
	h.GroupedCheckpoints, h.Status.Checkpoints = groupEntries(h.Status.Checkpoints, getCheckpointPartition), nil
}

// UngroupProgress reverses GroupProgress. It also accepts a heartbeat without groups.
func (h *Heartbeat) UngroupProgress() {
	h.Status.Partitions = ungroupEntries(h.Status.Partitions, h.GroupedPartitions, getProgressPartition)
	h.Status.Checkpoints = ungroupEntries(h.Status.Checkpoints, h.GroupedCheckpoints, getCheckpointPartition)
	h.GroupedPartitions, h.GroupedCheckpoints = nil, nil
}

func getProgressPartition(entry *state.PartitionProgress) *model.Partition { return &entry.Partition }

func getCheckpointPartition(entry *state.CheckpointRange) *model.Partition { return &entry.Partition }

func groupEntries[Entry comparable](
	entries []Entry, getPartition func(*Entry) *model.Partition,
) (groups []partitionGroup[Entry]) {
	indexes := map[Entry]int{}
	for _, entry := range entries {
		partition := *getPartition(&entry)
		*getPartition(&entry) = 0
		index, isKnown := indexes[entry]
		if !isKnown {
			index = len(groups)
			indexes[entry] = index
			groups = append(groups, partitionGroup[Entry]{Entry: entry})
		}
		groups[index].Partitions = append(groups[index].Partitions, partition)
	}
	return groups
}

// ungroupEntries appends the entries of groups to entries, and returns all in ascending order of partition.
func ungroupEntries[Entry any](
	entries []Entry, groups []partitionGroup[Entry], getPartition func(*Entry) *model.Partition,
) []Entry {
	for _, group := range groups {
		for _, partition := range group.Partitions {
			entries = append(entries, group.Entry)
			*getPartition(&entries[len(entries)-1]) = partition
		}
	}
	var pair [2]Entry // The arguments of getPartition escape, so all comparisons share one allocation.
	slices.SortFunc(entries, func(a, b Entry) int {
		pair = [2]Entry{a, b}
		return cmp.Compare(*getPartition(&pair[0]), *getPartition(&pair[1]))
	})
	return entries
}
