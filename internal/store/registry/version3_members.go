package registry

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// version3Growth is a Growth with a list of its own.
type version3Growth struct {
	_             struct{} `cbor:",toarray"`
	Record        RecordKey
	Traces        StoredTraces
	BudgetedCount int
	IsTruncated   bool
}

// version3MemberWriter is the memberWriter of a shard that is still at version 3.
type version3MemberWriter struct {
	*machine
	traces    StoredTraces
	now       model.Time
	additions []Member
}

// newVersion3MemberWriter also converts links to the current version.
func (m *machine) newVersion3MemberWriter(links *LinkUpdate, now model.Time) *version3MemberWriter {
	for _, growth := range links.Version3Growths {
		converted := Growth{Record: growth.Record, BudgetedCount: growth.BudgetedCount, IsTruncated: growth.IsTruncated}
		for _, trace := range growth.Traces {
			converted.Traces.AddIndex(len(links.Traces))
			links.Traces = append(links.Traces, trace)
		}
		links.Growths = append(links.Growths, converted)
	}
	return &version3MemberWriter{machine: m, traces: links.Traces, now: now}
}

func (w *version3MemberWriter) addMembers(growth *Growth, firstIndex int) {
	traces, rows := w.traces[growth.Traces[0].from:growth.Traces[0].to], map[model.TraceID][]byte{}
	getKey := func(index int) key { return getVersion3IndexKey(growth.Record, traces[index].ID) }
	w.visitRows(len(traces), getKey, func(index int, row []byte) { rows[traces[index].ID] = append(key{}, row...) })
	for index, trace := range traces {
		rows[trace.ID] = appendVersion3Placement(rows[trace.ID], trace, false, w.now)
		if w.batch.Set(getKey(index), rows[trace.ID]); !growth.Record.IsProvisional() {
			w.additions = append(w.additions, Member{Record: growth.Record, Trace: trace.TraceKey})
		}
	}
	row, _ := traces.MarshalBinary() // It cannot fail.
	w.batch.Set(getMemberKey(growth.Record, firstIndex), row)
}

func (w *version3MemberWriter) finishGrowths() []Member { return w.additions }

func iterateVersion3MemberRow(row *decoder, skippedCount int) iter.Seq[StoredTrace] {
	return func(yield func(StoredTrace) bool) {
		for index := 0; row.hasMore(); index++ {
			if trace := row.readStoredTrace(); index >= skippedCount && !yield(trace) {
				return
			}
		}
	}
}

// getVersion3IndexKey returns the key of a row that lists the windows of id in the group of record.
func getVersion3IndexKey(record RecordKey, id model.TraceID) key {
	return newKey(indexTable).addID(id).addRecord(record)
}

func appendVersion3Placement(row []byte, trace StoredTrace, isRepresentative bool, storedAt model.Time) []byte {
	row = appendVarints(appendFlaggedTime(row, 0, trace.Start, isRepresentative), uint64(storedAt))
	return appendLocation(row, trace.Location)
}

// readVersion3Placement sets the fields of p that appendVersion3Placement has encoded.
func (d *decoder) readVersion3Placement(p *placement) {
	p.Member.Trace.Start, p.IsRepresentative = d.readFlaggedTime(0)
	p.StoredAt, p.location = model.Time(d.readVarint()), d.readTraceLocation(p.Member.Trace.Start)
}

// readVersion3Placements is LookupTraces for the rows of the index table.
func (s *traceSnapshot) readVersion3Placements(ids []model.TraceID) []Placements {
	results := make([]Placements, len(ids))
	if s.State.FormatVersion == formatVersion && s.State.Version3SequenceEnd == 0 {
		return results
	}
	getPrefix := func(index int) key { return newKey(indexTable).addID(ids[index]) }
	s.visitPrefixes(len(ids), getPrefix, func(index int, rowKey, row []byte) bool {
		var p placement
		p.Member.Trace.ID, p.Member.Record = ids[index], (&decoder{data: rowKey[1+idSize:]}).readRecord()
		packed := decoder{data: row}
		for packed.hasMore() && p.Member.Record.Bucket >= s.State.ExpiredBefore {
			packed.readVersion3Placement(&p)
			results[index] = append(results[index], p)
		}
		s.recordError(packed.err)
		return true
	})
	return results
}

// deleteVersion3IndexRows deletes the index rows of a provisional group.
func (m *machine) deleteVersion3IndexRows(record RecordKey) {
	var members StoredTraces
	m.scanPrefix(newKey(memberTable).addRecord(record), func(_, row *decoder) bool {
		if row.data[0] != rangesMarker {
			m.recordError(members.UnmarshalBinary(row.data))
		}
		return true
	})
	for _, member := range members {
		m.batch.Delete(getVersion3IndexKey(record, member.ID))
	}
}
