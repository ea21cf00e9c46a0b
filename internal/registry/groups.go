package registry

import (
	"slices"

	"flowdedup/internal/codec"
	"flowdedup/internal/model"
)

// maxPageItems limits a page of members or unresolved links.
const maxPageItems = 16 << 10

// GetHeader returns the header of record, or nil if it is not stored.
func (s *Snapshot) GetHeader(record RecordKey) (header *Header) {
	s.getValue(newKey(headerTable).addRecord(record), &header)
	return header
}

func getIndexKey(record RecordKey, id model.TraceID) key {
	return newKey(indexTable).addID(id).addRecord(record)
}

func getUnresolvedKey(record RecordKey, target model.TraceID) key {
	return newKey(unresolvedTable).addRecord(record).addID(target)
}

// createRecords stores those of representatives whose IsComplete equals isComplete, and enqueues
// them for the link worker.
func (m *machine) createRecords(representatives []Representative, isComplete bool, now model.Time) {
	anchor := m.State.QueueHeads[GetClaimQueue(isComplete)]
	task := Task{ID: TaskID{Queue: getRepresentativeQueue(isComplete), Anchor: anchor, Number: m.State.NextSequence}}
	representatives = slices.DeleteFunc(slices.Clone(representatives), func(r Representative) bool {
		// A claim before anchor is finished. Its record may have expired since.
		return r.IsComplete != isComplete || r.Member.Trace.Start < anchor
	})
	getHeaderKey := func(index int) key { return newKey(headerTable).addRecord(representatives[index].Member.Record) }
	isStored, flows := m.findRows(len(representatives), getHeaderKey), m.loadFlows(representatives)
	isCreated := make(map[RecordKey]bool, len(representatives))
	for index, representative := range representatives {
		record, trace := representative.Member.Record, representative.Member.Trace
		if isStored[index] || isCreated[record] {
			continue
		}
		isCreated[record] = true
		m.extendFlow(flows[record.Fingerprint], m.settings.GetBucket(record.Bucket))
		header := Header{
			IsComplete: isComplete, Representative: trace, StoredAt: now, FirstSeen: flows[record.Fingerprint].FirstSeen,
			Sequence:  task.ID.Number + uint64(len(task.Members)),
			SpanCount: representative.SpanCount, Shape: representative.Shape,
		}
		growth := Growth{Record: record, Traces: []model.TraceKey{trace}}
		if representative.HasLinks {
			growth.LinkSources = growth.Traces
		}
		m.addMembers(&header, growth, now)
		m.batch.Set(getHeaderKey(index), codec.Encode(&header))
		totals := Totals{IncompleteCount: 1, UnresolvedCount: int64(header.UnresolvedCount)}
		if isComplete {
			totals.CompleteCount, totals.IncompleteCount = 1, 0
		}
		m.addTotals(record.Bucket, totals)
		task.Members = append(task.Members, representative.Member)
	}
	if len(task.Members) > 0 {
		m.putTask(task)
		m.appendAdditions(task.Members, now)
	}
}

func (m *machine) growGroups(growths []Growth, now model.Time) {
	var additions []Member
	for _, growth := range growths {
		header := m.GetHeader(growth.Record)
		if header == nil {
			continue // The record has expired.
		}
		totals := Totals{LinkedCount: uint64(len(growth.Traces)), UnresolvedCount: -int64(header.UnresolvedCount)}
		if growth.IsTruncated && !header.IsTruncated {
			header.IsTruncated, totals.TruncatedCount = true, 1
		}
		if len(growth.Traces) > 0 {
			m.addMembers(header, growth, now)
		}
		m.batch.Set(newKey(headerTable).addRecord(growth.Record), codec.Encode(header))
		totals.UnresolvedCount += int64(header.UnresolvedCount)
		m.addTotals(growth.Record.Bucket, totals)
		m.editBucket(growth.Record.Bucket).BudgetedCount += growth.BudgetedCount
		for _, trace := range growth.Traces {
			additions = append(additions, Member{Record: growth.Record, Trace: trace})
		}
	}
	m.appendAdditions(additions, now)
}

// IsMember reports whether member.Trace is in the group of member.Record.
func (s *Snapshot) IsMember(member Member) bool {
	windows := decoder{data: s.getRow(getIndexKey(member.Record, member.Trace.ID))}
	for ; windows.hasMore(); windows.readVarint() {
		if start, _ := windows.readFlaggedTime(0); start == member.Trace.Start {
			return true
		}
	}
	return false
}

// ListMemberships returns the memberships of the windows of id in this shard's retained groups.
func (s *Snapshot) ListMemberships(id model.TraceID) (memberships []Membership) {
	upper := newKey(indexTable).addID(id).getEnd()
	s.scanRows(newKey(indexTable).addID(id).addTime(s.State.ExpiredBefore), upper, func(rowKey, windows *decoder) bool {
		var membership Membership
		membership.Member.Trace.ID, membership.Member.Record = rowKey.readID(), rowKey.readRecord()
		for windows.hasMore() {
			membership.Member.Trace.Start, membership.IsRepresentative = windows.readFlaggedTime(0)
			membership.StoredAt = model.Time(windows.readVarint())
			memberships = append(memberships, membership)
		}
		return true
	})
	return memberships
}

func (s *Snapshot) findTraces(ids []model.TraceID) (memberships []Membership) {
	for _, id := range ids {
		memberships = append(memberships, s.ListMemberships(id)...)
	}
	return memberships
}

// VisitMemberIDs calls visit with the trace ID of each member of each group, until it returns false.
func (s *Snapshot) VisitMemberIDs(visit func(model.TraceID) bool) {
	s.scanPrefix(newKey(memberTable), func(_, segment *decoder) bool {
		for segment.hasMore() {
			if !visit(segment.readTrace().ID) {
				return false
			}
		}
		return true
	})
}

// ListFirstMembers returns the first page of the members of record.
func (s *Snapshot) ListFirstMembers(record RecordKey, header *Header) []model.TraceKey {
	if header.MemberCount == 1 {
		return []model.TraceKey{header.Representative}
	}
	return s.listMembers(memberRange{Record: record, To: header.MemberCount})
}

func (s *Snapshot) listMembers(selection memberRange) (members []model.TraceKey) {
	from, to := uint64(selection.From), uint64(min(selection.To, selection.From+maxPageItems))
	s.scanSegments(newKey(memberTable).addRecord(selection.Record), from, func(index uint64, segment *decoder) bool {
		for ; segment.hasMore() && index < to; index++ {
			if trace := segment.readTrace(); index >= from {
				members = append(members, trace)
			}
		}
		return index < to
	})
	return members
}

// listUnresolvedLinks reads rows that hold the member count at which a target became unresolved,
// and then the one at which it joined the group, if it has.
func (s *Snapshot) listUnresolvedLinks(selection linkRange) (targets []model.TraceID) {
	version := uint64(selection.MemberCount)
	lower := getUnresolvedKey(selection.Record, selection.After).getEnd()
	s.scanRows(lower, newKey(unresolvedTable).addRecord(selection.Record).getEnd(), func(rowKey, value *decoder) bool {
		if value.readInteger() <= version && (!value.hasMore() || value.readInteger() > version) {
			rowKey.readRecord()
			targets = append(targets, rowKey.readID())
		}
		return len(targets) < maxPageItems
	})
	return targets
}
