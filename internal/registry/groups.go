package registry

import (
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
	for _, representative := range representatives {
		record, trace := representative.Member.Record, representative.Member.Trace
		headerKey := newKey(headerTable).addRecord(record)
		// A claim before anchor is finished. Its record may have expired since.
		if representative.IsComplete != isComplete || trace.Start < anchor || m.getRow(headerKey) != nil {
			continue
		}
		header := Header{
			IsComplete: isComplete, Representative: trace, StoredAt: now, FirstSeen: m.extendFlow(record, isComplete),
			Sequence:  task.ID.Number + uint64(len(task.Members)),
			SpanCount: representative.SpanCount, Shape: representative.Shape,
		}
		m.addMembers(record, &header, []model.TraceKey{trace}, now)
		m.batch.Set(headerKey, codec.Encode(&header))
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
			m.addMembers(growth.Record, header, growth.Traces, now)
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

// addMembers appends traces to the group of record, and updates its unresolved links and header.
func (m *machine) addMembers(record RecordKey, header *Header, traces []model.TraceKey, now model.Time) {
	firstIndex := header.MemberCount
	getGroupRow := m.getRow
	if firstIndex == 0 {
		getGroupRow = func(key) []byte { return nil }
	}
	header.MemberCount += len(traces)
	m.State.MemberCount += len(traces)
	version := key{}.addInteger(uint64(header.MemberCount))
	isHandled := make(map[model.TraceID]bool, len(traces))
	var segment key
	for offset, trace := range traces {
		segment, isHandled[trace.ID] = segment.addTrace(trace), true
		indexKey := getIndexKey(record, trace.ID)
		windows := getGroupRow(indexKey)
		m.batch.Set(indexKey, appendVarints(appendFlaggedTime(windows, 0, trace.Start, firstIndex+offset == 0), uint64(now)))
		if header.UnresolvedCount > 0 && windows == nil {
			linkKey := getUnresolvedKey(record, trace.ID)
			if versions := m.getRow(linkKey); versions != nil {
				m.batch.Set(linkKey, append(versions, version...))
				header.UnresolvedCount--
			}
		}
	}
	m.batch.Set(newKey(memberTable).addRecord(record).addInteger(uint64(firstIndex)), segment)
	for _, trace := range traces {
		for _, target := range m.ListLinkTargets(trace) {
			if isHandled[target] {
				continue
			}
			isHandled[target] = true
			linkKey := getUnresolvedKey(record, target)
			if getGroupRow(getIndexKey(record, target)) == nil && getGroupRow(linkKey) == nil {
				m.batch.Set(linkKey, version)
				header.UnresolvedCount++
			}
		}
	}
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
