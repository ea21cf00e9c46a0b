package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

func (m *machine) appendAdditions(members []Member, now model.Time) {
	for chunk := range slices.Chunk(members, maxRowMembers) {
		m.batch.Set(newKey(additionTable).addInteger(m.State.NextSequence), appendMembers(key{}.addTime(now), chunk))
		m.State.MemberCount += len(chunk)
		m.State.NextSequence += uint64(len(chunk))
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
		additions[index].IsRepresentative = header != nil && header.Representative == additions[index].Member.Trace
	}
	return additions
}

func (m *machine) advanceExportCursor(sequence uint64) commandResult {
	m.State.ExportCursor = max(m.State.ExportCursor, min(sequence, m.State.NextSequence))
	return commandResult{}
}
