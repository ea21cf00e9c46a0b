package registry

import "flowdedup/internal/platform/model"

// maxPageItems limits a page of members or unresolved links.
const maxPageItems = 16 << 10

func (s *traceSnapshot) listMembers(selection memberRange) []model.TraceKey {
	return s.readMembers(selection, s.GetHeader(selection.Record)).listKeys()
}

func (s *traceSnapshot) listMemberTraces(selection memberRange) [][]byte {
	parts, _ := s.readMembers(selection, s.GetHeader(selection.Record)).listInlineParts()
	return s.readDataList(parts)
}

// readMembers returns one page of selection. header is nil if the record has expired.
func (s *traceSnapshot) readMembers(selection memberRange, header *Header) (members StoredTraces) {
	from, count := selection.From, min(selection.To-selection.From, maxPageItems)
	if header != nil && from == 0 {
		members = StoredTraces{{TraceKey: header.Representative, Location: header.location}}
	}
	if len(members) >= count {
		return members
	}
	s.scanChunks(newKey(memberTable).addRecord(selection.Record), uint64(from), func(first uint64, row *decoder) bool {
		for trace := range s.iterateMemberRow(selection.Record.Bucket, row, max(from-int(first), 0)) {
			if members = append(members, trace); len(members) == count {
				return false
			}
		}
		return true
	})
	return members
}
