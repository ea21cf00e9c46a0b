package registry

import (
	"cmp"
	"slices"

	"flowdedup/internal/platform/model"
)

// GuaranteedGroupSize is the size up to which no limit truncates a group.
const GuaranteedGroupSize = 1000

// Growth adds stored traces, none of which is a member yet, to a group.
type Growth struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	// Traces selects from LinkUpdate.Traces, in the order in which they join.
	Traces IndexRanges
	// BudgetedCount is the number of Traces to add to BucketSummary.BudgetedCount.
	BudgetedCount int
	IsTruncated   bool
}

// IndexRanges is a list of indexes that is short if most are consecutive. It has a packed encoding.
type IndexRanges []struct{ from, to int }

// AddIndex appends index.
func (r *IndexRanges) AddIndex(index int) {
	if last := len(*r) - 1; last >= 0 && (*r)[last].to == index {
		(*r)[last].to++
	} else {
		*r = append(*r, struct{ from, to int }{index, index + 1})
	}
}

func (r IndexRanges) iterateIndexes(yield func(int) bool) {
	for _, part := range r {
		for index := part.from; index < part.to; index++ {
			if !yield(index) {
				return
			}
		}
	}
}

func (r IndexRanges) countIndexes() (count int) {
	for _, part := range r {
		count += part.to - part.from
	}
	return count
}

// MarshalBinary encodes the first index and the length of each range as varints.
func (r IndexRanges) MarshalBinary() (data []byte, err error) {
	for _, part := range r {
		data = appendVarints(data, uint64(part.from), uint64(part.to-part.from))
	}
	return data, nil
}

// UnmarshalBinary appends the ranges that MarshalBinary encoded.
func (r *IndexRanges) UnmarshalBinary(data []byte) error {
	packed := decoder{data: data}
	for packed.hasMore() {
		from := int(packed.readVarint())
		*r = append(*r, struct{ from, to int }{from, from + int(packed.readVarint())})
	}
	return packed.err
}

// memberWriter stores the new members of the groups that one command grows, and indexes them.
type memberWriter interface {
	// addMembers stores growth.Traces, which is not empty, as the members from firstIndex on.
	addMembers(growth *Growth, firstIndex int)
	// finishGrowths returns the additions.
	finishGrowths() []Member
}

func getMemberKey(record RecordKey, firstIndex int) key {
	return newKey(memberTable).addRecord(record).addInteger(uint64(firstIndex))
}

func sortGrowths(growths []Growth) {
	slices.SortStableFunc(growths, func(a, b Growth) int { return cmp.Compare(a.Record.Bucket, b.Record.Bucket) })
}

// growGroups applies links.Growths in order. That order numbers the additions, to which ShardState.ExportCursor refers.
func (m *machine) growGroups(links *LinkUpdate, now model.Time, members memberWriter) {
	growths := links.Growths
	records := make([]RecordKey, len(growths))
	for index := range growths {
		records[index] = growths[index].Record
	}
	headers := m.GetHeaders(records)
	for index, record := range records {
		if headers[index] == nil && record.IsProvisional() {
			headers[index] = NewProvisionalHeader(record)
		}
	}
	resolver := m.newLinkResolver(links, headers)
	for index, header := range headers {
		if header == nil {
			continue // The record has expired.
		}
		growth := &growths[index]
		totals := Totals{LinkedCount: uint64(growth.Traces.countIndexes()), UnresolvedCount: -int64(header.UnresolvedCount)}
		if growth.IsTruncated && !header.IsTruncated {
			header.IsTruncated, totals.TruncatedCount = true, 1
		}
		if totals.LinkedCount > 0 {
			resolver.updateUnresolvedLinks(header, growth)
			members.addMembers(growth, header.MemberCount)
			header.MemberCount += int(totals.LinkedCount)
		}
		m.batch.Set(newKey(headerTable).addRecord(growth.Record), appendHeader(nil, header))
		if !growth.Record.IsProvisional() {
			totals.UnresolvedCount += int64(header.UnresolvedCount)
			m.addTotals(growth.Record.Bucket, totals)
			m.editBucket(growth.Record.Bucket).BudgetedCount += growth.BudgetedCount
		}
	}
	m.appendAdditions(appendMembers(nil, members.finishGrowths()), now)
}
