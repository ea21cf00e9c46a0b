package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// indexEntry describes one window of a trace ID in one group. A row of the index table is a list of them.
type indexEntry struct {
	start            model.Time
	isRepresentative bool
	storedAt         model.Time
	location         Location
}

func getIndexKey(record RecordKey, id model.TraceID) key {
	return newKey(indexTable).addID(id).addRecord(record)
}

func appendIndexEntry(data []byte, entry indexEntry) []byte {
	const typicalSize = 40
	data = slices.Grow(data, typicalSize)
	data = appendVarints(appendFlaggedTime(data, 0, entry.start, entry.isRepresentative), uint64(entry.storedAt))
	return appendLocation(data, entry.location)
}

func (d *decoder) readIndexEntry() (entry indexEntry) {
	entry.start, entry.isRepresentative = d.readFlaggedTime(0)
	entry.storedAt, entry.location = model.Time(d.readVarint()), d.readLocation()
	return entry
}

// findLocation returns the location of the window at start in a row of the index table.
func findLocation(row []byte, start model.Time) (location Location, isFound bool) {
	for entries := (decoder{data: row}); entries.hasMore(); {
		if entry := entries.readIndexEntry(); entry.start == start {
			return entry.location, true
		}
	}
	return Location{}, false
}

// IsMember reports whether member.Trace is in the group of member.Record.
func (s *Snapshot) IsMember(member Member) bool {
	_, isFound := findLocation(s.getRow(getIndexKey(member.Record, member.Trace.ID)), member.Trace.Start)
	return isFound
}

// LocateMembers returns the location of each of members. It is empty if the record has expired.
func (s *Snapshot) LocateMembers(members []Member) []Location {
	locations := make([]Location, len(members))
	getKey := func(index int) key { return getIndexKey(members[index].Record, members[index].Trace.ID) }
	s.visitRows(len(members), getKey, func(index int, row []byte) {
		if members[index].Record.Bucket >= s.State.ExpiredBefore {
			locations[index], _ = findLocation(row, members[index].Trace.Start)
		}
	})
	return locations
}

// scanIndex visits the rows of id for the retained groups.
func (s *Snapshot) scanIndex(id model.TraceID, visit rowVisitor) {
	s.scanRows(newKey(indexTable).addID(id).addTime(s.State.ExpiredBefore), newKey(indexTable).addID(id).getEnd(), visit)
}

// LocateTrace returns the location of trace, if a retained group has it.
func (s *Snapshot) LocateTrace(trace model.TraceKey) (location Location, isFound bool) {
	s.scanIndex(trace.ID, func(_, row *decoder) bool {
		location, isFound = findLocation(row.data, trace.Start)
		return !isFound
	})
	return location, isFound
}

// getTraces returns the inline parts of a prefix of traces. It stops at a trace that is not stored.
func (s *Snapshot) getTraces(traces []model.TraceKey) [][]byte {
	var locations []Location
	for index, size := 0, 0; index < len(traces) && size < maxPageSize; index++ {
		location, isFound := s.LocateTrace(traces[index])
		if !isFound {
			break
		}
		locations, size = append(locations, location.getInlinePart()), size+location.size
	}
	return s.readDataList(locations)
}

// ListMemberships returns the memberships of the windows of ids in this shard's retained and provisional groups.
func (s *Snapshot) ListMemberships(ids []model.TraceID) (memberships []Membership) {
	for _, id := range ids {
		s.scanIndex(id, func(rowKey, entries *decoder) bool {
			for member := (Member{Trace: model.TraceKey{ID: rowKey.readID()}, Record: rowKey.readRecord()}); entries.hasMore(); {
				entry := entries.readIndexEntry()
				member.Trace.Start = entry.start
				memberships = append(memberships, Membership{
					Member: member, IsRepresentative: entry.isRepresentative, StoredAt: entry.storedAt,
				})
			}
			return true
		})
	}
	return memberships
}

// VisitMemberIDs calls visit with the trace ID of each member of each group, until it returns false.
func (s *Snapshot) VisitMemberIDs(visit func(model.TraceID) bool) {
	s.visitProvisionalIDs(visit)
	s.scanPrefix(newKey(additionTable), func(_, segment *decoder) bool {
		segment.readTime()
		for _, member := range segment.readMembers() {
			if !visit(member.Trace.ID) {
				return false
			}
		}
		return true
	})
}
