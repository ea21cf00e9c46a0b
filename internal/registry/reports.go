package registry

import (
	"fmt"
	"slices"

	"flowdedup/internal/codec"
	"flowdedup/internal/model"
)

// maxLateSamples limits model.LateCount.SampleTraceIDs.
const maxLateSamples = 5

type partitionState struct {
	// cursor is the time before which the partition's reports are applied.
	cursor model.Time
	// maySkip is true from a forced reconfiguration until the partition's next applied report.
	maySkip bool
}

func (m *machine) loadPartitions() {
	m.partitions = make([]partitionState, m.settings.PartitionCount)
	row := decoder{data: m.getRow(newKey(partitionTable))}
	for index := range m.partitions {
		partition := &m.partitions[index]
		partition.cursor = m.State.Progress.Reported
		if row.hasMore() {
			partition.cursor, partition.maySkip = row.readFlaggedTime(partition.cursor)
		}
	}
	m.recordError(row.err)
}

func (m *machine) encodePartitions() (row []byte) {
	for _, partition := range m.partitions {
		row = appendFlaggedTime(row, m.State.Progress.Reported, partition.cursor, partition.maySkip)
	}
	return row
}

func (m *machine) applyReport(part reportPart) commandResult {
	isNext := len(part.Partitions) > 0
	for _, index := range part.Partitions {
		if int(index) >= len(m.partitions) {
			return commandResult{Rejection: fmt.Sprintf("partition %d is not below %d", index, len(m.partitions))}
		}
	}
	for _, index := range part.Partitions {
		partition := &m.partitions[index]
		if partition.maySkip && partition.cursor < part.Range.From {
			m.markLoss(model.TimeRange{From: partition.cursor, To: part.Range.From})
			partition.cursor = part.Range.From
		}
		isNext = isNext && partition.cursor == part.Range.From
	}
	isApplied := len(part.Content) == 0 || (isNext && m.applyContent(&part))
	cursors := make([]model.Time, 0, len(part.Partitions))
	for _, index := range part.Partitions {
		if isApplied && part.Range.Contains(m.partitions[index].cursor) {
			m.partitions[index] = partitionState{cursor: part.Range.To}
		}
		cursors = append(cursors, m.partitions[index].cursor)
	}
	m.updateReported()
	return commandResult{Cursors: cursors}
}

func (m *machine) updateReported() {
	previous, reported := m.State.Progress.Reported, m.partitions[0].cursor
	for _, partition := range m.partitions {
		reported = min(reported, partition.cursor)
	}
	m.State.Progress.Reported, m.arePartitionsDirty = reported, true
	if reported >= m.settings.GetBucket(previous).To || m.counts.isFull() {
		m.foldJournal()
		m.deleteRows(stagingTable, model.TimeRange{To: reported})
	}
}

// applyContent stages part or, if it is the last one, applies the report. It returns whether the
// report was applied.
func (m *machine) applyContent(part *reportPart) bool {
	getStagingKey := func(index int) key {
		return newKey(stagingTable).addTime(part.Range.From).addInteger(part.Digest).addInteger(uint64(index))
	}
	if part.Index < part.LastIndex {
		m.batch.Set(getStagingKey(part.Index), part.Content)
		return false
	}
	var data []byte
	for index := range part.LastIndex {
		staged := m.getRow(getStagingKey(index))
		if staged == nil {
			return false
		}
		data = append(data, staged...)
	}
	var content reportContent
	m.decodeValue(append(data, part.Content...), &content)
	bucket := m.settings.GetBucket(part.Range.From).From
	totals := m.applyClaims(part.Range.From, content.Claims)
	totals.SpanCount = content.SpanCount
	for _, late := range content.Late {
		rowKey := append(newKey(lateTable).addTime(bucket), late.Service...)
		var sum model.LateCount
		m.getValue(rowKey, &sum)
		MergeLateCount(&sum, late)
		m.batch.Set(rowKey, codec.Encode(&sum))
		totals.LateSpanCount += late.SpanCount
	}
	m.addTotals(bucket, totals)
	return true
}

// applyClaims counts the packed claims of one report, and enqueues those that are the first of their flow.
func (m *machine) applyClaims(intervalStart model.Time, claims []byte) Totals {
	var winners [queueCount][]Member
	totals := m.countClaims(intervalStart, claims, func(member Member, isComplete bool) {
		queue := GetClaimQueue(isComplete)
		winners[queue] = append(winners[queue], member)
	})
	m.appendJournal(intervalStart, claims)
	for queue, members := range winners {
		m.enqueueTasks(Task{ID: TaskID{Queue: Queue(queue), Anchor: intervalStart}, Members: members})
	}
	return totals
}

// MergeLateCount adds other to sum, which is zero or describes the same service.
func MergeLateCount(sum *model.LateCount, other model.LateCount) {
	sum.Service = other.Service
	sum.SpanCount += other.SpanCount
	sum.Lateness.Merge(other.Lateness)
	sum.MaxLateness = max(sum.MaxLateness, other.MaxLateness)
	for _, id := range other.SampleTraceIDs {
		if len(sum.SampleTraceIDs) < maxLateSamples && !slices.Contains(sum.SampleTraceIDs, id) {
			sum.SampleTraceIDs = append(sum.SampleTraceIDs, id)
		}
	}
}
