package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// maxPageItems limits a page of members or unresolved links.
const maxPageItems = 16 << 10

func getUnresolvedKey(record RecordKey, target model.TraceID) key {
	return newKey(unresolvedTable).addRecord(record).addID(target)
}

// SelectLinkingRecords sorts records, and returns a subset that includes each whose representative has a link.
// Such a link is unresolved at first, and its row remains when it is resolved.
func (s *Snapshot) SelectLinkingRecords(records []RecordKey) map[RecordKey]bool {
	slices.SortFunc(records, RecordKey.Compare)
	prefixes, isSelected := make([][]byte, len(records)), map[RecordKey]bool{}
	for index, record := range records {
		prefixes[index] = newKey(unresolvedTable).addRecord(record)
	}
	s.recordError(s.reader.VisitPrefixes(prefixes, func(index int) { isSelected[records[index]] = true }))
	return isSelected
}

func (m *machine) growGroups(growths []Growth, now model.Time) {
	records, traceCount := make([]RecordKey, len(growths)), 0
	for index, growth := range growths {
		records[index], traceCount = growth.Record, traceCount+len(growth.Traces)
	}
	additions, indexRows := make([]Member, 0, traceCount), make([]indexRow, 0, traceCount)
	for index, header := range m.GetHeaders(records) {
		growth := growths[index]
		if header == nil && growth.Record.IsProvisional() {
			header = NewProvisionalHeader(growth.Record)
		} else if header == nil {
			continue // The record has expired.
		}
		totals := Totals{LinkedCount: uint64(len(growth.Traces)), UnresolvedCount: -int64(header.UnresolvedCount)}
		if growth.IsTruncated && !header.IsTruncated {
			header.IsTruncated, totals.TruncatedCount = true, 1
		}
		if len(growth.Traces) > 0 {
			indexRows = m.addMembers(header, growth, now, indexRows)
		}
		m.batch.Set(newKey(headerTable).addRecord(growth.Record), appendHeader(nil, header))
		if growth.Record.IsProvisional() {
			continue
		}
		totals.UnresolvedCount += int64(header.UnresolvedCount)
		m.addTotals(growth.Record.Bucket, totals)
		m.editBucket(growth.Record.Bucket).BudgetedCount += growth.BudgetedCount
		for _, trace := range growth.Traces {
			additions = append(additions, Member{Record: growth.Record, Trace: trace.TraceKey})
		}
	}
	m.putIndexRows(indexRows)
	m.appendAdditions(additions, now)
}

// ListFirstMembers returns the first page of the members of record.
func (s *Snapshot) ListFirstMembers(record RecordKey, header *Header) []model.TraceKey {
	return s.readMembers(memberRange{Record: record, To: header.MemberCount}, header).listKeys()
}

func (s *Snapshot) listMembers(selection memberRange) []model.TraceKey {
	return s.readMembers(selection, s.GetHeader(selection.Record)).listKeys()
}

func (s *Snapshot) listMemberTraces(selection memberRange) [][]byte {
	parts, _ := s.readMembers(selection, s.GetHeader(selection.Record)).listInlineParts()
	return s.readDataList(parts)
}

// readMembers returns one page of selection. header is nil if the record has expired.
func (s *Snapshot) readMembers(selection memberRange, header *Header) (members StoredTraces) {
	from, to := uint64(selection.From), uint64(min(selection.To, selection.From+maxPageItems))
	if header != nil && from == 0 {
		members = StoredTraces{{TraceKey: header.Representative, Location: header.location}}
	}
	if to <= 1 {
		return members
	}
	s.scanSegments(newKey(memberTable).addRecord(selection.Record), from, func(index uint64, segment *decoder) bool {
		for ; segment.hasMore() && index < to; index++ {
			if trace := segment.readStoredTrace(); index >= from {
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
