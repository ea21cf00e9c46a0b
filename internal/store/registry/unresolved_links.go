package registry

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// maxScannedRows is the number of rows up to which scanning a group's unresolved links costs about as much as a few
// point lookups. A large growth raises it by rowsPerLookup for each new member.
const (
	maxScannedRows = 512
	rowsPerLookup  = 32
)

func getUnresolvedKey(record RecordKey, target model.TraceID) key {
	return newKey(unresolvedTable).addRecord(record).addID(target)
}

// linkResolver maintains the unresolved links of the groups that one command grows. It numbers the trace IDs, so that
// a trace that many groups take costs each of them no hashing and no read.
type linkResolver struct {
	*machine
	ids     []model.TraceID
	numbers map[model.TraceID]int32
	// traceNumbers has the number of each of LinkUpdate.Traces, and targets those of its link targets.
	traceNumbers []int32
	targets      [][]int32
	// stored has the placements of the targets that may be earlier members of a group.
	stored map[int32]Placements
	// For the current growth, marks is memberMark for its traces, and memberMark+1 for their other targets.
	marks      []int
	memberMark int
}

// newLinkResolver takes the header of each of links.Growths, which is nil if the record has expired.
func (m *machine) newLinkResolver(links *LinkUpdate, headers []*Header) *linkResolver {
	count := len(links.Traces)
	r := &linkResolver{
		machine: m, numbers: make(map[model.TraceID]int32, count), stored: map[int32]Placements{},
		ids: make([]model.TraceID, 0, count), traceNumbers: make([]int32, count), targets: make([][]int32, count),
	}
	locations := make([]Location, count)
	for index, trace := range links.Traces {
		r.traceNumbers[index] = r.takeNumber(trace.ID)
		// The pack of a trace can have expired together with every group that was to take it.
		if trace.Location.pack.time >= m.State.ExpiredBefore.Add(-m.settings.Lookback) {
			locations[index] = trace.Location
		}
	}
	for index, targets := range m.ListLinkTargets(locations, math.MaxInt) {
		for _, target := range targets {
			r.targets[index] = append(r.targets[index], r.takeNumber(target))
		}
	}
	r.marks = make([]int, len(r.ids))
	var candidates []model.TraceID
	for index, header := range headers {
		if header == nil || header.MemberCount == 1 {
			continue
		}
		for _, number := range r.listOtherTargets(header, &links.Growths[index]) {
			if _, isListed := r.stored[number]; !isListed {
				r.stored[number], candidates = nil, append(candidates, r.ids[number])
			}
		}
	}
	for index, placements := range m.LookupTraces(candidates) {
		r.stored[r.numbers[candidates[index]]] = placements
	}
	return r
}

func (r *linkResolver) takeNumber(id model.TraceID) int32 {
	number, isKnown := r.numbers[id]
	if !isKnown {
		number, r.ids = int32(len(r.ids)), append(r.ids, id)
		r.numbers[id] = number
	}
	return number
}

// listOtherTargets makes growth current, and returns the distinct targets of its traces that are neither among them
// nor the representative.
func (r *linkResolver) listOtherTargets(header *Header, growth *Growth) (others []int32) {
	r.memberMark += 2
	for index := range growth.Traces.iterateIndexes {
		r.marks[r.traceNumbers[index]] = r.memberMark
	}
	for index := range growth.Traces.iterateIndexes {
		for _, number := range r.targets[index] {
			if r.marks[number] < r.memberMark && r.ids[number] != header.Representative.ID {
				r.marks[number], others = r.memberMark+1, append(others, number)
			}
		}
	}
	return others
}

// updateUnresolvedLinks resolves the links to the traces of growth, and adds theirs to traces that the group lacks.
// header is the one before growth, and gets the new UnresolvedCount.
func (r *linkResolver) updateUnresolvedLinks(header *Header, growth *Growth) {
	others := slices.DeleteFunc(r.listOtherTargets(header, growth), func(number int32) bool {
		return r.IsMember(growth.Record, r.stored[number], model.TimeRange{To: math.MaxInt64})
	})
	version := uint64(header.MemberCount + growth.Traces.countIndexes())
	type resolvedLink struct {
		target model.TraceID
		since  uint64
	}
	var resolved []resolvedLink
	r.visitUnresolvedRows(header, growth, others, func(target model.TraceID, versions []byte) {
		switch number, isKnown := r.numbers[target]; {
		case !isKnown || r.marks[number] < r.memberMark || len(versions) != integerSize:
		case r.marks[number] == r.memberMark:
			resolved = append(resolved, resolvedLink{target, (&decoder{data: versions}).readInteger()})
			fallthrough
		default:
			r.marks[number] = 0
		}
	})
	for _, link := range resolved {
		r.batch.Set(getUnresolvedKey(growth.Record, link.target), key{}.addInteger(link.since).addInteger(version))
		header.UnresolvedCount--
	}
	for _, number := range others {
		if r.marks[number] != 0 {
			r.batch.Set(getUnresolvedKey(growth.Record, r.ids[number]), key{}.addInteger(version))
			header.UnresolvedCount++
		}
	}
}

// visitUnresolvedRows visits at least the group's rows that are unresolved and are for a trace of growth or others.
func (r *linkResolver) visitUnresolvedRows(
	header *Header, growth *Growth, others []int32, visit func(target model.TraceID, versions []byte),
) {
	switch {
	case header.UnresolvedCount == 0:
	case header.MemberCount+header.UnresolvedCount <= maxScannedRows+rowsPerLookup*growth.Traces.countIndexes():
		r.scanPrefix(newKey(unresolvedTable).addRecord(growth.Record), func(rowKey, value *decoder) bool {
			rowKey.readRecord()
			visit(rowKey.readID(), value.data)
			return true
		})
	default:
		numbers := slices.Clone(others)
		for index := range growth.Traces.iterateIndexes {
			numbers = append(numbers, r.traceNumbers[index])
		}
		r.visitRows(len(numbers), func(index int) key { return getUnresolvedKey(growth.Record, r.ids[numbers[index]]) },
			func(index int, versions []byte) { visit(r.ids[numbers[index]], versions) })
	}
}

// SelectLinkingRecords reports, for each of records, whether its representative may have a link. Such a link is
// unresolved at first, and its row remains when it is resolved.
func (s *Snapshot) SelectLinkingRecords(records []RecordKey) []bool {
	isSelected := make([]bool, len(records))
	s.visitPrefixes(len(records), func(index int) key { return newKey(unresolvedTable).addRecord(records[index]) },
		func(index int, _, _ []byte) bool {
			isSelected[index] = true
			return false
		})
	return isSelected
}

// CancelAbandonedLinks must precede PutRepresentative for claims. A writer commits the unresolved links of a large
// batch before its records, so an interrupted one can have left those of a trace that has since been lost. They become
// links that were resolved from the start.
func (w *Writer) CancelAbandonedLinks(ctx context.Context, claims []Member) error {
	getPrefix := func(index int) key { return newKey(unresolvedTable).addRecord(claims[index].Record) }
	cancelled := key{}.addInteger(1).addInteger(1)
	err := w.shard.Read(func(snapshot *Snapshot) {
		snapshot.visitPrefixes(len(claims), getPrefix, func(_ int, rowKey, versions []byte) bool {
			if len(versions) == integerSize {
				w.rows.addRow(rowKey, cancelled)
			}
			return true
		})
	})
	if err != nil {
		return err
	}
	return w.Flush(ctx)
}

// listUnresolvedLinks reads rows that hold the member count at which a target became unresolved,
// and then the one at which it joined the group, if it has.
func (s *Snapshot) listUnresolvedLinks(selection linkRange) (targets []model.TraceID) {
	version := uint64(selection.MemberCount)
	lower := getUnresolvedKey(selection.Record, selection.After).getEnd()
	s.scanRows(lower, newKey(unresolvedTable).addRecord(selection.Record).getEnd(), func(rowKey, value *decoder) bool {
		if value.readInteger() <= version && (!value.hasMore() || value.readInteger() > version) {
			rowKey.readRecord()
			targets = append(targets, rowKey.readID())
		}
		return len(targets) < maxPageItems
	})
	return targets
}
