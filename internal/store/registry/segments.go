package registry

import (
	"bytes"
	"math"
	"slices"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/segment"
)

// allBuckets is the tableID.Bucket of the flows and of the trace index.
const allBuckets model.Time = math.MaxInt64

// tableID identifies a list of segments. Headers and counts have one for each bucket.
type tableID struct {
	_      struct{} `cbor:",toarray"`
	Bucket model.Time
	Table  table
}

func (id tableID) getKey() key {
	return append(newKey(manifestTable).addTime(id.Bucket), byte(id.Table))
}

// getRowPrefix returns what precedes the key of an entry in the key of the equivalent row.
func (id tableID) getRowPrefix() key {
	if id.Bucket == allBuckets {
		return newKey(id.Table)
	}
	return newKey(id.Table).addTime(id.Bucket)
}

func (id tableID) getPrefixSize() int {
	if id.Table == indexTable {
		return traceHashSize
	}
	return idSize
}

// newBuilder returns the builder of a segment that expires with the bucket newestBucket. number distinguishes it from
// all other segments: it is random on a leader, and a task number in the state machine.
func (id tableID) newBuilder(newestBucket model.Time, number uint64, emitRow func(key, value []byte)) *segment.Builder {
	return segment.NewBuilder(newKey(segmentTable).addTime(newestBucket).addInteger(number), id.getPrefixSize(), emitRow)
}

func getNewestBucket(s segment.Segment) model.Time { return (&decoder{data: s.ID[1:]}).readTime() }

// segmentChange appends a segment, whose rows are written, to a table, or puts it in place of adjacent ones.
type segmentChange struct {
	_        struct{} `cbor:",toarray"`
	Table    tableID
	Replaced []segment.Segment
	Added    segment.Segment
}

// findReplaced returns the index of c.Replaced in segments, or -1.
func (c *segmentChange) findReplaced(segments []segment.Segment) int {
	isSame := func(a, b segment.Segment) bool { return bytes.Equal(a.ID, b.ID) }
	for index := len(segments) - len(c.Replaced); index >= 0; index-- {
		if slices.EqualFunc(segments[index:index+len(c.Replaced)], c.Replaced, isSame) {
			return index
		}
	}
	return -1
}

// changeSegments applies change, unless a segment that it replaces has expired or been merged.
func (m *rowMachine) changeSegments(change segmentChange) {
	segments, added, deleted := m.listSegments(change.Table), []segment.Segment{change.Added}, change.Replaced
	if change.Added.EntryCount == 0 {
		added = nil
	}
	if index := change.findReplaced(segments); index < 0 {
		deleted = added
	} else {
		m.putManifest(change.Table, slices.Replace(segments, index, index+len(deleted), added...))
	}
	for _, s := range deleted {
		m.batch.DeleteEach(s.ID, key(s.ID).getEnd())
	}
}

func (m *rowMachine) putManifest(id tableID, segments []segment.Segment) {
	m.tableCache.manifests[id] = segments
	m.batch.Set(id.getKey(), codec.Encode(segments))
	m.State.SegmentVersion++
}

// expireSegments deletes the segments, and the rows of unfinished merges, whose buckets have all expired.
func (m *rowMachine) expireSegments() {
	m.batch.DeleteRange(newKey(segmentTable), newKey(segmentTable).addTime(m.State.ExpiredBefore))
	isExpired := func(s segment.Segment) bool { return getNewestBucket(s) < m.State.ExpiredBefore }
	for _, t := range []table{flowTable, indexTable} {
		id := tableID{Bucket: allBuckets, Table: t}
		if segments := m.listSegments(id); slices.ContainsFunc(segments, isExpired) {
			m.putManifest(id, slices.DeleteFunc(segments, isExpired))
		}
	}
}

func (s *tableSnapshot) listSegments(id tableID) []segment.Segment {
	segments, isCached := s.tableCache.manifests[id]
	if !isCached {
		if s.getValue(id.getKey(), &segments); s.tableCache.manifests == nil {
			s.tableCache.manifests = map[tableID][]segment.Segment{}
		}
		s.tableCache.manifests[id] = segments
	}
	return segments
}

// useSegments calls use with segments of id. The table is valid during the call.
func (s *tableSnapshot) useSegments(id tableID, segments []segment.Segment, use func(segment.Table) error) {
	t := segment.Table{PrefixSize: id.getPrefixSize(), Segments: segments}
	if len(segments) == 0 || s.err != nil {
		t.Segments = nil
		s.recordError(use(t))
		return
	}
	s.recordError(s.reader.UseSeeker(newKey(segmentTable), newKey(segmentTable).getEnd(),
		func(seek func([]byte) ([]byte, []byte, error)) error {
			t.Store = seek
			return use(t)
		}))
}

// lookupEntries is segment.Table.Lookup on the segments of id.
func (s *tableSnapshot) lookupEntries(id tableID, count int, getPrefix func(int) []byte, visit segment.EntryVisitor) {
	if segments := s.listSegments(id); len(segments) > 0 && count > 0 {
		s.countRows(count)
		s.useSegments(id, segments, func(t segment.Table) error { return t.Lookup(count, getPrefix, visit) })
	}
}

// visitRecordValues calls visit with the current value, in the headers or the counts, of each of records that has one.
func (s *tableSnapshot) visitRecordValues(t table, records []RecordKey, visit func(index int, value *decoder)) {
	isFound := make([]bool, len(records))
	var value decoder
	visitValue := func(index int, _, data []byte) bool {
		if value.data = data; !isFound[index] {
			isFound[index] = true
			visit(index, &value)
		}
		return true
	}
	readRows := func() {
		s.visitPrefixes(len(records), func(index int) key { return newKey(t).addRecord(records[index]) }, visitValue)
	}
	// See combineValues for the order.
	if t == headerTable {
		readRows()
	}
	missing := make([]int, 0, len(records))
	for index := range records {
		if !isFound[index] && !records[index].IsProvisional() {
			missing = append(missing, index)
		}
	}
	s.lookupRecordEntries(t, records, missing, visitValue)
	if t == countsTable {
		readRows()
	}
	s.recordError(value.err)
}

// lookupRecordEntries looks up the records at indexes in the segments of t. All buckets share one iterator, which costs
// more to open than a lookup.
func (s *tableSnapshot) lookupRecordEntries(t table, records []RecordKey, indexes []int, visit segment.EntryVisitor) {
	var ids []tableID
	var groups [][]int
	for bucket, group := range groupByBucket(indexes, func(index int) model.Time { return records[index].Bucket }) {
		ids, groups = append(ids, tableID{Bucket: bucket, Table: t}), append(groups, group)
	}
	manifests := make([][]segment.Segment, len(ids))
	if len(ids) == 1 {
		manifests[0] = s.listSegments(ids[0])
	} else {
		s.visitRows(len(ids), func(index int) key { return ids[index].getKey() },
			func(index int, value []byte) { s.decodeValue(value, &manifests[index]) })
	}
	s.countRows(len(indexes))
	s.useSegments(tableID{Table: t}, slices.Concat(manifests...), func(segments segment.Table) (err error) {
		for index := 0; index < len(groups) && err == nil; index++ {
			group := groups[index]
			if segments.Segments = manifests[index]; segments.Store != nil {
				err = segments.Lookup(len(group), func(position int) []byte { return records[group[position]].Fingerprint[:] },
					func(position int, entryKey, value []byte) bool { return visit(group[position], entryKey, value) })
			}
		}
		return err
	})
}

// combineValues returns the value of a key of t that has row, unless that is nil, and values in segments, the newest
// first. A header has a row once it has changed. All other rows are of version 3, and so older than the segments.
func (s *tableSnapshot) combineValues(t table, entryKey, row []byte, values [][]byte) (value []byte, isRetained bool) {
	switch {
	case t == flowTable:
		return s.combineFlows(row, values)
	case t == indexTable:
		return nil, readIndexKey(entryKey).record.GetBucketStart() >= s.State.ExpiredBefore
	case len(values) == 0 || t == headerTable && row != nil:
		return row, true
	}
	return values[0], true
}

// scanTable is scanRows over the rows and the segments of the flows, or of one bucket's headers or counts.
func (s *tableSnapshot) scanTable(lower, upper key, visit rowVisitor) {
	id := tableID{Bucket: allBuckets, Table: table(lower[0])}
	if id.Table != flowTable {
		id.Bucket = (&decoder{data: lower[1:]}).readTime()
	}
	prefix, visitRow, shouldContinue := id.getRowPrefix(), s.adaptVisitor(visit), true
	visitKey := func(entryKey, row []byte, values [][]byte) {
		rowKey := append(prefix, entryKey...) //nolint:gocritic // prefix has room for every key.
		if shouldContinue = bytes.Compare(rowKey, upper) < 0; !shouldContinue {
			return
		}
		if value, isRetained := s.combineValues(id.Table, entryKey, row, values); isRetained {
			var err error
			shouldContinue, err = visitRow(rowKey, value)
			s.recordError(err)
		}
	}
	s.useSegments(id, s.listSegments(id), func(t segment.Table) error {
		entries := t.NewIterator(lower[min(len(prefix), len(lower)):])
		hasEntry := entries.Advance()
		// visitEntries visits the entries below end, which is nil after the last row.
		visitEntries := func(end []byte) {
			for hasEntry && shouldContinue && (end == nil || bytes.Compare(entries.Key, end) < 0) {
				visitKey(entries.Key, nil, entries.Values)
				hasEntry = entries.Advance()
			}
		}
		s.scanRows(lower, upper, func(rowKey, row *decoder) bool {
			entryKey := rowKey.data[len(prefix)-1:]
			switch visitEntries(entryKey); {
			case !shouldContinue:
			case hasEntry && bytes.Equal(entries.Key, entryKey):
				visitKey(entryKey, row.data, entries.Values)
				hasEntry = entries.Advance()
			default:
				visitKey(entryKey, row.data, nil)
			}
			return shouldContinue
		})
		visitEntries(nil)
		return entries.Err
	})
}
