package model

import (
	"slices"
	"time"

	"flowdedup/internal/platform/codec"
)

// MaxLateSamples limits the length of LateCount.SampleTraceIDs.
const MaxLateSamples = 5

// OtherServices is the LateCount.Service of the services beyond the limit that one partition counts separately.
const OtherServices = "(other services)"

// Report is what a set of partitions found for one shard in a range of time. Partitions of one
// owner are combined, so that a flow costs one claim per node and interval.
type Report struct {
	Partitions []Partition
	// Range is one report interval. A report without content may cover several.
	Range TimeRange
	// Claims covers the traces whose windows opened in Range, with one entry per fingerprint.
	Claims []Claim
	// Late covers the spans that arrived in Range, of the services whose hash modulo the shard count is this shard.
	// Before FormatVersion4 it has the partitions of SpanCount instead.
	Late []LateCount
	// SpanCount counts the spans that arrived in Range, with late spans and copies, in those of Partitions whose index
	// modulo the shard count is this shard.
	SpanCount uint64
	// Matches covers the traces whose windows opened in Range and whose TraceKey.GetKeptShard is this shard. Those of
	// one partition are in the order of their starts.
	Matches []Match
	// Traffic covers the windows that opened and the late spans that arrived in Range, from FormatVersion6 on. It has
	// the services whose hash modulo the shard count is this shard.
	Traffic TrafficReport
}

// TrafficReport has the encodings of package assembly/traffic.
type TrafficReport struct {
	// Counts has a histogram for each series with spans. A number from Numbering.Count on refers to Declarations.
	Counts       codec.View `cbor:",omitempty"`
	Declarations codec.View `cbor:",omitempty"`
	Numbering    TrafficNumbering
}

// TrafficNumbering identifies the first Count series of a shard, and their order.
type TrafficNumbering struct {
	_      struct{} `cbor:",toarray"`
	Count  int
	Digest uint64
}

// TrafficQuery asks a shard for the numbers of the series whose IDs have Hashes, and for the names of Services.
type TrafficQuery struct {
	Numbering TrafficNumbering
	Hashes    []uint64 `cbor:",omitempty"`
	Services  []uint64 `cbor:",omitempty"`
}

// TrafficNumbers is a shard's reply to a TrafficQuery or a TrafficReport.
type TrafficNumbers struct {
	Numbering TrafficNumbering
	// IsStale is true if the numbers of the request's Numbering are no longer valid. A report then has no effect.
	IsStale bool `cbor:",omitempty"`
	// Numbers has one more than the number of each hash or declaration, or zero.
	Numbers []uint32 `cbor:",omitempty"`
	// ServiceNames has those of TrafficQuery.Services that the shard knows.
	ServiceNames []string `cbor:",omitempty"`
}

// ReportResult is a shard's reply to a Report.
type ReportResult struct {
	// Cursors has the cursor of each of Report.Partitions afterwards.
	Cursors []Time
	// Traffic is nil unless the report has traffic, and all its cursors were at its start.
	Traffic *TrafficNumbers
}

// Match is a closed trace that keep rules select.
type Match struct {
	Trace TraceKey
	// Mask has a bit for each rule that an in-window span matches.
	Mask uint32
}

// Claim asks the registry to store Trace, unless an earlier claim of the bucket has won.
type Claim struct {
	Fingerprint Fingerprint
	IsComplete  bool
	// HasExternalParent is true if Trace has one. Such a trace takes precedence over the fragments of its flow.
	HasExternalParent bool
	// Trace is the earliest trace of the flow in the report, by window start and then ID.
	Trace      TraceKey
	TraceCount uint64
	// ErrorCount is the number of traces with a span whose status code is ERROR.
	ErrorCount uint64
	// RootErrorCount is the number of those in which a root has it or, without a root, the only orphan. It omits
	// the windows that opened before FormatVersion6.
	RootErrorCount uint64
	// Durations covers the traces that have a duration.
	Durations Histogram
}

// LateCount describes the late spans of one service.
type LateCount struct {
	Service   string
	SpanCount uint64
	// ErrorCount counts those of the spans whose status code is ERROR.
	ErrorCount uint64 `cbor:",omitempty"`
	// Lateness is the time from the window's close to the arrival, capped at the lookback.
	Lateness       Histogram
	MaxLateness    time.Duration
	SampleTraceIDs []TraceID
}

// IsEmpty reports whether r has no content.
func (r *Report) IsEmpty() bool {
	return len(r.Claims) == 0 && len(r.Late) == 0 && r.SpanCount == 0 && len(r.Matches) == 0 &&
		len(r.Traffic.Counts) == 0
}

// Merge adds the spans of other to c. It does not change c.Service.
func (c *LateCount) Merge(other *LateCount) {
	c.SpanCount += other.SpanCount
	c.ErrorCount += other.ErrorCount
	c.Lateness.Merge(other.Lateness)
	c.MaxLateness = max(c.MaxLateness, other.MaxLateness)
	for _, id := range other.SampleTraceIDs {
		if len(c.SampleTraceIDs) < MaxLateSamples && !slices.Contains(c.SampleTraceIDs, id) {
			c.SampleTraceIDs = append(c.SampleTraceIDs, id)
		}
	}
}
