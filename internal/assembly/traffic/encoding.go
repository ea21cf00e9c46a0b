package traffic

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// model.TrafficReport has concatenations of these. Fixed-size integers are little-endian, and the others are varints.
//
//	declaration: kind (1) | class (1) | subject (8) | service | stream, or 0 | trace ID (16) | epoch | ordinal | rules
//	counts:      numbers skipped since the previous counts | sum of the seconds (float32) | a byte for each bin
//
// A declaration without an example ends after the 0. The byte of a bin has, from the highest bits down, the bin, a bit
// that is set in the last one, and the count. A count of 0 stands for a following varint.
const (
	lastBinBit     = 1 << 3
	maxInlineCount = lastBinBit - 1
)

var errMalformed = errors.New("the traffic counts of a report are truncated or malformed")

// Example locates a span of a series: for an Edge that of the client. Position.Stream is zero if there is none.
type Example struct {
	TraceID  model.TraceID
	Position model.Position
	// RulesFrom is the model.IdentityRules.From of the label.
	RulesFrom model.Time
}

// Declaration is an element of model.TrafficReport.Declarations.
type Declaration struct {
	ID
	Example Example
}

// AppendDeclaration appends the encoding of d.
func AppendDeclaration(data []byte, d *Declaration) []byte {
	data = binary.LittleEndian.AppendUint64(append(data, byte(d.Kind), byte(d.Class)), d.Subject)
	position := &d.Example.Position
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(d.Service)), uint64(position.Stream))
	if position.Stream == 0 {
		return data
	}
	data = binary.AppendUvarint(append(data, d.Example.TraceID[:]...), uint64(position.Epoch))
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(position.Ordinal)), uint64(d.Example.RulesFrom))
}

// Decoder consumes Data. After an error it has none left, and returns zero values.
type Decoder struct {
	Data []byte
	Err  error
}

func (d *Decoder) rejectData() { d.Data, d.Err = nil, errMalformed }

// ReadBytes returns the next size bytes.
func (d *Decoder) ReadBytes(size uint64) []byte {
	if uint64(len(d.Data)) < size {
		d.rejectData()
		return make([]byte, len(model.TraceID{}))
	}
	field := d.Data[:size]
	d.Data = d.Data[size:]
	return field
}

// ReadFixed returns the next 8 bytes as an integer.
func (d *Decoder) ReadFixed() uint64 { return binary.LittleEndian.Uint64(d.ReadBytes(8)) }

// ReadVarint returns the next varint.
func (d *Decoder) ReadVarint() uint64 {
	value, size := binary.Uvarint(d.Data)
	if size <= 0 {
		d.rejectData()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

// ReadDeclaration is the inverse of AppendDeclaration.
func (d *Decoder) ReadDeclaration() (result Declaration) {
	header := d.ReadBytes(2)
	result.Kind, result.Class, result.Subject = Kind(header[0]), summary.Class(header[1]), d.ReadFixed()
	example := &result.Example
	result.Service, example.Position.Stream = summary.ServiceHash(d.ReadVarint()), model.StreamID(d.ReadVarint())
	if example.Position.Stream != 0 {
		example.TraceID = model.TraceID(d.ReadBytes(uint64(len(example.TraceID))))
		example.Position.Epoch, example.Position.Ordinal = model.Epoch(d.ReadVarint()), uint32(d.ReadVarint())
		example.RulesFrom = model.Time(d.ReadVarint())
	}
	if result.Kind > Edge {
		d.rejectData()
	}
	return result
}

// Counts is a histogram of durations. A span without a duration counts as zero.
type Counts struct {
	Seconds float64
	// Bins has the spans up to each of Kind.ListBounds that exceed the previous bound, and then the rest. Only those with
	// a bit in BinMask are valid.
	Bins    [MaxBinCount]uint32
	BinMask uint16
}

// AppendCounts appends an element of model.TrafficReport.Counts. counts.BinMask must not be zero.
func AppendCounts(data []byte, skippedCount int, counts *Counts) []byte {
	data = binary.AppendUvarint(data, uint64(skippedCount))
	data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(counts.Seconds)))
	for mask := counts.BinMask; mask != 0; {
		bin := bits.TrailingZeros16(mask)
		head, count := byte(bin<<4), counts.Bins[bin]
		mask &= mask - 1
		if mask == 0 {
			head |= lastBinBit
		}
		if count <= maxInlineCount {
			data = append(data, head|byte(count))
		} else {
			data = binary.AppendUvarint(append(data, head), uint64(count))
		}
	}
	return data
}

// VisitCounts decodes model.TrafficReport.Counts, whose numbers must be below numberCount.
func VisitCounts(data []byte, numberCount int, visit func(number int, counts *Counts)) error {
	var counts Counts
	for number := uint64(0); len(data) > 0; number++ {
		skippedCount, size := binary.Uvarint(data)
		if size <= 0 || len(data) < size+4 || skippedCount >= uint64(numberCount)-number {
			return errMalformed
		}
		counts.Seconds, counts.BinMask = float64(math.Float32frombits(binary.LittleEndian.Uint32(data[size:]))), 0
		number, data = number+skippedCount, data[size+4:]
		for head := byte(0); head&lastBinBit == 0; {
			if len(data) == 0 || data[0]>>4 >= MaxBinCount {
				return errMalformed
			}
			head, data = data[0], data[1:]
			count := uint64(head & maxInlineCount)
			if count == 0 {
				count, size = binary.Uvarint(data)
				if size <= 0 {
					return errMalformed
				}
				data = data[size:]
			}
			counts.Bins[head>>4], counts.BinMask = uint32(count), counts.BinMask|1<<(head>>4)
		}
		visit(int(number), &counts)
	}
	return nil
}
