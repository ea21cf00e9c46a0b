package registry

import "flowdedup/internal/platform/model"

func appendHeader(data key, header *Header) []byte {
	data = appendLocation(appendLocation(data.addTrace(header.Representative), header.location), header.shapeLocation)
	data = appendFlaggedTime(data, 0, header.StoredAt, header.IsComplete)
	data = appendFlaggedTime(data, 0, header.FirstSeen, header.IsTruncated)
	data = appendVarints(data, uint64(header.SpanCount), uint64(header.MemberCount), uint64(header.UnresolvedCount))
	return appendVarints(data, uint64(header.task.Queue), uint64(header.task.Anchor), header.task.Number)
}

// readHeader reads the result of appendHeader, which has no Shape.
func (d *decoder) readHeader() (header Header) {
	header.Representative, header.location, header.shapeLocation = d.readTrace(), d.readLocation(), d.readLocation()
	header.StoredAt, header.IsComplete = d.readFlaggedTime(0)
	header.FirstSeen, header.IsTruncated = d.readFlaggedTime(0)
	header.SpanCount, header.MemberCount = int(d.readVarint()), int(d.readVarint())
	header.UnresolvedCount = int(d.readVarint())
	header.task = TaskID{Queue: Queue(d.readVarint()), Anchor: model.Time(d.readVarint()), Number: d.readVarint()}
	return header
}

// GetHeaders returns the header, without Shape, of each of records, or nil where none is stored.
func (s *Snapshot) GetHeaders(records []RecordKey) []*Header {
	headers := make([]*Header, len(records))
	s.visitRows(len(records), func(index int) key { return newKey(headerTable).addRecord(records[index]) },
		func(index int, value []byte) {
			row := decoder{data: value}
			headers[index] = new(row.readHeader())
			s.recordError(row.err)
		})
	return headers
}

// GetHeader is GetHeaders for one record.
func (s *Snapshot) GetHeader(record RecordKey) *Header { return s.GetHeaders([]RecordKey{record})[0] }
