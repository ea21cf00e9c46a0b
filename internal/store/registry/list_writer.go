package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// listWriter is the memberWriter of the current format. It takes the growths of one bucket consecutively.
type listWriter struct {
	*machine
	traces StoredTraces
	now    model.Time
	// stored has the earlier placements of each of traces, and entries its entry in the last bucket that took it.
	stored  []Placements
	entries []bucketEntry
	// row is the unfinished list, and last its last entry.
	row  key
	last bucketEntry

	indexEntries []indexEntry
	additions    []Member
}

type bucketEntry struct {
	id    listEntryID
	owner RecordKey
}

// newListWriter also sorts links.Growths.
func (m *machine) newListWriter(links *LinkUpdate, now model.Time) *listWriter {
	sortGrowths(links.Growths)
	count := len(links.Traces)
	w := &listWriter{
		machine: m, traces: links.Traces, now: now, stored: make([]Placements, count), entries: make([]bucketEntry, count),
		indexEntries: make([]indexEntry, 0, count), additions: make([]Member, 0, count),
	}
	var ids []model.TraceID
	var indexes []int
	for index, trace := range links.Traces {
		if trace.Location.pack.number != links.PackNumber {
			ids, indexes = append(ids, trace.ID), append(indexes, index)
		}
	}
	for position, placements := range m.LookupTraces(ids) {
		w.stored[indexes[position]] = placements
	}
	return w
}

func (w *listWriter) addMembers(growth *Growth, firstIndex int) {
	row, shared := key{rangesMarker}, map[listEntryID]*sharer{}
	var from, to listEntryID
	var current *sharer
	var sharers []*sharer
	for index := range growth.Traces.iterateIndexes {
		entry := w.takeEntry(index, growth.Record)
		if entry.id != to || entry.id.getIndex() == 0 {
			if from < to {
				row = appendVarints(row, uint64(from), uint64(to-from))
			}
			from = entry.id
		}
		if to = entry.id + 1; entry.owner == growth.Record {
			continue
		}
		if list := entry.id.getFirst(); current == nil || current.list != list {
			if current = shared[list]; current == nil {
				current = &sharer{sharerID: sharerID{growth.Record, list}}
				if shared[list], sharers = current, append(sharers, current); firstIndex > 1 {
					current.entries = *w.readSharedEntries(growth.Record, list)
				}
			}
		}
		current.entries.addEntry(entry.id)
	}
	for _, s := range sharers {
		w.batch.Set(s.getKey(), s.entries[:])
	}
	w.batch.Set(getMemberKey(growth.Record, firstIndex), appendVarints(row, uint64(from), uint64(to-from)))
}

// takeEntry returns the entry of the trace at index in the bucket of record, which becomes its owner if there is none.
func (w *listWriter) takeEntry(index int, record RecordKey) *bucketEntry {
	entry, trace := &w.entries[index], &w.traces[index]
	if entry.id != 0 && entry.owner.Bucket == record.Bucket {
		return entry
	}
	isReusable := func(p placement) bool {
		return p.entry != 0 && p.Member.Record.Bucket == record.Bucket && p.Member.Trace == trace.TraceKey
	}
	if position := slices.IndexFunc(w.stored[index], isReusable); position >= 0 {
		*entry = bucketEntry{id: w.stored[index][position].entry, owner: w.stored[index][position].Member.Record}
		return entry
	}
	*entry = bucketEntry{id: w.last.id + 1, owner: record}
	if w.row == nil || w.last.owner.Bucket != record.Bucket || w.last.id.getIndex() == maxListEntries-1 {
		w.finishList()
		entry.id = listEntryID(w.takeTaskNumber()+1) << listIndexBits
		w.row = w.row[:0].addTime(w.now)
	}
	if entry.id.getIndex() == 0 || w.last.owner != record {
		w.row = append(w.row, 1).addID(record.Fingerprint)
	} else {
		w.row = append(w.row, 0)
	}
	w.row, w.last = appendLocation(w.row.addTrace(trace.TraceKey), trace.Location), *entry
	w.indexEntries = append(w.indexEntries,
		indexEntry{hash: hashTraceID(trace.ID), record: RecordKey{Bucket: record.Bucket}, entry: entry.id})
	if !record.IsProvisional() {
		w.additions = append(w.additions, Member{Record: record, Trace: trace.TraceKey})
	}
	return entry
}

func (w *listWriter) finishList() {
	if w.row != nil {
		w.batch.Set(getListKey(listTable, w.last.owner.Bucket, w.last.id), w.row)
	}
}

func (w *listWriter) finishGrowths() []Member {
	if w.finishList(); len(w.indexEntries) > 0 {
		w.changeSegments(buildIndexSegment(w.indexEntries, w.takeTaskNumber(), w.batch.Set))
	}
	return w.additions
}
