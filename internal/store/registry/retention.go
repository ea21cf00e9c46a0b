package registry

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
)

// maxSweptMembers limits the members whose rows one expireCommand deletes individually.
const maxSweptMembers = 4096

// ExpireBuckets removes the sealed buckets that end at or before the time before. The first command
// hides them from all reads, and the following ones delete their remaining rows.
func (s *Shard) ExpireBuckets(ctx context.Context, before model.Time) error {
	for {
		// Unlike ProposeWithRows, Propose does not wait for disk space.
		result, err := checkRejection(convertResult(s.group.Propose(ctx, encodeCommand(expireCommand, before))))
		if err != nil || !result.HasMore {
			return err
		}
	}
}

// ListExpiryTimes returns ShardState.ExpiredBefore of the shards that this node leads. It does not block.
func (s *Service) ListExpiryTimes() map[model.Shard]model.Time {
	times := map[model.Shard]model.Time{}
	for _, state := range s.listLeaderStates() {
		if state.ExpiredBefore != 0 {
			times[state.Progress.Shard] = state.ExpiredBefore
		}
	}
	return times
}

func (m *machine) expireBuckets(before model.Time) commandResult {
	previous := m.State.ExpiredBefore
	if before = m.settings.GetBucket(min(before, m.State.GetSealedTo())).From; before > previous {
		m.State.ExpiredBefore = before
		for _, t := range []table{
			bucketTable, countsTable, grantTable, headerTable, lateTable, listTable, manifestTable, memberTable, sharerTable,
			unresolvedTable, lateSumTable,
		} {
			m.batch.DeleteRange(newKey(t).addTime(previous), newKey(t).addTime(before))
		}
		m.deleteRows(parentTable, model.TimeRange{From: previous, To: before})
		m.deleteRows(pinnedLateTable, model.TimeRange{From: previous, To: before})
		m.deleteRows(archiveWorkTable, model.TimeRange{To: before})
		m.deleteRows(archiveCountTable, model.TimeRange{From: previous, To: before})
		m.expireKeptLabels()
		m.expireSegments()
		m.expireSearchSegments()
		// The groups of retained buckets may share the traces of the preceding lookback.
		sharedFrom := before.Add(-m.settings.Lookback)
		m.batch.DeleteAttachedRows(newKey(blockTable), newKey(blockTable).addTime(sharedFrom))
		if m.State.Erasure.Version > 0 {
			m.batch.DeleteRange(newKey(relocationTable), newKey(relocationTable).addTime(sharedFrom))
		}
		m.batch.DeleteRange(newKey(lateMarkTable), newKey(lateMarkTable).addTime(sharedFrom))
	}
	return commandResult{HasMore: m.sweepAdditions() >= maxSweptMembers}
}

// sweepAdditions deletes the first rows of additions while all their records have expired, together
// with their rows in the tables that are not ordered by time. It returns the number of additions deleted.
func (m *machine) sweepAdditions() int {
	var members []Member
	var end uint64
	version3Count := 0
	isRetained := func(member Member) bool { return member.Record.Bucket >= m.State.ExpiredBefore }
	m.scanChunks(newKey(additionTable), 0, func(sequence uint64, row *decoder) bool {
		row.readTime()
		chunk := row.readMembers()
		if slices.ContainsFunc(chunk, isRetained) {
			return false
		}
		members, end = append(members, chunk...), sequence+1
		if m.State.FormatVersion < formatVersion || sequence < m.State.Version3SequenceEnd {
			version3Count = len(members)
		}
		return len(members) < maxSweptMembers
	})
	m.batch.DeleteRange(newKey(additionTable).addInteger(0), newKey(additionTable).addInteger(end))
	m.deleteVersion3Members(members[:version3Count])
	m.State.MemberCount -= len(members)
	return len(members)
}
