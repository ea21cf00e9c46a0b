// Package model defines the identifiers, settings and messages that the pipeline's stages share.
package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
)

// NodeID is a node's name. It outlives restarts and disk replacements.
type NodeID string

// Process identifies one run of a node.
type Process struct {
	Node NodeID
	// StoreID is drawn at random when the data directory is created.
	StoreID uint64
	// RunID is drawn at random at each start.
	RunID uint64 `cbor:"Incarnation"`
}

// Partition is a subset of the trace ID space, assembled by one owner.
type Partition uint16

// Shard is a subset of the fingerprint space, stored by one Raft group.
type Shard uint16

// StreamID identifies a replicated log. IDs start at 1 and are never reused.
type StreamID uint32

// Position locates one logged request.
type Position struct {
	Epoch  Epoch
	Stream StreamID
	// Ordinal is the request's index among the stream's records of Epoch.
	Ordinal uint32
}

// TraceID is an OTLP trace ID.
type TraceID [16]byte

// TraceKey identifies one window of a trace ID.
type TraceKey struct {
	ID    TraceID
	Start Time
}

// Compare orders keys by Start and then by ID.
func (k TraceKey) Compare(other TraceKey) int {
	return cmp.Or(cmp.Compare(k.Start, other.Start), k.ID.Compare(other.ID))
}

// Fingerprint identifies a flow.
type Fingerprint [16]byte

// Compare orders IDs bytewise.
func (id TraceID) Compare(other TraceID) int { return bytes.Compare(id[:], other[:]) }

// Compare orders fingerprints bytewise.
func (f Fingerprint) Compare(other Fingerprint) int { return bytes.Compare(f[:], other[:]) }

// GetLeadingBits returns the first 8 bytes, whose order agrees with Compare.
func (f Fingerprint) GetLeadingBits() uint64 { return binary.BigEndian.Uint64(f[:]) }

// GetPartition maps the ID to one of partitionCount partitions. The mapping is part of the epoch
// index format.
func (id TraceID) GetPartition(partitionCount int) Partition {
	return Partition((HashWords(id.GetWords()) >> 32) * uint64(partitionCount) >> 32)
}

// GetWords returns the halves of the ID as little-endian integers.
func (id *TraceID) GetWords() (first, second uint64) {
	return binary.LittleEndian.Uint64(id[:8]), binary.LittleEndian.Uint64(id[8:])
}

// GetShard maps the fingerprint to one of shardCount shards. Shards are contiguous ranges, so
// reading them in order lists fingerprints in order.
func (f Fingerprint) GetShard(shardCount int) Shard {
	return Shard(uint64(binary.BigEndian.Uint32(f[:])) * uint64(shardCount) >> 32)
}

func (id TraceID) String() string { return hex.EncodeToString(id[:]) }

func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }

// MarshalText returns 32 lowercase hex digits.
func (id TraceID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalText returns 32 lowercase hex digits.
func (f Fingerprint) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, f[:]), nil }

// traceparentPattern matches a W3C traceparent, with or without the header's name. Later versions may add fields.
var traceparentPattern = regexp.MustCompile(
	`(?i)^(?:traceparent\s*[:=]\s*)?[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}(?:$|-)`)

// UnmarshalText parses 32 hex digits in either case, or a traceparent that contains them.
func (id *TraceID) UnmarshalText(text []byte) error {
	if len(text) > 2*len(id) {
		if match := traceparentPattern.FindSubmatch(text); match != nil {
			text = match[1]
		}
	}
	return decodeHex("trace ID", id[:], text)
}

// UnmarshalText parses 32 hex digits in either case.
func (f *Fingerprint) UnmarshalText(text []byte) error { return decodeHex("fingerprint", f[:], text) }

func decodeHex(kind string, destination, text []byte) error {
	if len(text) == 2*len(destination) {
		if _, err := hex.Decode(destination, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s %.80q is not %d hex digits", kind, text, 2*len(destination))
}
