package traffic

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"flowdedup/internal/otlp/summary"
)

// model.TrafficReport has concatenations of these. Fixed-size integers are little-endian.
//
//	counts: key (8) | sum of the seconds (float32) | a bit for each bin that is not zero (2) | their counts (varints)
//	series: kind (1) | class (1) | varint size and service | varint size and name
const countsHeaderSize = 14

var errMalformed = errors.New("the traffic counts of a report are truncated or malformed")

// Counts is a histogram of durations. A span without a duration counts as zero.
type Counts struct {
	Seconds float64
	// Bins has the spans up to each of Kind.ListBounds that exceed the previous bound, and then the rest.
	Bins [MaxBinCount]uint32
	// BinMask has a bit for each bin that is not zero.
	BinMask uint16
}

// AppendCounts appends an element of model.TrafficReport.Counts.
func AppendCounts(data []byte, key Key, counts *Counts) []byte {
	data = binary.LittleEndian.AppendUint64(data, uint64(key))
	data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(counts.Seconds)))
	data = binary.LittleEndian.AppendUint16(data, counts.BinMask)
	for mask := counts.BinMask; mask != 0; mask &= mask - 1 {
		data = binary.AppendUvarint(data, uint64(counts.Bins[bits.TrailingZeros16(mask)]))
	}
	return data
}

// VisitCounts decodes model.TrafficReport.Counts. A key may occur several times.
func VisitCounts(data []byte, visit func(Key, *Counts)) error {
	var counts Counts
	for len(data) >= countsHeaderSize {
		key, seconds := Key(binary.LittleEndian.Uint64(data)), math.Float32frombits(binary.LittleEndian.Uint32(data[8:]))
		counts = Counts{Seconds: float64(seconds), BinMask: binary.LittleEndian.Uint16(data[12:])}
		data = data[countsHeaderSize:]
		for mask := counts.BinMask; mask != 0; mask &= mask - 1 {
			count, size := binary.Uvarint(data)
			if size <= 0 || mask>>MaxBinCount != 0 {
				return errMalformed
			}
			counts.Bins[bits.TrailingZeros16(mask)], data = uint32(count), data[size:]
		}
		visit(key, &counts)
	}
	if len(data) > 0 {
		return errMalformed
	}
	return nil
}

// VisitSeries decodes model.TrafficReport.Series. A series may occur several times.
func VisitSeries(data []byte, visit func(Series)) error {
	for rest := string(data); len(rest) > 0; {
		series, size, err := ParseSeries(rest)
		if err != nil {
			return err
		}
		visit(series)
		rest = rest[size:]
	}
	return nil
}

// ParseSeries decodes the result of AppendSeries at the start of data, which the series' strings are parts of.
func ParseSeries(data string) (series Series, size int, err error) {
	if len(data) < 2 || Kind(data[0]) > Edge {
		return Series{}, 0, errMalformed
	}
	series, size = Series{Kind: Kind(data[0]), Class: summary.Class(data[1])}, 2
	for _, text := range [...]*string{&series.Service, &series.Name} {
		length, lengthSize := binary.Uvarint([]byte(data[size:min(size+binary.MaxVarintLen64, len(data))]))
		if lengthSize <= 0 || length > uint64(len(data)-size-lengthSize) {
			return Series{}, 0, errMalformed
		}
		*text, size = data[size+lengthSize:][:length], size+lengthSize+int(length)
	}
	return series, size, nil
}
