package registry

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// A shard has one list entry for each linked trace of a bucket, however many of the bucket's groups have that trace. A
// group's members are ranges of entries. An entry names the first group that took it, and the other groups have a
// bitmap of the entries that they share in each list.

const (
	listIndexBits = 8
	// maxListEntries is the number of entries at which a list takes no more. It is at most 1 << listIndexBits.
	maxListEntries = 256
	// maxCachedLists limits the decoded lists that one Snapshot keeps.
	maxCachedLists = 128
	// rangesMarker starts a row of the member table that has ranges of entries.
	rangesMarker = 1
)

// listEntryID is the number of a list, which is unique in its shard and not zero, followed by listIndexBits of index.
type listEntryID uint64

func (id listEntryID) getIndex() int { return int(id % (1 << listIndexBits)) }

// getFirst returns the first entry of the list of id.
func (id listEntryID) getFirst() listEntryID { return id - listEntryID(id.getIndex()) }

func getListKey(t table, bucket model.Time, id listEntryID) key {
	return newKey(t).addTime(bucket).addInteger(uint64(id.getFirst()))
}

// entrySet is a bitmap of the entries of one list.
type entrySet [1 << listIndexBits / 8]byte

func (s *entrySet) addEntry(id listEntryID) { s[id.getIndex()/8] |= 1 << (id % 8) }

func (s *entrySet) hasEntry(id listEntryID) bool { return s[id.getIndex()/8]&(1<<(id%8)) != 0 }

// sharer is a row of the sharer table: the entries of a list that a group has without being the first.
type sharer struct {
	sharerID
	entries entrySet
}

type sharerID struct {
	record RecordKey
	list   listEntryID
}

func (s *sharer) getKey() key {
	return getListKey(sharerTable, s.record.Bucket, s.list).addID(s.record.Fingerprint)
}

// readSharedEntries returns the entries that record shares in the list of id. They are valid until the next call.
func (s *traceSnapshot) readSharedEntries(record RecordKey, id listEntryID) *entrySet {
	last, rowID := &s.listCache.lastSharer, sharerID{record, id.getFirst()}
	if last.sharerID == rowID {
		return &last.entries
	}
	entries, isCached := s.listCache.sharedEntries[rowID]
	if *last = (sharer{rowID, entries}); !isCached {
		if s.listCache.sharedEntries == nil || len(s.listCache.sharedEntries) >= maxCachedLists*maxListEntries {
			s.listCache.sharedEntries = map[sharerID]entrySet{}
		}
		copy(last.entries[:], s.getRow(last.getKey()))
		s.listCache.sharedEntries[rowID] = last.entries
	}
	return &last.entries
}

// iterateSharers yields the memberships of the groups that share p, in order of record. Their StoredAt is just after
// that of p, which therefore comes first.
func (s *traceSnapshot) iterateSharers(p placement) iter.Seq[Membership] {
	return func(yield func(Membership) bool) {
		if p.entry == 0 {
			return
		}
		bucket := p.Member.Record.Bucket
		if s.listCache.sharedList != p.entry.getFirst() {
			s.listCache.sharedList, s.listCache.sharers = p.entry.getFirst(), nil
			s.scanPrefix(getListKey(sharerTable, bucket, p.entry), func(rowKey, value *decoder) bool {
				row := sharer{sharerID: sharerID{RecordKey{Bucket: rowKey.readTime()}, listEntryID(rowKey.readInteger())}}
				row.record.Fingerprint = rowKey.readID()
				copy(row.entries[:], value.data)
				s.listCache.sharers = append(s.listCache.sharers, row)
				return true
			})
		}
		for _, row := range s.listCache.sharers {
			member := Member{Record: row.record, Trace: p.Member.Trace}
			if row.entries.hasEntry(p.entry) && !yield(Membership{Member: member, StoredAt: p.StoredAt + 1}) {
				return
			}
		}
	}
}

// readList returns the list that has id. It is nil after an error, and if the list's provisional group is deleted.
func (s *traceSnapshot) readList(bucket model.Time, id listEntryID) []placement {
	list, isCached := s.listCache.lists[id.getFirst()]
	if !isCached {
		if s.listCache.lists == nil || len(s.listCache.lists) >= maxCachedLists {
			s.listCache.lists = map[listEntryID][]placement{}
		}
		if row := s.getRow(getListKey(listTable, bucket, id)); row != nil {
			list = s.decodeList(bucket, id.getFirst(), row)
		}
		s.listCache.lists[id.getFirst()] = list
	}
	if id.getIndex() < len(list) {
		return list
	}
	if list != nil || bucket < provisionalOffset {
		s.recordError(errMalformed)
	}
	return nil
}

func (s *traceSnapshot) decodeList(bucket model.Time, first listEntryID, row []byte) []placement {
	packed, list := decoder{data: row}, make([]placement, 0, len(row)/minStoredTraceSize)
	p := placement{entry: first}
	for p.Member.Record.Bucket, p.StoredAt = bucket, packed.readTime(); packed.hasMore(); p.entry++ {
		if hasOwner := packed.readVarint() != 0; hasOwner {
			p.Member.Record.Fingerprint = packed.readID()
		}
		trace := packed.readStoredTrace()
		p.Member.Trace, p.location = trace.TraceKey, trace.Location
		list = append(list, p)
	}
	s.recordError(packed.err)
	return list
}

// iterateMemberRow yields the traces of a row of the member table, after the first skippedCount.
func (s *traceSnapshot) iterateMemberRow(bucket model.Time, row *decoder, skippedCount int) iter.Seq[StoredTrace] {
	if row.hasMore() && row.data[0] != rangesMarker {
		return iterateVersion3MemberRow(row, skippedCount)
	}
	return func(yield func(StoredTrace) bool) {
		for row.readBytes(1); row.hasMore(); {
			id, count := listEntryID(row.readVarint()), int(row.readVarint())
			skipped := min(skippedCount, count)
			if skippedCount -= skipped; skipped == count {
				continue
			}
			list := s.readList(bucket, id+listEntryID(count-1))
			for index := id.getIndex() + skipped; index < min(id.getIndex()+count, len(list)); index++ {
				if !yield(StoredTrace{TraceKey: list[index].Member.Trace, Location: list[index].location}) {
					return
				}
			}
		}
	}
}
