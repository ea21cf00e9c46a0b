package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
)

// An entry of the flow table is a part of a Flow: the flow is the union of its entries that have a retained run. So a
// batch of records adds only their buckets, and expiry changes no entry.
var flowIndex = tableID{Bucket: allBuckets, Table: flowTable}

// Queries over many buckets need the shape of every flow. The newest records of frequent flows are adjacent, but each
// rare flow's is in a page and a block of its own. So the entry of a flow that the preceding minShapeGap buckets lack
// has a copy of its shape. A batch copies only maxCopiedShapeSize bytes, because the records of many new flows are
// adjacent too (journal/read-path.md).
const (
	minShapeGap        = 8
	maxCopiedShapeSize = 8 << 10
)

// Runs is a list of disjoint ranges in ascending order. It has a packed encoding, because a rare
// flow has hundreds of them.
type Runs []model.TimeRange

// AppendBinary appends the differences of successive bounds as varints.
func (r Runs) AppendBinary(data []byte) ([]byte, error) {
	var end model.Time
	for _, run := range r {
		data, end = appendVarints(data, uint64(run.From-end), uint64(run.To-run.From)), run.To
	}
	return data, nil
}

// MarshalBinary is AppendBinary to nothing.
func (r Runs) MarshalBinary() ([]byte, error) { return r.AppendBinary(nil) }

// UnmarshalBinary decodes the result of MarshalBinary into the array of r, if that is large enough.
func (r *Runs) UnmarshalBinary(data []byte) error {
	// A week has millions of runs, so this loop writes no pointer, which would need a write barrier.
	boundCount := 0
	for _, value := range data {
		boundCount += int(^value >> 7)
	}
	runs, end := slices.Grow((*r)[:0], boundCount/2), model.Time(0)
	for len(data) > 0 {
		gap, gapSize := binary.Uvarint(data)
		length, lengthSize := binary.Uvarint(data[max(gapSize, 0):])
		if gapSize <= 0 || lengthSize <= 0 {
			return errMalformed
		}
		runs = append(runs, model.TimeRange{From: end + model.Time(gap), To: end + model.Time(gap+length)})
		data, end = data[gapSize+lengthSize:], end+model.Time(gap+length)
	}
	*r = runs
	return nil
}

// MeasureOverlap returns the total length of the parts of r that are in times, and the end of the last.
func (r Runs) MeasureOverlap(times model.TimeRange) (length time.Duration, end model.Time) {
	for _, run := range r {
		if from, to := max(run.From, times.From), min(run.To, times.To); from < to {
			length, end = length+to.Sub(from), to
		}
	}
	return length, end
}

// addRun adds run, which starts at or after every other.
func (r *Runs) addRun(run model.TimeRange) {
	if last := len(*r) - 1; last >= 0 && (*r)[last].To >= run.From {
		(*r)[last].To = max((*r)[last].To, run.To)
	} else {
		*r = append(*r, run)
	}
}

// addRuns makes r the union with other, which usually follows it.
func (r *Runs) addRuns(other Runs) {
	if len(other) == 0 {
		return
	}
	if len(*r) == 0 || (*r)[len(*r)-1].To <= other[0].From {
		r.addRun(other[0])
		*r = append(*r, other[1:]...)
		return
	}
	all := slices.Concat(*r, other)
	slices.SortFunc(all, func(a, b model.TimeRange) int { return cmp.Compare(a.From, b.From) })
	*r = (*r)[:0]
	for _, run := range all {
		r.addRun(run)
	}
}

// removeRuns removes the times of other, which usually follows r.
func (r *Runs) removeRuns(other Runs) {
	if len(*r) == 0 || len(other) == 0 || (*r)[len(*r)-1].To <= other[0].From {
		return
	}
	var kept Runs
	for _, run := range *r {
		for ; len(other) > 0 && other[0].From < run.To; other = other[1:] {
			if run.From < other[0].From {
				kept = append(kept, model.TimeRange{From: run.From, To: other[0].From})
			}
			if run.From = max(run.From, other[0].To); run.From >= run.To {
				break
			}
		}
		if run.From < run.To {
			kept = append(kept, run)
		}
	}
	*r = kept
}

// trimRuns removes the times that are less than before.
func (r *Runs) trimRuns(before model.Time) {
	expiredCount := sort.Search(len(*r), func(index int) bool { return (*r)[index].To > before })
	if *r = slices.Delete(*r, 0, expiredCount); len(*r) > 0 {
		(*r)[0].From = max((*r)[0].From, before)
	}
}

// TrimRuns removes the times that are less than before, and reports whether any run remains.
func (f *Flow) TrimRuns(before model.Time) bool {
	f.Runs.trimRuns(before)
	f.PartialRuns.trimRuns(before)
	return len(f.Runs) > 0
}

// inheritFrom adds the fields of other, apart from its runs, to f.
func (f *Flow) inheritFrom(other *Flow) {
	f.FirstSeen, f.IsAnnounced = min(f.FirstSeen, other.FirstSeen), f.IsAnnounced || other.IsAnnounced
	if other.FirstWhole != 0 {
		f.FirstWhole = min(cmp.Or(f.FirstWhole, NoWholeRecord), other.FirstWhole)
	}
}

// marksPrefix begins an entry that has FirstWhole and PartialRuns. No shortest varint begins with it.
var marksPrefix = []byte{0x80, 0}

// appendEntry appends the value of the entry for f, whose key is f.Fingerprint.
func (f *Flow) appendEntry(data []byte) []byte {
	if f.FirstWhole != 0 {
		partialRuns, _ := f.PartialRuns.MarshalBinary() // It cannot fail.
		data = appendVarints(append(data, marksPrefix...), uint64(f.FirstWhole-f.FirstSeen), uint64(len(partialRuns)))
		data = append(data, partialRuns...)
	}
	data = appendVarints(appendFlaggedTime(data, 0, f.FirstSeen, f.IsAnnounced), uint64(len(f.Shape)))
	data, _ = f.Runs.AppendBinary(append(data, f.Shape...)) // It cannot fail.
	return data
}

// readEntry makes f.Shape a part of data.
func (f *Flow) readEntry(data []byte) error {
	data, hasMarks := bytes.CutPrefix(data, marksPrefix)
	packed, wholeOffset, partialRuns := decoder{data: data}, uint64(0), []byte(nil)
	if hasMarks {
		wholeOffset, partialRuns = packed.readVarint(), packed.readSizedBytes()
	}
	f.FirstSeen, f.IsAnnounced = packed.readFlaggedTime(0)
	if f.FirstWhole = 0; hasMarks {
		f.FirstWhole = f.FirstSeen + model.Time(wholeOffset)
	}
	if f.Shape = packed.readSizedBytes(); len(f.Shape) == 0 {
		f.Shape = nil
	}
	return cmp.Or(packed.err, f.PartialRuns.UnmarshalBinary(partialRuns), f.Runs.UnmarshalBinary(packed.data))
}

// combineFlows is combineValues for the flow table. The value is valid until the next call.
func (s *tableSnapshot) combineFlows(row []byte, values [][]byte) (value []byte, isRetained bool) {
	if row != nil {
		values = append(slices.Clip(values), s.convertVersion3Flow(row))
	}
	sum, part := &s.tableCache.flowSum, &s.tableCache.flowPart
	*sum = Flow{FirstSeen: allBuckets, Runs: sum.Runs[:0], PartialRuns: sum.PartialRuns[:0]}
	for _, entry := range slices.Backward(values) {
		if s.recordError(part.readEntry(entry)); part.TrimRuns(s.State.ExpiredBefore) {
			sum.inheritFrom(part)
			sum.Runs.addRuns(part.Runs)
			sum.PartialRuns.removeRuns(part.Runs) // announceRecords adds a second entry for a bucket.
			sum.PartialRuns.addRuns(part.PartialRuns)
		}
		if part.Shape != nil && !s.tableCache.omitsShapes {
			sum.Shape = part.Shape
		}
	}
	s.tableCache.flowValue = sum.appendEntry(s.tableCache.flowValue[:0])
	return s.tableCache.flowValue, len(sum.Runs) > 0
}

// inheritFlows applies Flow.inheritFrom to each of flows, with its newest entry that has a retained run. It returns the
// end of that entry's last run, or zero.
func (s *tableSnapshot) inheritFlows(flows []Flow) (ends []model.Time) {
	ends = make([]model.Time, len(flows))
	var earlier Flow
	inheritEntry := func(index int, _, value []byte) bool {
		if s.recordError(earlier.readEntry(value)); earlier.TrimRuns(s.State.ExpiredBefore) {
			ends[index] = max(ends[index], earlier.Runs[len(earlier.Runs)-1].To)
			flows[index].inheritFrom(&earlier)
		}
		// The entry of a large trace may follow one that its writer has not seen.
		return ends[index] != 0 && flows[index].FirstWhole != NoWholeRecord
	}
	s.lookupEntries(flowIndex, len(flows), func(index int) []byte { return flows[index].Fingerprint[:] }, inheritEntry)
	if s.State.FormatVersion == formatVersion && s.State.Version3SequenceEnd == 0 {
		return ends
	}
	s.visitPrefixes(len(flows), func(index int) key {
		if ends[index] != 0 {
			return nil
		}
		return newKey(flowTable).addID(flows[index].Fingerprint)
	}, func(index int, _, row []byte) bool { return inheritEntry(index, nil, s.convertVersion3Flow(row)) })
	return ends
}

// listEmptyFlows returns a flow without runs for each fingerprint of records, which sortByFingerprint has sorted.
func listEmptyFlows(records []*Record) []Flow {
	flows := make([]Flow, 0, len(records))
	for index, record := range records {
		if index == 0 || record.Key.Fingerprint != records[index-1].Key.Fingerprint {
			flows = append(flows, Flow{Fingerprint: record.Key.Fingerprint, FirstSeen: record.Key.Bucket})
		}
	}
	return flows
}

// inheritFirstBuckets is inheritFlows, and also sets FirstWhole where the entries lack it.
func (s *tableSnapshot) inheritFirstBuckets(flows []Flow, state *state.State) (ends []model.Time) {
	ends = s.inheritFlows(flows)
	for index := range flows {
		if flow := &flows[index]; flow.FirstWhole == 0 {
			if flow.FirstWhole = NoWholeRecord; ends[index] != 0 {
				flow.FirstWhole = s.findFirstWhole(flow, state)
			}
		}
	}
	return ends
}

// buildFlowSegment sets the FirstSeen and FirstWhole of records, which are in order of key, and returns the change
// that adds them to their flows. claims is Outcome.Claims.
func (s *Snapshot) buildFlowSegment(
	records []*Record, claims []Task, state *state.State, emitRow func(key, value []byte),
) segmentChange {
	builder := flowIndex.newBuilder(records[len(records)-1].Key.Bucket, rand.Uint64(), emitRow)
	records = slices.Clone(records)
	sortByFingerprint(records)
	flows := listEmptyFlows(records)
	ends, copiedSize := s.inheritFirstBuckets(flows, state), 0
	s.addLargeClaims(flows, claims, func(mark Mark, start model.Time) bool { return mark.IsPartial(state, start) })
	var runs Runs
	var value []byte
	for index := range flows {
		flow, first := &flows[index], records[0]
		gapStart := first.Key.Bucket.Add(-minShapeGap * s.settings.Bucket)
		if ends[index] <= max(gapStart, 0) && copiedSize < maxCopiedShapeSize {
			flow.Shape, copiedSize = first.Shape, copiedSize+len(first.Shape)
		}
		for flow.Runs = runs[:0]; len(records) > 0 && records[0].Key.Fingerprint == flow.Fingerprint; records = records[1:] {
			isMarked := records[0].Mark.IsPartial(state, records[0].Representative.Start)
			flow.addBucket(records[0].Key.Bucket, !records[0].isEvidenceOfFlow(isMarked))
			flow.addRecord(records[0], s.settings)
		}
		runs, value = flow.Runs, flow.appendEntry(value[:0])
		builder.AddEntry(flow.Fingerprint[:], value)
	}
	return segmentChange{Table: flowIndex, Added: builder.Finish()}
}

// sortByFingerprint sorts the records of one fingerprint by bucket.
func sortByFingerprint(records []*Record) {
	getHash := func(record **Record) uint64 { return (*record).Key.Fingerprint.GetLeadingBits() }
	hashsort.Sort(records, getHash, func(a, b *Record) int {
		return cmp.Or(a.Key.Fingerprint.Compare(b.Key.Fingerprint), cmp.Compare(a.Key.Bucket, b.Key.Bucket))
	})
}

// addRecord adds record, whose bucket is after those of f, and sets its FirstSeen, FirstWhole and Novelty.
func (f *Flow) addRecord(record *Record, settings model.Settings) {
	record.FirstSeen, f.IsAnnounced = f.FirstSeen, f.IsAnnounced || record.IsAnnounced()
	f.Runs.addRun(settings.GetBucket(record.Key.Bucket))
	if record.hasFirstWhole() {
		record.FirstWhole = f.FirstWhole
	}
	if record.Novelty == KnownFlow && record.IsAnnounced() && f.FirstWhole == record.Key.Bucket {
		record.Novelty = PendingFlow
	}
	if record.Mark != NoMark && !record.isEvidenceOfFlow(record.Mark == Partial) {
		f.PartialRuns.addRun(settings.GetBucket(record.Key.Bucket))
	}
}

// flowPage is a page of the flow table.
type flowPage struct {
	// Entries has the fingerprint of each flow, and its entry after a varint size.
	Entries []byte `cbor:",omitempty"`
}

func (p *flowPage) addEntry(fingerprint, value []byte) {
	p.Entries = append(growByDoubling(p.Entries, idSize+len(value)+integerSize), fingerprint...)
	p.Entries = append(appendVarints(p.Entries, uint64(len(value))), value...)
}

// listFlows returns a page with one item.
func (s *Snapshot) listFlows(rows scan) page[flowPage] {
	if rows.Nearest != nil {
		return s.listNearestFlow(rows)
	}
	if rows.Selected != nil {
		return s.listSelectedFlows(rows)
	}
	var item flowPage
	s.tableCache.omitsShapes = !rows.WithShapes
	next := readPage(s, rows, s.scanTable, func(fingerprint, value *decoder) (struct{}, int) {
		item.addEntry(fingerprint.data, value.data)
		// A decoded flow is several times as large.
		return struct{}{}, 2 * (idSize + len(value.data))
	}).Next
	return page[flowPage]{Items: []flowPage{item}, Next: next}
}

func (p flowPage) decodeFlows() (flows []Flow, err error) {
	packed := decoder{data: p.Entries}
	for packed.hasMore() && err == nil {
		flow := Flow{Fingerprint: packed.readID()}
		err = flow.readEntry(packed.readSizedBytes())
		flows = append(growByDoubling(flows, 1), flow)
	}
	return flows, cmp.Or(packed.err, err)
}
