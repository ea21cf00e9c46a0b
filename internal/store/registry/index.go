package registry

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/segment"
)

const (
	traceHashSize = integerSize
	// maxFoundGroups limits the linked memberships of one window in a shard's response to Client.FindTrace.
	maxFoundGroups = 20
)

var traceIndex = tableID{Bucket: allBuckets, Table: indexTable}

// indexEntry is a key of the trace index, whose values are empty. It has the hash of a trace ID, and refers to the
// header or the list entry that has the ID itself.
type indexEntry struct {
	hash uint64
	// record has no Fingerprint if entry is set.
	record RecordKey
	entry  listEntryID
}

func hashTraceID(id model.TraceID) uint64 { return xxh3.Hash(id[:]) }

func (e *indexEntry) appendKey(data key) key {
	if data = data.addInteger(e.hash); e.entry == 0 {
		return data.addRecord(e.record)
	}
	return data.addTime(e.record.Bucket).addInteger(uint64(e.entry))
}

func readIndexKey(data []byte) (e indexEntry) {
	packed := decoder{data: data}
	if e.hash, e.record.Bucket = packed.readInteger(), packed.readTime(); len(packed.data) == integerSize {
		e.entry = listEntryID(packed.readInteger())
	} else {
		e.record.Fingerprint = packed.readID()
	}
	return e
}

// buildIndexSegment sorts entries, and returns the change that adds them to the trace index.
func buildIndexSegment(entries []indexEntry, number uint64, emitRow func(key, value []byte)) segmentChange {
	var newestBucket model.Time
	for index := range entries {
		newestBucket = max(newestBucket, entries[index].record.GetBucketStart())
	}
	hashsort.Sort(entries, func(e *indexEntry) uint64 { return e.hash }, func(a, b indexEntry) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(a.appendKey(nil), b.appendKey(nil))
	})
	builder, entryKey := traceIndex.newBuilder(newestBucket, number, emitRow), key(nil)
	for index := range entries {
		entryKey = entries[index].appendKey(entryKey[:0])
		builder.AddEntry(entryKey, nil)
	}
	return segmentChange{Table: traceIndex, Added: builder.Finish()}
}

// placement is a stored window, with the first group that took it from there.
type placement struct {
	Membership
	location Location
	// entry, unless zero, is the list entry through which other groups of the bucket may have the window too.
	entry listEntryID
}

// Placements describes the windows of one trace ID in a shard's retained and provisional groups, in order of record.
type Placements []placement

// LookupTraces returns the placements of each of ids. One call for many IDs costs far less than a call for each.
func (s *traceSnapshot) LookupTraces(ids []model.TraceID) []Placements {
	type match struct {
		indexEntry
		idIndex int
	}
	results, hashes := s.readVersion3Placements(ids), make(key, 0, traceHashSize*len(ids))
	var representatives, listed []match
	s.lookupEntries(traceIndex, len(ids), func(index int) []byte {
		hashes = hashes.addInteger(hashTraceID(ids[index]))
		return hashes[len(hashes)-traceHashSize:]
	}, func(index int, entryKey, _ []byte) bool {
		switch found := (match{readIndexKey(entryKey), index}); {
		case found.record.Bucket < s.State.ExpiredBefore:
		case found.entry == 0:
			representatives = append(representatives, found)
		default:
			listed = append(listed, found)
		}
		return false
	})
	// An entry can have another ID with the same hash.
	addPlacement := func(index int, p placement) {
		if p.Member.Trace.ID == ids[index] {
			results[index] = append(results[index], p)
		}
	}
	records := make([]RecordKey, len(representatives))
	for index, found := range representatives {
		records[index] = found.record
	}
	for index, header := range s.GetHeaders(records) {
		if header == nil {
			s.recordError(segment.ErrDamaged)
			return results
		}
		isRepresentative, isKept := s.getRoles(records[index])
		addPlacement(representatives[index].idIndex, placement{location: header.location, Membership: Membership{
			Member:           Member{Record: records[index], Trace: header.Representative},
			IsRepresentative: isRepresentative, IsKept: isKept, StoredAt: header.StoredAt,
		}})
	}
	slices.SortFunc(listed, func(a, b match) int { return cmp.Compare(a.entry, b.entry) })
	for _, found := range listed {
		// The lists of a provisional group are deleted with it, before their index entries.
		if list := s.readList(found.record.Bucket, found.entry); list != nil {
			addPlacement(found.idIndex, list[found.entry.getIndex()])
		}
	}
	for _, placements := range results {
		slices.SortStableFunc(placements, func(a, b placement) int { return a.Member.Record.Compare(b.Member.Record) })
	}
	return results
}

// LookupWindows is LookupTraces for the IDs of traces.
func (s *traceSnapshot) LookupWindows(traces []model.TraceKey) []Placements {
	ids := make([]model.TraceID, len(traces))
	for index, trace := range traces {
		ids[index] = trace.ID
	}
	return s.LookupTraces(ids)
}

// Locate returns the location of the window at start.
func (p Placements) Locate(start model.Time) (location Location, isFound bool) {
	for index := range p {
		if p[index].Member.Trace.Start == start {
			return p[index].location, true
		}
	}
	return Location{}, false
}

// LocateTrace returns the location of trace, if a retained group has it.
func (s *traceSnapshot) LocateTrace(trace model.TraceKey) (location Location, isFound bool) {
	return s.LookupTraces([]model.TraceID{trace.ID})[0].Locate(trace.Start)
}

// IsMember reports whether the group of record has one of the windows of placements that opened in starts.
func (s *traceSnapshot) IsMember(record RecordKey, placements Placements, starts model.TimeRange) bool {
	for index := range placements {
		if p := &placements[index]; p.Member.Record.Bucket == record.Bucket && starts.Contains(p.Member.Trace.Start) &&
			(p.Member.Record == record || p.entry != 0 && s.readSharedEntries(record, p.entry).hasEntry(p.entry)) {
			return true
		}
	}
	return false
}

// AppendMemberships appends every membership of placements.
func (s *traceSnapshot) AppendMemberships(memberships []Membership, placements Placements) []Membership {
	for _, p := range placements {
		memberships = slices.AppendSeq(append(memberships, p.Membership), s.iterateSharers(p))
	}
	return memberships
}

// findTraces returns, for each window of ids, its memberships as a representative and in provisional groups, and at
// most maxFoundGroups others, which include the first in order of StoredAt and record.
func (s *traceSnapshot) findTraces(ids []model.TraceID) (memberships []Membership) {
	for _, placements := range s.LookupTraces(ids) {
		slices.SortStableFunc(placements, func(a, b placement) int {
			return cmp.Or(cmp.Compare(a.Member.Trace.Start, b.Member.Trace.Start), cmp.Compare(a.StoredAt, b.StoredAt))
		})
		linkedCount := 0
		for index, p := range placements {
			if index > 0 && p.Member.Trace != placements[index-1].Member.Trace {
				linkedCount = 0
			}
			if p.IsRepresentative || p.IsKept || p.Member.Record.IsProvisional() {
				memberships = append(memberships, p.Membership)
			} else if linkedCount < maxFoundGroups {
				memberships, linkedCount = append(memberships, p.Membership), linkedCount+1
				for sharer := range s.iterateSharers(p) {
					if linkedCount == maxFoundGroups {
						break
					}
					memberships, linkedCount = append(memberships, sharer), linkedCount+1
				}
			}
		}
	}
	return memberships
}

// getTraces returns the inline parts of a prefix of traces. It stops at a trace that is not stored.
func (s *traceSnapshot) getTraces(traces []model.TraceKey) [][]byte {
	var locations []Location
	size := 0
	for index, placements := range s.LookupWindows(traces) {
		location, isFound := placements.Locate(traces[index].Start)
		if !isFound || size >= maxPageSize {
			break
		}
		locations, size = append(locations, location.getInlinePart()), size+location.size
	}
	return s.readDataList(locations)
}
