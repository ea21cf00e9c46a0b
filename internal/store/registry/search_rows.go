package registry

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// The registry stores the index of package search, whose pages it does not interpret.

// SearchSegment indexes the additions in [First, End).
type SearchSegment struct {
	_          struct{} `cbor:",toarray"`
	First, End uint64
	// Starts has the window starts of their traces.
	Starts    model.TimeRange
	PageCount int
	// Unindexed has a bit for each group of additions whose terms the pages may lack.
	Unindexed uint64
	// The pages are the blocks of this pack. Its time is after the start of every addition's bucket.
	PackTime   model.Time
	PackNumber uint64
}

func (s *SearchSegment) getPageID(page int) blockID {
	return blockID{pack: packID{time: s.PackTime, number: s.PackNumber}, index: page}
}

// CommitSearchSegment stores segment with pages. It needs model.FormatVersion6.
func (s *Shard) CommitSearchSegment(ctx context.Context, segment SearchSegment, pages [][]byte) error {
	segment.PackTime, segment.PackNumber = max(s.view.GetTime(), segment.Starts.To), rand.Uint64()
	segment.PageCount = len(pages)
	var blocks blockBuffer
	for index, page := range pages {
		blocks.addContent(segment.getPageID(index), page)
	}
	return s.proposeWithBlocks(ctx, blocks, encodeCommand(searchSegmentCommand, segment))
}

func (m *machine) addSearchSegment(segment SearchSegment) commandResult {
	if rejection := m.checkPackTime(segment.PackTime); rejection != "" {
		return commandResult{Rejection: rejection}
	}
	if rowKey := newKey(searchTable).addInteger(segment.First); !m.hasRow(rowKey) {
		m.batch.Set(rowKey, codec.Encode(&segment))
	}
	return commandResult{}
}

// expireSearchSegments deletes the first segments while all of their additions have expired.
func (m *machine) expireSearchSegments() {
	var end uint64
	m.scanPrefix(newKey(searchTable), func(_, value *decoder) bool {
		var segment SearchSegment
		m.decodeValue(value.data, &segment)
		if segment.PackTime < m.State.ExpiredBefore {
			end = segment.End
		}
		return end == segment.End
	})
	if end > 0 {
		m.batch.DeleteRange(newKey(searchTable), newKey(searchTable).addInteger(end))
	}
}

// ListSearchSegments returns up to limit segments that begin before the sequence end, the newest first.
func (s *Snapshot) ListSearchSegments(end uint64, limit int) (segments []SearchSegment) {
	s.recordError(s.reader.ScanReverse(newKey(searchTable), newKey(searchTable).addInteger(end),
		s.adaptVisitor(func(_, value *decoder) bool {
			var segment SearchSegment
			s.decodeValue(value.data, &segment)
			if segment.PackTime >= s.State.ExpiredBefore {
				segments = append(segments, segment)
			}
			return len(segments) < limit
		})))
	return segments
}

// VisitSearchPages passes the page of each of segments that selectPage names to visit.
func (s *Snapshot) VisitSearchPages(
	segments []SearchSegment, selectPage func(pageCount int) int, visit func(index int, page []byte),
) {
	ids := make([]blockID, len(segments))
	for index := range segments {
		ids[index] = segments[index].getPageID(selectPage(segments[index].PageCount))
	}
	s.visitBlocks(ids, nil, visit)
}

// GetFirstSequence returns the sequence of the oldest addition, or ShardState.NextSequence if there is none.
func (s *Snapshot) GetFirstSequence() uint64 {
	first := s.State.NextSequence
	s.scanChunks(newKey(additionTable), 0, func(sequence uint64, _ *decoder) bool {
		first = sequence
		return false
	})
	return first
}

// ListAddedTraces returns the trace of each addition in [first, end), or a zero key if that has expired.
func (s *Snapshot) ListAddedTraces(first, end uint64) []model.TraceKey {
	traces := make([]model.TraceKey, end-first)
	s.scanChunks(newKey(additionTable), first, func(sequence uint64, chunk *decoder) bool {
		if sequence >= end {
			return false
		}
		chunk.readTime()
		for _, member := range chunk.readMembers() {
			if first <= sequence && sequence < end && member.Record.Bucket >= s.State.ExpiredBefore {
				traces[sequence-first] = member.Trace
			}
			sequence++
		}
		return sequence < end
	})
	return traces
}

// ErrVisitDone ends VisitTraces without failing the snapshot.
var ErrVisitDone = errors.New("the remaining traces are not needed")

// VisitTraces passes those of traces that a retained group has to visit, in order. A trace is valid during the call.
func (s *traceSnapshot) VisitTraces(traces []model.TraceKey, visit func(index int, trace stored.Trace) error) {
	var indexes []int
	var locations []Location
	for index, placements := range s.LookupWindows(traces) {
		if location, isFound := placements.locateUnerased(traces[index].Start); isFound {
			indexes, locations = append(indexes, index), append(locations, location)
		}
	}
	var expander otlp.Expander
	var expanded []byte
	for len(locations) > 0 && s.err == nil {
		var parts []Location
		for size := 0; len(parts) < len(locations) && size < maxPageSize; size += locations[len(parts)-1].estimateReadSize() {
			parts = append(parts, locations[len(parts)].getInlinePart())
		}
		for position, entry := range s.readStoredData(parts, 0, math.MaxInt) {
			trace := stored.Trace{Data: entry.data}
			switch {
			case entry.fragments != nil:
				expanded = s.expandTrace(&expander, expanded, &entry)
				trace.Data = expanded
			case len(entry.data) == 0:
				trace = s.openTrace(locations[position])
			default:
				s.recordError(s.reader.BeginStep())
			}
			if s.err != nil {
				return
			}
			err := visit(indexes[position], trace)
			if errors.Is(err, ErrVisitDone) {
				return
			}
			s.recordError(err)
		}
		indexes, locations = indexes[len(parts):], locations[len(parts):]
	}
}

// estimateReadSize returns the memory that readStoredData takes for l. Compact traces share their entries, which each
// read decompresses again. If they share none, the estimate is up to eight times too low.
func (l Location) estimateReadSize() int {
	if l.isCompact {
		return l.referencesSize + l.size/8
	}
	return l.size
}
