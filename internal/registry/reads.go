package registry

import (
	"flowdedup/internal/model"
)

// maxPageSize is the size in bytes after which a response takes no further item.
const maxPageSize = 2 << 20

func (s *Snapshot) getSummary(starts model.TimeRange) *ShardSummary {
	summary := &ShardSummary{ShardState: s.State}
	lower, upper := newKey(bucketTable).addTime(starts.From), newKey(bucketTable).addTime(starts.To)
	s.scanRows(lower, upper, func(_, value *decoder) bool {
		var bucket BucketSummary
		s.decodeValue(value.data, &bucket)
		summary.Buckets = append(summary.Buckets, bucket)
		return true
	})
	return summary
}

// readPage reads the first page of rows. decodeRow returns an item and its size in bytes, or a size
// of zero to omit the row.
func readPage[Item any](s *Snapshot, rows scan, decodeRow func(rowKey, value *decoder) (Item, int)) page[Item] {
	var result page[Item]
	pageSize := 0
	s.scanRows(rows.Lower, rows.Upper, func(rowKey, value *decoder) bool {
		if pageSize >= maxPageSize || (rows.PageSize > 0 && len(result.Items) == rows.PageSize) {
			result.Next = append(newKey(table(rows.Lower[0])), rowKey.data...)
			return false
		}
		if item, size := decodeRow(rowKey, value); size > 0 {
			result.Items, pageSize = append(result.Items, item), pageSize+size
		}
		return true
	})
	return result
}

func (s *Snapshot) listFlows(rows scan) page[Flow] {
	return readPage(s, rows, func(_, value *decoder) (flow Flow, size int) {
		if s.decodeValue(value.data, &flow); flow.trimRuns(s.State.ExpiredBefore) {
			size = len(value.data)
		}
		return flow, size
	})
}

func (s *Snapshot) listLateCounts(rows scan) page[BucketLateCount] {
	return readPage(s, rows, func(rowKey, value *decoder) (BucketLateCount, int) {
		late := BucketLateCount{Bucket: rowKey.readTime()}
		s.decodeValue(value.data, &late.LateCount)
		return late, len(value.data)
	})
}

func (s *Snapshot) listRecords(rows scan) page[*Record] {
	result := readPage(s, rows, func(rowKey, value *decoder) (*Record, int) {
		record := &Record{Key: rowKey.readRecord(), Header: value.readHeader()}
		return record, s.readDetail(record, rows.Detail)
	})
	records := result.Items
	if len(records) == 0 {
		return result
	}
	// The counts table has the same order, with additional rows for the claims that are not stored.
	upper := newKey(countsTable).addRecord(records[len(records)-1].Key).getEnd()
	s.scanRows(newKey(countsTable).addRecord(records[0].Key), upper, func(rowKey, value *decoder) bool {
		record := rowKey.readRecord()
		for records[0].Key.Compare(record) < 0 {
			records = records[1:]
		}
		if records[0].Key == record {
			value.readCounts(&records[0].Counts)
		}
		return true
	})
	s.overlayCounts(result.Items...)
	return result
}

func (s *Snapshot) getRecords(selection recordSelection) []*Record {
	records, size := make([]*Record, len(selection.Keys)), 0
	for index, header := range s.GetHeaders(selection.Keys) {
		if recordKey := selection.Keys[index]; header != nil {
			records[index] = &Record{Key: recordKey, Header: *header, Counts: s.getFoldedCounts(recordKey)}
			s.overlayCounts(records[index])
			if size += s.readDetail(records[index], selection.Detail); size >= maxPageSize {
				selection.Detail = HeaderOnly
			}
		}
	}
	return records
}

// readDetail fills record.Shape and record.Prefetched, and returns the record's size in bytes.
func (s *Snapshot) readDetail(record *Record, detail Detail) int {
	const fixedSize = 128
	record.Shape = s.readData(record.shapeLocation)
	size, tracesSize := fixedSize+len(record.Shape), 0
	if detail == HeaderOnly {
		return size
	}
	lists := &record.Prefetched
	members := s.readMembers(memberRange{Record: record.Key, To: record.MemberCount}, &record.Header)
	lists.Members = members.listKeys()
	if record.UnresolvedCount > 0 {
		lists.UnresolvedLinks = s.listUnresolvedLinks(linkRange{Record: record.Key, MemberCount: record.MemberCount})
	}
	if detail == WithTraces {
		lists.Traces, tracesSize = s.listTraceData(members)
	}
	return size + tracesSize + len(lists.Members)*traceKeySize + len(lists.UnresolvedLinks)*idSize
}
