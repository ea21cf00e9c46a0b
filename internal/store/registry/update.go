package registry

import (
	"cmp"
	"fmt"

	"flowdedup/internal/platform/model"
)

// LinkUpdate is an atomic change by the link worker. Its fields apply in order.
type LinkUpdate struct {
	// Version must equal ShardState.LinkVersion, which proves that the groups are as the worker read them.
	Version uint64
	// Activated lists the first tasks of a queue of representatives. See TaskID.GetActivatedID.
	Activated []TaskID `cbor:",omitempty"`
	// Traces has the distinct traces of Growths, which has each record at most once.
	Traces  StoredTraces `cbor:",omitempty"`
	Growths []Growth     `cbor:"GroupGrowths,omitempty"`
	// PackNumber is set by Writer.Commit. No group has the traces in that pack yet.
	PackNumber      uint64           `cbor:",omitempty"`
	Version3Growths []version3Growth `cbor:"Growths,omitempty"`
	// Tasks are enqueued under new numbers.
	Tasks   []Task  `cbor:",omitempty"`
	Watches Watches `cbor:"PackedWatches,omitzero"`
	// Version5Watches is set by Writer.Commit. Its encoding has no Watch.From.
	Version5Watches []Watch           `cbor:"Watches,omitempty"`
	Provisional     ProvisionalUpdate `cbor:",omitempty"`
	// FinishedArchiveWork has the keys of the rows of ArchiveWork to delete. It needs model.FormatVersion6.
	FinishedArchiveWork [][]byte `cbor:",omitempty"`
	// Cursor raises ShardState.LinkCursor.
	Cursor model.Time `cbor:",omitempty"`
}

// Outcome is the part of a Writer's work that commits last, atomically.
type Outcome struct {
	Links *LinkUpdate `cbor:",omitempty"`
	// LossyBuckets lists the buckets in which to set MayHaveLostSpans.
	LossyBuckets []model.Time `cbor:",omitempty"`
	// Claims are enqueued under new numbers. They replace claims whose traces are large or have lost spans.
	Claims []Task `cbor:",omitempty"`
	// ExternalParents lists the records in which to set HasExternalParent, now or when they are stored.
	ExternalParents []RecordKey `cbor:",omitempty"`
	// PartialRecords lists the records that get HasExternalParent and the mark Partial, unless they are announced.
	// WholeRecords lists those that a task with CheckFragment has found whole.
	PartialRecords []RecordKey `cbor:",omitempty"`
	WholeRecords   []RecordKey `cbor:",omitempty"`
	// Finished lists the tasks to delete.
	Finished []TaskID `cbor:",omitempty"`
}

// update follows the rows of an updateCommand.
type update struct {
	// Required lists the tasks that must exist.
	Required []TaskID `cbor:",omitempty"`
	Time     model.Time
	// Representatives packs the members whose records the rows create, as appendMembers does.
	Representatives []byte `cbor:",omitempty"`
	// FirstRecords is nil unless one of those records has a Novelty.
	FirstRecords *firstRecords `cbor:",omitempty"`
	// Created holds the totals of those records.
	Created  []BucketSummary `cbor:",omitempty"`
	Segments []segmentChange `cbor:",omitempty"`
	Merge    *mergePart      `cbor:",omitempty"`
	// FinishedPacks is set in the last command of a Writer that has registered its packs.
	FinishedPacks *unfinishedPacks `cbor:",omitempty"`
	// In version 3, ExtendedFlows lists the records whose flows have over 16 runs, and are not in the rows.
	ExtendedFlows []RecordKey `cbor:",omitempty"`
	// LossyRange is added to ShardState.LossyRanges. It needs model.FormatVersion6.
	LossyRange *model.TimeRange `cbor:",omitempty"`
	// LossTime raises ShardState.LossTime. It needs model.FormatVersion6.
	LossTime model.Time `cbor:",omitempty"`
	Outcome
}

// applyRows applies the body of an updateCommand: rows, an encoded update and the size of that update.
func (m *machine) applyRows(version int, body []byte) commandResult {
	end := max(len(body)-integerSize, 0)
	start := end - int(min((&decoder{data: body[end:]}).readInteger(), uint64(end)))
	return applyBody(m, body[start:end], func(u update) commandResult { return m.applyUpdate(version, body[:start], u) })
}

func (m *machine) applyUpdate(version int, rows []byte, body update) commandResult {
	if version < m.State.FormatVersion {
		return commandResult{Rejection: fmt.Sprintf("update has version %d, expected %d", version, m.State.FormatVersion)}
	}
	if version == formatVersion && m.State.FormatVersion < formatVersion {
		m.State.FormatVersion, m.State.Version3SequenceEnd = formatVersion, m.State.NextSequence
	}
	for _, id := range body.Required {
		if !m.hasRow(id.getKey()) {
			return commandResult{Rejection: fmt.Sprintf("task %d is already finished", id.Number)}
		}
	}
	if body.Links != nil && body.Links.Version != m.State.LinkVersion {
		rejection := fmt.Sprintf("link version is %d, expected %d", body.Links.Version, m.State.LinkVersion)
		return commandResult{Rejection: rejection}
	}
	if rejection := cmp.Or(m.checkKeptBuckets(&body), m.checkLinkedPacks(body.Links)); rejection != "" {
		return commandResult{Rejection: rejection}
	}
	if body.Merge != nil && !m.acceptMergePart(body.Merge, len(body.Segments) > 0) {
		return commandResult{Rejection: "another merge has started"}
	}
	if body.FinishedPacks != nil && !m.finishPacks(body.FinishedPacks) {
		return commandResult{Rejection: fmt.Sprintf("another writer of queue %d has started", body.FinishedPacks.Queue)}
	}
	m.enqueueFirstRecords(m.completeFirstRecords(&body))
	m.putRows(rows)
	m.extendVersion3Flows(body.ExtendedFlows)
	for _, change := range body.Segments {
		m.changeSegments(change)
	}
	if len(body.Representatives) > 0 {
		m.putTask(Task{ID: body.Required[0].getNextID()}, body.Representatives)
		m.appendAdditions(body.Representatives, body.Time)
	}
	m.setExternalParents(append(m.takePendingParents(&body), body.ExternalParents...))
	m.setPartialMarks(body.PartialRecords)
	m.setWholeMarks(body.WholeRecords)
	for _, bucket := range body.Created {
		m.addTotals(bucket.Start, bucket.Totals)
	}
	if body.Links != nil {
		m.applyLinks(version, body.Links, body.Finished, body.Time)
	}
	for _, bucket := range body.LossyBuckets {
		if (RecordKey{Bucket: bucket}).IsKept(m.settings) {
			bucket -= keptOffset
		}
		m.editBucket(bucket).MayHaveLostSpans = true
	}
	if body.LossyRange != nil {
		m.addLossyRange(*body.LossyRange)
	}
	m.State.LossTime = max(m.State.LossTime, body.LossTime)
	m.enqueueClaims(body.Claims)
	m.deleteTasks(body.Finished)
	if body.Links != nil {
		m.deleteProvisionalGroups()
	}
	return commandResult{}
}

func (m *machine) enqueueClaims(claims []Task) {
	for _, task := range claims {
		m.enqueueTasks(task)
	}
	m.addLargeBuckets(claims)
}

func (m *machine) applyLinks(version int, links *LinkUpdate, finished []TaskID, now model.Time) {
	m.State.LinkVersion++
	m.activateTasks(links.Activated, finished)
	if version == formatVersion {
		m.growGroups(links, now, m.newListWriter(links, now))
	} else {
		m.growGroups(links, now, m.newVersion3MemberWriter(links, now))
	}
	for _, task := range links.Tasks {
		if m.enqueueTasks(task); task.Action == AddLargeMember {
			m.addLargeMemberBuckets(task)
		}
	}
	m.deleteArchiveWork(links.FinishedArchiveWork)
	m.putWatches(links.Watches)
	m.putWatches(links.Version5Watches)
	m.applyProvisionalUpdate(links.Provisional)
	if links.Cursor > m.State.LinkCursor {
		m.deleteRows(watchTable, model.TimeRange{From: m.State.LinkCursor, To: links.Cursor})
		m.State.LinkCursor = links.Cursor
	}
}

func (m *rowMachine) putRows(data []byte) {
	rows := decoder{data: data}
	for rows.hasMore() {
		keySize, valueSize := int(rows.readVarint()), int(rows.readVarint())
		m.batch.Set(rows.readBytes(keySize), rows.readBytes(valueSize))
	}
	m.recordError(rows.err)
}

// addRecord adds a new record to Representatives and Created. Records must be in bucket order.
func (u *update) addRecord(record *Record) {
	u.Representatives = key(u.Representatives).addRecord(record.Key).addTrace(record.Representative)
	if len(u.Created) == 0 || u.Created[len(u.Created)-1].Start != record.Key.Bucket {
		u.Created = append(u.Created, BucketSummary{Start: record.Key.Bucket})
	}
	totals := &u.Created[len(u.Created)-1].Totals
	totals.UnresolvedCount += int64(record.UnresolvedCount)
	if record.IsComplete {
		totals.CompleteCount++
	} else {
		totals.IncompleteCount++
	}
}
