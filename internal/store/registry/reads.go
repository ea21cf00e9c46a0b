package registry

import (
	"bytes"
	"slices"

	"flowdedup/internal/platform/model"
)

const (
	// maxPageSize is the size in bytes after which a response takes no further item.
	maxPageSize = 2 << 20
	// Traces are packed by time and listed by fingerprint, so each page of records with their traces decompresses
	// most blocks of the shard's bucket.
	maxTracePageSize = 8 << 20
)

func (s *Snapshot) getSummary(starts model.TimeRange) *ShardSummary {
	summary := &ShardSummary{ShardState: s.State}
	lower, upper := newKey(bucketTable).addTime(starts.From), newKey(bucketTable).addTime(starts.To)
	s.scanRows(lower, upper, func(_, value *decoder) bool {
		var bucket BucketSummary
		s.decodeValue(value.data, &bucket)
		if !(RecordKey{Bucket: bucket.Start}).IsKept(s.settings) {
			summary.Buckets = append(summary.Buckets, bucket)
		}
		return true
	})
	return summary
}

// readPage reads the first page of rows. decodeRow returns an item and its size in bytes, or a size
// of zero to omit the row.
func readPage[Item any](
	s *Snapshot, rows scan, scanRange func(key, key, rowVisitor), decodeRow func(rowKey, value *decoder) (Item, int),
) page[Item] {
	var result page[Item]
	pageSize, sizeLimit := 0, maxPageSize
	if rows.Detail == WithTraces {
		sizeLimit = maxTracePageSize
	}
	scanRange(rows.Lower, rows.Upper, func(rowKey, value *decoder) bool {
		if count := len(result.Items); pageSize >= sizeLimit || rows.PageSize > 0 && count == rows.PageSize ||
			s.isPageOverdue(count) {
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

func (s *Snapshot) listRecords(rows scan) page[*Record] {
	if rows.Top != nil {
		return s.listTopRecords(rows)
	}
	result := readPage(s, rows, s.scanTable, func(rowKey, value *decoder) (*Record, int) {
		record := &Record{Key: rowKey.readRecord(), Header: value.readHeader()}
		if !bytes.HasPrefix(record.Representative.ID[:], rows.TraceIDPrefix) {
			return nil, 0
		}
		return record, s.prefetchLists(record, rows.Detail)
	})
	if len(result.Items) > 0 && rows.Detail != WithoutCounts {
		s.scanCounts(result.Items)
		s.overlayCounts(result.Items...)
		isRare := func(record *Record) bool { return record.Counts.TraceCount < rows.MinTraceCount }
		result.Items = slices.DeleteFunc(result.Items, isRare)
	}
	if rows.Detail != WithoutShape {
		s.readContents(result.Items)
	}
	return result
}

// scanCounts reads the stored counts of records, which are in order of key.
func (s *tableSnapshot) scanCounts(records []*Record) {
	// The counts table has the same order, with additional rows for the claims that are not stored.
	upper := newKey(countsTable).addRecord(records[len(records)-1].Key).getEnd()
	s.scanTable(newKey(countsTable).addRecord(records[0].Key), upper, func(rowKey, value *decoder) bool {
		record := rowKey.readRecord()
		for records[0].Key.Compare(record) < 0 {
			records = records[1:]
		}
		if records[0].Key == record {
			value.readCounts(&records[0].Counts)
		}
		return true
	})
}

func (s *Snapshot) getRecords(selection recordSelection) []*Record {
	if selection.Detail == CountsOnly {
		return s.getCounts(selection.Keys)
	}
	records, size := make([]*Record, len(selection.Keys)), 0
	stored := make([]*Record, 0, len(records))
	for index, header := range s.GetHeaders(selection.Keys) {
		if header != nil {
			records[index] = &Record{Key: selection.Keys[index], Header: *header}
			stored = append(stored, records[index])
			if size += s.prefetchLists(records[index], selection.Detail); size >= maxPageSize {
				selection.Detail = min(selection.Detail, HeaderOnly)
			}
		}
	}
	if selection.Detail != WithoutShape {
		s.readContents(stored)
	}
	if selection.Detail != WithoutCounts {
		s.lookUpCounts(stored)
	}
	return records
}

// getCounts is getRecords for CountsOnly. It also returns the claims that are not stored yet.
func (s *Snapshot) getCounts(keys []RecordKey) []*Record {
	records := make([]*Record, len(keys))
	for index, key := range keys {
		records[index] = &Record{Key: key}
	}
	s.lookUpCounts(records)
	for index, record := range records {
		if record.Counts.TraceCount == 0 {
			records[index] = nil
		}
	}
	return records
}

func (s *Snapshot) lookUpCounts(records []*Record) {
	keys := make([]RecordKey, len(records))
	for index, record := range records {
		keys[index] = record.Key
	}
	s.visitRecordValues(countsTable, keys, func(index int, value *decoder) { value.readCounts(&records[index].Counts) })
	s.overlayCounts(records...)
}

// readContents fills the Shape and the Prefetched.Traces of each record.
func (s *Snapshot) readContents(records []*Record) {
	locations := make([]Location, 0, len(records))
	for _, record := range records {
		locations = append(append(locations, record.shapeLocation), record.Prefetched.traceLocations...)
	}
	contents := s.readDataList(locations)
	for _, record := range records {
		end := 1 + len(record.Prefetched.traceLocations)
		record.Shape, record.Prefetched.Traces, contents = contents[0], contents[1:end], contents[end:]
	}
}

// getRepresentatives returns the representatives of a prefix of records. It stops at a record that is
// not stored, or once the size reaches maxPageSize.
func (s *Snapshot) getRepresentatives(records []RecordKey) (results []representativeData) {
	var locations []Location
	size := 0
	for _, header := range s.GetHeaders(records) {
		if header == nil || size >= maxPageSize {
			break
		}
		results = append(results, representativeData{Start: header.Representative.Start})
		locations, size = append(locations, header.location.getInlinePart()), size+header.location.size
	}
	for index, data := range s.readDataList(locations) {
		results[index].Data = data
	}
	return results
}

// prefetchLists fills record.Prefetched, and returns the size in bytes that the record has after readContents.
func (s *Snapshot) prefetchLists(record *Record, detail Detail) int {
	const fixedSize = 128
	size, lists := fixedSize+record.shapeLocation.size, &record.Prefetched
	if detail <= HeaderOnly {
		return size
	}
	members := s.readMembers(memberRange{Record: record.Key, To: record.MemberCount}, &record.Header)
	lists.Members = members.listKeys()
	if record.UnresolvedCount > 0 {
		lists.UnresolvedLinks = s.listUnresolvedLinks(linkRange{Record: record.Key, MemberCount: record.MemberCount})
	}
	if detail == WithTraces {
		var inlineSize int
		lists.traceLocations, inlineSize = members.listInlineParts()
		size += inlineSize
	}
	return size + lists.getSize()
}
