// Package traffic counts spans by operation, and calls by pair of services, for the reports to the shards.
//
// A node's Table numbers the series that it has seen. A Collector reduces each span to such a number and a duration.
// Those Samples stay apart for each partition and interval, until a Combiner sums those of one report. Summaries have
// no names, so the Table asks the holder of one span of each new series for them.
//
// A series belongs to the shard of its service. So every owner of a partition gives a shard the same spans, even if
// their tables differ in the series for which they have room.
package traffic

import (
	"encoding/binary"
	"math/bits"
	"strings"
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
)

// Series describes what a Key counts. Its strings are valid UTF-8.
type Series struct {
	Kind Kind
	// Class of an Edge has no span kind, and the status ERROR if either of the two spans has.
	Class summary.Class
	// Service is the server of an Edge. Name is its client, and otherwise the span name after the name rules.
	Service, Name string
}

// Key identifies a Series on all nodes. It has the kind, the class and a hash of the names, from the highest bits down.
type Key uint64

// NameHashBits is the size of the hash in a Key.
const NameHashBits = 56

const (
	classBits = 6
	classMask = (1<<classBits - 1) << NameHashBits
)

// GetKind returns Series.Kind.
func (k Key) GetKind() Kind { return Kind(k >> (NameHashBits + classBits)) }

// GetClass returns Series.Class.
func (k Key) GetClass() summary.Class { return summary.Class(k & classMask >> NameHashBits) }

// GetNameHash returns the hash of Series.Service and Series.Name.
func (k Key) GetNameHash() uint64 { return uint64(k) % (1 << NameHashBits) }

// ClearClass returns the key of the series that has the class zero, and is otherwise equal.
func (k Key) ClearClass() Key { return k &^ classMask }

// GetKey returns the key of s.
func (s *Series) GetKey() Key { return hashSeries(AppendSeries(make([]byte, 0, 128), s)) }

func hashSeries(encoded []byte) Key {
	return Key(encoded[0]<<classBits|encoded[1])<<NameHashBits | Key(xxh3.Hash(encoded[2:])>>(64-NameHashBits))
}

// dropPartialCharacters makes the names of s, which may have been truncated, valid UTF-8.
func (s *Series) dropPartialCharacters() {
	s.Service, s.Name = strings.ToValidUTF8(s.Service, ""), strings.ToValidUTF8(s.Name, "")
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

// AppendSeries appends an element of model.TrafficReport.Series.
func AppendSeries(data []byte, s *Series) []byte {
	data = append(data, byte(s.Kind), byte(s.Class))
	for _, text := range [...]string{s.Service, s.Name} {
		data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
	}
	return data
}
