package registry

import (
	"slices"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// bucketsPerLatePeriod is the number of buckets whose late counts have a sum for each service. It is the square root of
// the buckets in a week, so a query over a week reads about 64 rows for each service.
const bucketsPerLatePeriod = 32

func (m *reportMachine) getLatePeriod(t model.Time) model.TimeRange {
	length := bucketsPerLatePeriod * model.Time(m.settings.Bucket.Milliseconds())
	return model.TimeRange{From: t - t%length, To: t - t%length + length}
}

func (m *reportMachine) addLateCounts(bucket model.Time, counts []model.LateCount) {
	if len(counts) == 0 {
		return
	}
	m.addToLateRows(newKey(lateTable).addTime(bucket), counts)
	if m.State.FormatVersion < formatVersion {
		return
	}
	if m.State.LateSumsFrom == 0 {
		m.State.LateSumsFrom = m.getLatePeriod(slices.Max(m.cursors)).To
	}
	if start := m.getLatePeriod(bucket).From; start >= max(m.State.LateSumsFrom, m.State.ExpiredBefore) {
		m.addToLateRows(newKey(lateSumTable).addTime(start), counts)
	}
}

// addToLateRows adds each of counts to the row of its service after prefix. It reads those rows with one iterator.
func (m *reportMachine) addToLateRows(prefix key, counts []model.LateCount) {
	sums, indexes := make([]model.LateCount, 0, len(counts)), make(map[string]int, len(counts))
	for _, late := range counts {
		if _, isRepeated := indexes[late.Service]; !isRepeated {
			indexes[late.Service], sums = len(sums), append(sums, model.LateCount{Service: late.Service})
		}
	}
	getKey := func(index int) key { return append(slices.Clip(prefix), sums[index].Service...) }
	m.visitPrefixes(len(sums), getKey, func(index int, rowKey, value []byte) bool {
		if len(rowKey) == len(prefix)+len(sums[index].Service) {
			m.decodeValue(value, &sums[index])
		}
		return false
	})
	for index := range counts {
		sums[indexes[counts[index].Service]].Merge(&counts[index])
	}
	for index := range sums {
		m.batch.Set(getKey(index), codec.Encode(&sums[index]))
	}
}

// limitLateScan divides a scan of buckets into three parts: the buckets before its whole periods, the sums of those,
// and the buckets after them. It ends rows with the first of them, and returns the start of the next, or nil.
func (s *Snapshot) limitLateScan(rows *scan) (next key) {
	lower := decoder{data: rows.Lower[1:]}
	from, sumsTo := lower.readTime(), s.machine.getLatePeriod((&decoder{data: rows.Upper[1:]}).readTime()).From
	if table(rows.Lower[0]) == lateSumTable {
		if from < s.State.ExpiredBefore {
			s.recordError(ErrExpired) // A sum expires with its first bucket.
		}
		rows.Upper = newKey(lateSumTable).addTime(sumsTo)
		return newKey(lateTable).addTime(sumsTo)
	}
	if lower.hasMore() {
		from++ // The previous page has some services of this bucket.
	}
	sumsFrom := s.machine.getLatePeriod(max(from, s.State.LateSumsFrom, s.State.ExpiredBefore) - 1).To
	if s.State.LateSumsFrom == 0 || sumsFrom >= sumsTo {
		return nil
	}
	rows.Upper = newKey(lateTable).addTime(sumsFrom)
	return newKey(lateSumTable).addTime(sumsFrom)
}

// listLateCounts reads a page of rows and sums them by service.
func (s *Snapshot) listLateCounts(rows scan) page[*model.LateCount] {
	sums, next := map[string]*model.LateCount{}, s.limitLateScan(&rows)
	result := readPage(s, rows, s.scanRows, func(_, value *decoder) (added *model.LateCount, size int) {
		var late model.LateCount
		if s.decodeValue(value.data, &late); sums[late.Service] == nil {
			added = &model.LateCount{Service: late.Service}
			sums[late.Service] = added
		}
		sums[late.Service].Merge(&late)
		return added, len(value.data)
	})
	result.Items = slices.DeleteFunc(result.Items, func(added *model.LateCount) bool { return added == nil })
	if result.Next == nil {
		result.Next = next
	}
	return result
}
