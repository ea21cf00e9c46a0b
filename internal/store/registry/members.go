package registry

import (
	"bytes"
	"slices"

	"flowdedup/internal/platform/model"
)

// maxLoadedRows is the number of members and unresolved links up to which scanning all of them costs
// about as much as a few point lookups. A large growth raises it by rowsPerLookup for each new member.
const (
	maxLoadedRows = 512
	rowsPerLookup = 32
)

// groupRows reads the rows that a group had before a growth.
type groupRows struct {
	*Snapshot
	record RecordKey
	// isLoaded is true if the maps hold all rows. Otherwise each query is a point lookup.
	isLoaded   bool
	hasMember  map[model.TraceID]bool
	unresolved map[model.TraceID][]byte
}

func (s *Snapshot) loadGroupRows(header *Header, growth Growth) groupRows {
	rows, rowCount := groupRows{Snapshot: s, record: growth.Record}, header.MemberCount+header.UnresolvedCount
	rows.isLoaded = rowCount <= min(maxLoadedRows+rowsPerLookup*len(growth.Traces), maxPageItems)
	if !rows.isLoaded {
		return rows
	}
	rows.hasMember, rows.unresolved = map[model.TraceID]bool{}, map[model.TraceID][]byte{}
	for _, member := range s.ListFirstMembers(growth.Record, header) {
		rows.hasMember[member.ID] = true
	}
	if header.UnresolvedCount > 0 {
		s.scanPrefix(newKey(unresolvedTable).addRecord(growth.Record), func(rowKey, value *decoder) bool {
			rowKey.readRecord()
			rows.unresolved[rowKey.readID()] = slices.Clone(value.data)
			return true
		})
	}
	return rows
}

func (r *groupRows) getIndexRow(id model.TraceID) []byte {
	if r.isLoaded && !r.hasMember[id] {
		return nil
	}
	return r.getRow(getIndexKey(r.record, id))
}

func (r *groupRows) getUnresolvedRow(target model.TraceID) []byte {
	if r.isLoaded {
		return r.unresolved[target]
	}
	return r.getRow(getUnresolvedKey(r.record, target))
}

// indexRow is a row of the index table that is not written yet.
type indexRow struct{ key, value []byte }

// putIndexRows writes rows in key order, in which Pebble inserts them faster than in the random order of trace IDs.
func (m *machine) putIndexRows(rows []indexRow) {
	slices.SortFunc(rows, func(a, b indexRow) int { return bytes.Compare(a.key, b.key) })
	for _, row := range rows {
		m.batch.Set(row.key, row.value)
	}
}

// addMembers appends growth.Traces to their group, and updates its unresolved links and header. It appends their rows
// of the index table to indexRows.
func (m *machine) addMembers(header *Header, growth Growth, now model.Time, indexRows []indexRow) []indexRow {
	rows, record, firstIndex := m.loadGroupRows(header, growth), growth.Record, header.MemberCount
	header.MemberCount += len(growth.Traces)
	version := key{}.addInteger(uint64(header.MemberCount))
	// rowIndexes also gets the link targets that have been handled.
	rowIndexes := make(map[model.TraceID]int, len(growth.Traces))
	for _, trace := range growth.Traces {
		index, isPresent := rowIndexes[trace.ID]
		if !isPresent {
			index, rowIndexes[trace.ID] = len(indexRows), len(indexRows)
			indexRows = append(indexRows, indexRow{key: getIndexKey(record, trace.ID), value: rows.getIndexRow(trace.ID)})
		}
		row := &indexRows[index]
		if header.UnresolvedCount > 0 && row.value == nil {
			if versions := rows.getUnresolvedRow(trace.ID); versions != nil {
				m.batch.Set(getUnresolvedKey(record, trace.ID), append(versions, version...))
				header.UnresolvedCount--
			}
		}
		row.value = appendIndexEntry(row.value, indexEntry{start: trace.Start, storedAt: now, location: trace.Location})
	}
	segment, _ := growth.Traces.MarshalBinary() // It cannot fail.
	m.batch.Set(newKey(memberTable).addRecord(record).addInteger(uint64(firstIndex)), segment)
	for _, source := range growth.Traces {
		for _, target := range m.ListLinkTargets(source.Location) {
			if _, isHandled := rowIndexes[target]; isHandled || rows.hasMember[target] {
				continue
			}
			if rowIndexes[target] = 0; rows.getIndexRow(target) == nil && rows.getUnresolvedRow(target) == nil {
				m.batch.Set(getUnresolvedKey(record, target), version)
				header.UnresolvedCount++
			}
		}
	}
	return indexRows
}
