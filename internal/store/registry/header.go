package registry

import "flowdedup/internal/platform/model"

// externalParentFlag is added to a header's queue number. Only runs of format version 4 lead to it.
const externalParentFlag = 0x40

// The positions of a header's Mark and Novelty in that number.
const (
	markShift    = 7
	noveltyShift = 9
)

func (h *Header) hasFirstWhole() bool { return h.Mark == Whole || h.Novelty != NoNovelty }

func appendHeader(data key, header *Header) []byte {
	data = appendLocation(appendLocation(data.addTrace(header.Representative), header.location), header.shapeLocation)
	data = appendFlaggedTime(data, 0, header.StoredAt, header.IsComplete)
	data = appendFlaggedTime(data, 0, header.FirstSeen, header.IsTruncated)
	data = appendVarints(data, uint64(header.SpanCount), uint64(header.MemberCount), uint64(header.UnresolvedCount))
	queueAndFlags := uint64(header.task.Queue) | uint64(header.Mark)<<markShift | uint64(header.Novelty)<<noveltyShift
	if header.HasExternalParent {
		queueAndFlags |= externalParentFlag
	}
	data = appendVarints(data, queueAndFlags, uint64(header.task.Anchor), header.task.Number)
	if header.hasFirstWhole() {
		data = appendVarints(data, uint64(header.FirstWhole-header.FirstSeen))
	}
	if header.Novelty == SubsetFlow {
		data = data.addID(header.SubsetOf)
	}
	return data
}

// readHeader reads the result of appendHeader, which has no Shape.
func (d *decoder) readHeader() (header Header) {
	header.Representative = d.readTrace()
	header.location, header.shapeLocation = d.readTraceLocation(header.Representative.Start), d.readLocation()
	header.StoredAt, header.IsComplete = d.readFlaggedTime(0)
	header.FirstSeen, header.IsTruncated = d.readFlaggedTime(0)
	header.SpanCount, header.MemberCount = int(d.readVarint()), int(d.readVarint())
	header.UnresolvedCount = int(d.readVarint())
	queueAndFlags := d.readVarint()
	header.HasExternalParent = queueAndFlags&externalParentFlag != 0
	queue := Queue(queueAndFlags % externalParentFlag)
	header.task = TaskID{Queue: queue, Anchor: model.Time(d.readVarint()), Number: d.readVarint()}
	header.Mark, header.Novelty = Mark(queueAndFlags%(1<<noveltyShift)>>markShift), Novelty(queueAndFlags>>noveltyShift)
	if header.hasFirstWhole() {
		header.FirstWhole = header.FirstSeen + model.Time(d.readVarint())
	}
	if header.Novelty == SubsetFlow {
		header.SubsetOf = d.readID()
	}
	return header
}

// GetHeaders returns the header, without Shape, of each of records, or nil where none is stored.
func (s *tableSnapshot) GetHeaders(records []RecordKey) []*Header {
	headers := make([]*Header, len(records))
	s.visitRecordValues(headerTable, records, func(index int, value *decoder) { headers[index] = new(value.readHeader()) })
	return headers
}

// GetHeader is GetHeaders for one record.
func (s *tableSnapshot) GetHeader(record RecordKey) *Header {
	return s.GetHeaders([]RecordKey{record})[0]
}
