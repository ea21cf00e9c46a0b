package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// appendAdditions takes a result of appendMembers.
func (m *machine) appendAdditions(members []byte, now model.Time) {
	for chunk := range slices.Chunk(members, maxRowMembers*memberSize) {
		m.batch.SetParts(newKey(additionTable).addInteger(m.State.NextSequence), key{}.addTime(now), chunk)
		m.State.MemberCount += len(chunk) / memberSize
		m.State.NextSequence += uint64(len(chunk) / memberSize)
	}
}

func (s *Snapshot) listAdditions(from uint64) (additions []Addition) {
	s.scanChunks(newKey(additionTable), from, func(sequence uint64, chunk *decoder) bool {
		storedAt := chunk.readTime()
		for _, member := range chunk.readMembers() {
			if sequence >= from && member.Record.Bucket >= s.State.ExpiredBefore {
				additions = append(additions, Addition{Sequence: sequence, Member: member, StoredAt: storedAt})
			}
			sequence++
		}
		return len(additions) < maxRowMembers
	})
	records := make([]RecordKey, len(additions))
	for index, addition := range additions {
		records[index] = addition.Member.Record
	}
	for index, header := range s.GetHeaders(records) {
		if added := &additions[index]; header != nil && header.Representative == added.Member.Trace {
			added.IsRepresentative, added.IsKept = s.getRoles(added.Member.Record)
		}
	}
	return additions
}

func (m *machine) advanceExportCursor(sequence uint64) commandResult {
	m.State.ExportCursor = max(m.State.ExportCursor, min(sequence, m.State.NextSequence))
	return commandResult{}
}
