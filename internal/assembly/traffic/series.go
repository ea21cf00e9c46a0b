// Package traffic counts spans by operation, and calls by pair of services, for the reports to the shards.
//
// A node's Table indexes the IDs of the series that it has seen. A Collector reduces each span to such an index and a
// duration. Those Samples stay apart for each partition and interval, until a Combiner sums those of one report.
//
// A report refers to a series by the number that its shard has given it. It declares a series without a number, with
// the location of one span. Summaries have no names, so the shard reads them from that span, once for the cluster.
//
// A series belongs to the shard of its service. So every owner of a partition gives a shard the same spans, even if
// their tables differ in the series for which they have room.
package traffic

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/summary"
)

// OverflowName stands for the span names, or the clients, of a service that have no series of their own.
const OverflowName = "__overflow__"

// Kind tells what a series counts.
type Kind uint8

// An Operation counts in-window spans once, and a LateOperation each delivery of a late span. An Edge counts the
// in-window server and consumer spans that a client or producer span has called.
const (
	Operation Kind = iota
	LateOperation
	Edge
)

// The bounds of the histograms, which are Tempo's defaults, double from the first one on.
const (
	firstOperationBound = 2 * time.Millisecond
	operationBoundCount = 14
	firstEdgeBound      = 100 * time.Millisecond
	edgeBoundCount      = 8

	// MaxBinCount includes the bin above the last bound.
	MaxBinCount = operationBoundCount + 1
	// FailedBin counts the failed calls of an Edge a second time. No duration of an Edge has it.
	FailedBin = MaxBinCount - 1
)

// OverflowSubject and OtherServices are no label's and no service's hash.
const (
	OverflowSubject = math.MaxUint64
	OtherServices   = summary.ServiceHash(math.MaxUint64)
	// MaxServiceIDs bounds the IDs of one service, apart from those with OverflowSubject.
	MaxServiceIDs = 1 << 14
)

// ID is what summaries tell of a series. Spans that differ in a tag's value have different IDs and the same Series.
type ID struct {
	// Subject is the label, the client of an Edge, or OverflowSubject.
	Subject uint64
	Service summary.ServiceHash
	Kind    Kind
	Class   summary.Class
}

// GetHash is never zero. IDs with equal hashes count as equal, like labels.
func (id *ID) GetHash() uint64 {
	high, low := bits.Mul64(uint64(id.Service)<<8+uint64(id.Kind)<<6+uint64(id.Class), 0x9e3779b97f4a7c15)
	return max(id.Subject+(high^low), 1)
}

// Series has the labels of a metric. Its strings are valid UTF-8.
type Series struct {
	Kind Kind
	// Class is zero for an Edge.
	Class summary.Class
	// Service is the server of an Edge. Name is its client, and otherwise the span name after the name rules.
	Service, Name string
}

// Key identifies a Series. It has the kind and a hash of the other fields, from the highest bits down.
type Key uint64

// KeyHashBits is the size of the hash in a Key.
const KeyHashBits = 62

// GetKind returns Series.Kind.
func (k Key) GetKind() Kind { return Kind(k >> KeyHashBits) }

// GetHash returns the part of k that is a hash.
func (k Key) GetHash() uint64 { return uint64(k) % (1 << KeyHashBits) }

// GetKey returns the key of s.
func (s *Series) GetKey() Key {
	return Key(s.Kind)<<KeyHashBits | Key(xxh3.Hash(AppendSeries(make([]byte, 0, 128), s))>>(64-KeyHashBits))
}

// ListBounds returns the inclusive upper bound of each bin but the last.
func (k Kind) ListBounds() (bounds []time.Duration) {
	first, count := firstOperationBound, operationBoundCount
	if k == Edge {
		first, count = firstEdgeBound, edgeBoundCount
	}
	for index := range count {
		bounds = append(bounds, first<<index)
	}
	return bounds
}

// findBin returns the number of the bounds of kind that are below nanoseconds.
func findBin(nanoseconds uint64, kind Kind) uint32 {
	units, boundCount := (max(nanoseconds, 1)-1)/uint64(firstOperationBound), operationBoundCount
	if edgeUnits := units / uint64(firstEdgeBound/firstOperationBound); kind == Edge {
		units, boundCount = edgeUnits, edgeBoundCount
	}
	return uint32(min(bits.Len64(units), boundCount))
}

// AppendSeries appends the kind (1), the class (1), and the service and the name after their sizes (varints).
func AppendSeries(data []byte, s *Series) []byte {
	data = append(data, byte(s.Kind), byte(s.Class))
	for _, text := range [...]string{s.Service, s.Name} {
		data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
	}
	return data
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
