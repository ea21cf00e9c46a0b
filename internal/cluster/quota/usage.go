// Package quota decides which services are limited, so that one service cannot exhaust what all of them share.
//
// Nodes measure the services' traffic (package ingest/usage) and send a Report in each heartbeat. The metadata leader
// runs a Policy on their sum and publishes each Limit, which every node enforces. A limit starts when a resource runs
// short, and ends when the traffic no longer shows its Cause. Rejected spans are measured too, so none has to be saved
// to find that out (journal/service-limits.md).
package quota

import (
	"encoding/binary"
	"math"

	"flowdedup/internal/platform/model"
)

// ReportedShareDivisor selects the services of a Report: those with over 1/ReportedShareDivisor of some measure.
const ReportedShareDivisor = 16

// Measure is an index in Usage.
type Measure int

// The measures before StoredBytes cover the offered spans, whether or not they are rejected.
const (
	Spans Measure = iota
	// Bytes is the size before compression.
	Bytes
	// NovelSpans counts the spans whose label no other recent span has had. Each of the NovelTraces that have one is
	// a new flow, and NovelBytes estimates their stored size.
	NovelSpans
	NovelTraces
	NovelBytes
	// RepeatedSpans counts the spans of a trace ID that has lasted, in requests in which it has most of the service's.
	RepeatedSpans
	// HubLinks counts the links to a trace that unusually many have linked to.
	HubLinks
	// StoredBytes is the size of the traces that were stored because of the service. NewStoredBytes omits the flows
	// that an earlier bucket has too.
	StoredBytes
	NewStoredBytes
	// RetriedSpans counts the spans of requests that the node has rejected before.
	RetriedSpans
	// Format version 5 has the delay of the spans at this index.
	_
	// EndedSpans counts the earlier RepeatedSpans of traces that have ended.
	EndedSpans
	// ResumedSpans counts the earlier EndedSpans of trace IDs that have continued.
	ResumedSpans
	measureCount
)

// Usage holds an amount, or a rate per second, for each Measure.
type Usage [measureCount]float64

// Add adds weight times other to u.
func (u *Usage) Add(other *Usage, weight float64) {
	for measure := range u {
		u[measure] += weight * other[measure]
	}
}

// HasRepeatedSpanShare reports whether u has over 1/MaxLimitCount of the RepeatedSpans of total.
func (u *Usage) HasRepeatedSpanShare(total *Usage) bool {
	return u[RepeatedSpans]*MaxLimitCount > total[RepeatedSpans]
}

// getPerSpan returns the amount of measure for each span, or 0 without spans.
func (u *Usage) getPerSpan(measure Measure) float64 {
	if u[Spans] == 0 {
		return 0
	}
	return u[measure] / u[Spans]
}

// MarshalBinary rounds u up to varints, which take a fifth of the size of floats in a heartbeat.
func (u *Usage) MarshalBinary() (data []byte, err error) {
	for _, amount := range u {
		data = binary.AppendUvarint(data, uint64(math.Ceil(amount)))
	}
	return data, nil
}

// UnmarshalBinary sets the measures that data lacks to zero, and ignores those of a later release.
func (u *Usage) UnmarshalBinary(data []byte) error {
	for measure := range u {
		amount, size := binary.Uvarint(data)
		u[measure], data = float64(amount), data[max(size, 0):]
	}
	return nil
}

// Report describes one node in its last second, or the sum of all nodes.
type Report struct {
	Total Usage `cbor:"1,keyasint"`
	// Services has the services with a Limit, and those with a large part of some measure of Total.
	Services map[string]*Usage `cbor:"2,keyasint,omitempty"`
	// LogFill and MemoryFill are the used parts of the space for logs and for assembly. At 1, spans are refused.
	LogFill    float64 `cbor:"3,keyasint,omitempty"`
	MemoryFill float64 `cbor:"4,keyasint,omitempty"`
	// StoreCapacity is in bytes, and counts every replica.
	StoreCapacity float64 `cbor:"5,keyasint,omitempty"`
	CoreCount     int     `cbor:"6,keyasint,omitempty"`
	// StoreFill is the used part of StoreCapacity.
	StoreFill float64 `cbor:"7,keyasint,omitempty"`
	// DiskFill is 1 less the part of the disk that is left for requests, at the expected peak of the logs. Add omits it.
	DiskFill float64 `cbor:"16,keyasint,omitempty"`
	// AreLinksBehind is true if a shard follows links far later than it stores representatives.
	AreLinksBehind bool `cbor:"12,keyasint,omitempty"`
	// Deliveries has amounts, not rates, so Add omits it. It must be counted once for each EndTime of a process.
	// Format version 5 has it under the key 13, in another layout.
	Deliveries Deliveries `cbor:"15,keyasint,omitempty"`
	EndTime    model.Time `cbor:"14,keyasint,omitempty"`

	// nodeCount is the number of calls of Add.
	nodeCount int
	// maxLogFill is the highest LogFill that Add has seen.
	maxLogFill float64
}

// GetKeepHeadroom returns the part of a node's disk that kept traces may still take. It is negative before they can
// cause a limit, which starts at a StoreFill of 0.8, or a refusal.
func (r *Report) GetKeepHeadroom() float64 {
	const maxStoreFill, maxDiskFill = 0.7, 0.9
	return min((maxStoreFill-r.StoreFill)/2, maxDiskFill-r.DiskFill) // The store has half of the disk.
}

// Add merges the report of one node into r. MemoryFill and StoreFill become the highest. LogFill becomes the second
// highest, because a request is logged on two nodes, and one full disk is no service's fault.
func (r *Report) Add(node *Report) {
	// Storing runs on few cores of a node.
	const maxStoringCores = 4
	r.Total.Add(&node.Total, 1)
	for name, usage := range node.Services {
		if r.Services[name] == nil {
			r.Services[name] = new(Usage)
		}
		r.Services[name].Add(usage, 1)
	}
	r.LogFill, r.maxLogFill = max(r.LogFill, min(r.maxLogFill, node.LogFill)), max(r.maxLogFill, node.LogFill)
	r.MemoryFill, r.StoreFill = max(r.MemoryFill, node.MemoryFill), max(r.StoreFill, node.StoreFill)
	r.AreLinksBehind = r.AreLinksBehind || node.AreLinksBehind
	r.nodeCount++
	r.StoreCapacity += node.StoreCapacity
	r.CoreCount += min(node.CoreCount, maxStoringCores)
}
