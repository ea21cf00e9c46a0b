package registry

import (
	"context"

	"flowdedup/internal/model"
)

// maxSweptMembers limits the members whose rows one expireCommand deletes individually.
const maxSweptMembers = 4096

// ExpireBuckets removes the sealed buckets that end at or before the time before. The first command
// hides them from all reads, and the following ones delete their remaining rows.
func (s *Shard) ExpireBuckets(ctx context.Context, before model.Time) error {
	for {
		if result, err := s.proposeBody(ctx, expireCommand, before); err != nil || !result.HasMore {
			return err
		}
	}
}

func (m *machine) expireBuckets(before model.Time) commandResult {
	previous := m.State.ExpiredBefore
	if before = m.settings.GetBucket(min(before, m.State.Progress.Cursor)).From; before > previous {
		m.State.ExpiredBefore = before
		for _, t := range []table{bucketTable, countsTable, grantTable, headerTable, lateTable, unresolvedTable} {
			m.batch.DeleteRange(newKey(t).addTime(previous), newKey(t).addTime(before))
		}
		// The groups of retained buckets may share the traces of the preceding lookback.
		m.batch.DeleteRange(newKey(traceTable), newKey(traceTable).addTime(before.Add(-m.settings.Lookback)))
	}
	hasMoreMembers, hasMoreAdditions := m.sweepMembers(), m.sweepAdditions()
	return commandResult{HasMore: hasMoreMembers || hasMoreAdditions}
}

// sweepMembers deletes the rows of expired groups in the tables that are not ordered by time.
func (m *machine) sweepMembers() (hasMore bool) {
	var members []Member
	hasMore = m.sweepTable(memberTable, func(rowKey, segment *decoder) int {
		record, memberCount := rowKey.readRecord(), len(segment.data)/traceKeySize
		if record.Bucket >= m.State.ExpiredBefore {
			return 0
		}
		for segment.hasMore() {
			members = append(members, Member{Record: record, Trace: segment.readTrace()})
		}
		return memberCount
	})
	for index, member := range members {
		m.batch.Delete(getIndexKey(member.Record, member.Trace.ID))
		if index == 0 || member.Record != members[index-1].Record {
			m.trimFlow(member.Record.Fingerprint)
		}
	}
	m.State.MemberCount -= len(members)
	return hasMore
}

func (m *machine) sweepAdditions() (hasMore bool) {
	return m.sweepTable(additionTable, func(_, segment *decoder) int {
		segment.readTime()
		members := segment.readMembers()
		for _, member := range members {
			if member.Record.Bucket >= m.State.ExpiredBefore {
				return 0
			}
		}
		return len(members)
	})
}

// sweepTable deletes the first rows of t. countExpired returns the number of members in a row, or
// zero to keep it and all later rows. hasMore is true if the sweep stopped at maxSweptMembers.
func (m *machine) sweepTable(t table, countExpired func(rowKey, value *decoder) int) (hasMore bool) {
	var last key
	total := 0
	m.scanPrefix(newKey(t), func(rowKey, value *decoder) bool {
		fullKey := append(newKey(t), rowKey.data...)
		memberCount := countExpired(rowKey, value)
		if memberCount > 0 {
			last, total = fullKey, total+memberCount
		}
		return memberCount > 0 && total < maxSweptMembers
	})
	if last != nil {
		m.batch.DeleteRange(newKey(t), last.getEnd())
	}
	return total >= maxSweptMembers
}
