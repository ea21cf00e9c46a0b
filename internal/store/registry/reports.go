package registry

import (
	"fmt"
	"slices"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

func (m *reportMachine) loadCursors() {
	m.cursors = slices.Repeat([]model.Time{m.State.Progress.Reported}, m.settings.PartitionCount)
	row := decoder{data: m.getRow(newKey(partitionTable))}
	for index := 0; index < len(m.cursors) && row.hasMore(); index++ {
		m.cursors[index] += model.Time(row.readVarint())
	}
	m.recordError(row.err)
}

func (m *reportMachine) encodeCursors() (row []byte) {
	for _, cursor := range m.cursors {
		row = appendVarints(row, uint64(cursor-m.State.Progress.Reported))
	}
	return row
}

func (m *reportMachine) applyReport(part reportPart) commandResult {
	for _, partition := range part.Partitions {
		if int(partition) >= len(m.cursors) {
			return commandResult{Rejection: fmt.Sprintf("partition %d is not below %d", partition, len(m.cursors))}
		}
	}
	isNext := len(part.Partitions) > 0
	for _, partition := range part.Partitions {
		if m.cursors[partition] < part.Acknowledged {
			m.markLoss(model.TimeRange{From: m.cursors[partition], To: part.Acknowledged})
			m.cursors[partition] = part.Acknowledged
		}
		isNext = isNext && m.cursors[partition] == part.Range.From
	}
	result, isApplied := commandResult{Cursors: make([]model.Time, 0, len(part.Partitions))}, len(part.Content) == 0
	if !isApplied && isNext {
		result.Traffic, isApplied = m.applyContent(&part)
	}
	for _, partition := range part.Partitions {
		if isApplied && part.Range.Contains(m.cursors[partition]) {
			m.cursors[partition] = part.Range.To
		}
		result.Cursors = append(result.Cursors, m.cursors[partition])
	}
	m.updateReported(part.CountsLimit)
	return result
}

func (m *reportMachine) updateReported(countsLimit int) {
	previous, reported := m.State.Progress.Reported, slices.Min(m.cursors)
	m.State.Progress.Reported, m.areCursorsDirty = reported, true
	if reported >= m.settings.GetBucket(previous).To || m.counts.isFull(countsLimit) {
		m.foldJournal(countsLimit)
		m.deleteRows(stagingTable, model.TimeRange{To: reported})
	}
	m.compactTraffic(previous)
}

// applyContent stages part or, if it is the last one, applies the report. numbers is the
// reply to its traffic.
func (m *reportMachine) applyContent(part *reportPart) (numbers *model.TrafficNumbers, isApplied bool) {
	getStagingKey := func(index int) key {
		return newKey(stagingTable).addTime(part.Range.From).addInteger(part.Digest).addInteger(uint64(index))
	}
	if part.Index < part.LastIndex {
		m.batch.Set(getStagingKey(part.Index), part.Content)
		return nil, false
	}
	var data []byte
	for index := range part.LastIndex {
		staged := m.getRow(getStagingKey(index))
		if staged == nil {
			return nil, false
		}
		data = append(data, staged...)
	}
	if data != nil {
		part.Content = append(data, part.Content...)
	}
	var content reportContent
	m.decodeValue(part.Content, &content)
	numbers = m.applyTraffic(part, content.Traffic)
	if numbers != nil && numbers.IsStale {
		return numbers, false
	}
	bucket := m.settings.GetBucket(part.Range.From).From
	totals := m.applyClaims(part.Range.From, content.Claims)
	totals.SpanCount = content.SpanCount
	m.applyMatches(content.Matches)
	m.addLateCounts(bucket, content.Late)
	for _, late := range content.Late {
		totals.LateSpanCount += late.SpanCount
		totals.LateErrorCount += late.ErrorCount
	}
	m.addTotals(bucket, totals)
	return numbers, true
}

// applyClaims counts the packed claims of one report, and enqueues those that are the first of their flow.
func (m *reportMachine) applyClaims(intervalStart model.Time, claims []byte) Totals {
	var winners [IncompleteClaims + 1]key
	checks := Task{ID: TaskID{Queue: IncompleteClaims, Anchor: intervalStart}, Action: CheckExternalParent}
	totals := m.countClaims(intervalStart, claims, func(member Member, isComplete, isWinner bool) {
		if !isWinner {
			checks.Members = append(checks.Members, member)
			return
		}
		queue := GetClaimQueue(isComplete)
		var packed [memberSize]byte
		winners[queue] = bufferpool.Append(winners[queue], key(packed[:0]).addRecord(member.Record).addTrace(member.Trace))
	})
	m.appendJournal(intervalStart, claims)
	for queue, members := range winners {
		m.enqueuePackedTasks(Task{ID: TaskID{Queue: Queue(queue), Anchor: intervalStart}}, members)
		bufferpool.Put(members)
	}
	m.enqueueTasks(checks)
	return totals
}
