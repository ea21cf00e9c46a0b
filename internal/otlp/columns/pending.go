package columns

import (
	"encoding/binary"
	"math/bits"

	"flowdedup/internal/otlp/template"
)

const (
	maxPendingSpans = 64
	// These powers of two exceed what the pending spans can need.
	pendingTimesSize  = maxPendingSpans * 32
	pendingPackedSize = maxPendingSpans * 256
	packedRoom        = template.MaxPackedSize + template.Padding

	tableBits   = 10
	goldenRatio = 0x9e3779b97f4a7c15
)

// pendingSpans encodes spans into arrays, which unlike the columns need no bounds checks.
type pendingSpans struct {
	count, timesSize, packedSize uint
	// startTime is that of the last span.
	startTime uint64
	// traceIDs and spanIDs have the last IDs of their columns, which a reference can reach. Positions wrap around.
	traceWindow, spanWindow idWindow
	traceIDs                [(maxDistance + 1) * traceIDSize]byte
	spanIDs                 [(maxDistance + 1) * spanIDSize]byte
	rows                    [maxPendingSpans*rowSize + 1]byte
	times                   [pendingTimesSize + maxTimesSize]byte
	packed                  [pendingPackedSize + packedRoom]byte
}

func (p *pendingSpans) reset() {
	p.count, p.timesSize, p.packedSize, p.startTime, p.traceWindow.count, p.spanWindow.count = 0, 0, 0, 0, 0, 0
}

// addSpan does not branch on whether an ID is new, which is unpredictable.
func (p *pendingSpans) addSpan(id EntryID, match *template.Match) {
	low, high := binary.LittleEndian.Uint64(match.TraceID[:]), binary.LittleEndian.Uint64(match.TraceID[8:])
	position := p.traceWindow.findPosition(low + bits.ReverseBytes64(high))
	earlier := (*[traceIDSize]byte)(p.traceIDs[uint(*position)*traceIDSize:])
	difference := (binary.LittleEndian.Uint64(earlier[:]) ^ low) | (binary.LittleEndian.Uint64(earlier[8:]) ^ high)
	*(*[traceIDSize]byte)(p.traceIDs[uint(uint8(p.traceWindow.count))*traceIDSize:]) = match.TraceID
	row := uint64(id) | p.traceWindow.addID(position, difference)<<16 | uint64(match.PackedSize)<<48
	row |= p.spanWindow.addID(p.putSpanID(match.SpanID)) << 24
	row |= p.spanWindow.addID(p.putSpanID(match.ParentID)) << 32

	startDifference := int64(match.StartTime - p.startTime)
	start, duration := uint64(startDifference<<1^startDifference>>63), match.EndTime-match.StartTime
	startSize, durationSize := uint(bits.Len64(start|1)-1)/8&sizeMask, uint(bits.Len64(duration|1)-1)/8&sizeMask
	times := (*[maxTimesSize]byte)(p.times[p.timesSize%pendingTimesSize:])
	binary.LittleEndian.PutUint64(times[:], start)
	binary.LittleEndian.PutUint64(times[startSize+1:], duration)
	timesSize, flags := startSize+durationSize+2, uint64(startSize|durationSize<<sizeBits)
	if match.LiteralSize > 0 {
		timesSize += uint(binary.PutUvarint(times[timesSize:], uint64(match.LiteralSize)))
		flags |= literalFlag
	}
	binary.LittleEndian.PutUint64(p.rows[p.count%maxPendingSpans*rowSize:], row|flags<<40)
	p.count, p.timesSize, p.packedSize = p.count+1, p.timesSize+timesSize, p.packedSize+uint(match.PackedSize)
	p.startTime = match.StartTime
}

// putSpanID writes id after the column's last one, and returns the arguments of idWindow.addID.
func (p *pendingSpans) putSpanID(id uint64) (position *uint8, difference uint64) {
	position = p.spanWindow.findPosition(id)
	difference = binary.BigEndian.Uint64(p.spanIDs[uint(*position)*spanIDSize:]) ^ id
	binary.BigEndian.PutUint64(p.spanIDs[uint(uint8(p.spanWindow.count))*spanIDSize:], id)
	return position, difference
}

// moveTo appends the pending spans to columns.
func (p *pendingSpans) moveTo(columns *[columnCount][]byte) {
	columns[rowColumn] = append(columns[rowColumn], p.rows[:p.count*rowSize]...)
	columns[traceIDColumn] = p.traceWindow.appendIDs(columns[traceIDColumn], p.traceIDs[:], traceIDSize)
	columns[spanIDColumn] = p.spanWindow.appendIDs(columns[spanIDColumn], p.spanIDs[:], spanIDSize)
	columns[timeColumn] = append(columns[timeColumn], p.times[:p.timesSize]...)
	columns[packedColumn] = append(columns[packedColumn], p.packed[:p.packedSize]...)
	p.count, p.timesSize, p.packedSize = 0, 0, 0
}

// idWindow finds the last IDs of a column.
type idWindow struct {
	count uint64
	// positions is indexed by the hash of an ID. It needs no reset, because a hit is verified.
	positions [1 << tableBits]uint8
}

func (w *idWindow) findPosition(key uint64) *uint8 {
	return &w.positions[key*goldenRatio>>(64-tableBits)]
}

// addID returns the reference to an ID, and sets position to that of the ID. difference is zero if the window has the
// ID at position.
func (w *idWindow) addID(position *uint8, difference uint64) (distance uint64) {
	count, isNew := w.count, uint64(0)
	distance = uint64(uint8(count) - *position)
	if difference|((count-distance)|(distance-1))>>63 != 0 {
		isNew = 1
	}
	distance &= isNew - 1
	*position, w.count = uint8(count-distance), count+isNew
	return distance
}

// appendIDs appends the IDs in ring that column lacks.
func (w *idWindow) appendIDs(column, ring []byte, idSize int) []byte {
	for size := int(w.count) * idSize; len(column) < size; {
		rest := ring[len(column)%len(ring):]
		column = append(column, rest[:min(len(rest), size-len(column))]...)
	}
	return column
}
