package summary

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
)

// maxServiceNameSize bounds the names kept for late-span counts.
const maxServiceNameSize = 256

// Service pairs a service.name with its hash.
type Service struct {
	Hash ServiceHash
	Name string
}

// Batch collects the summaries of one request. Call Reset before the first use.
type Batch struct {
	// Runs is the encoded runs, with the ordinal and the arrival offset still zero.
	Runs      []byte
	Services  []Service
	SpanCount int
	// RulesVersion is the model.EpochRules version of the labels.
	RulesVersion uint64
	Layout       Layout

	service ServiceHash
	// openRun is the offset of the last run if more spans can be appended to it, otherwise -1.
	openRun int
}

// Reset empties the batch for a request that is labelled under rules. It keeps the capacity.
func (b *Batch) Reset(rules model.EpochRules) {
	*b = Batch{
		Runs:         b.Runs[:0],
		Services:     b.Services[:0],
		RulesVersion: rules.GetVersion(),
		Layout:       GetLayout(rules),
		openRun:      -1,
	}
}

// SetService sets the service.name of the spans that are added next.
func (b *Batch) SetService(name []byte) {
	hash := ServiceHash(xxh3.Hash(name))
	if len(b.Services) > 0 && hash == b.service {
		return
	}
	b.service, b.openRun = hash, -1
	b.Services = append(b.Services, Service{Hash: hash, Name: string(name[:min(len(name), maxServiceNameSize)])})
}

// AddSpan appends a span of traceID.
func (b *Batch) AddSpan(traceID model.TraceID, span *Span) {
	if b.openRun < 0 || Run(b.Runs[b.openRun:]).GetTraceID() != traceID ||
		b.Runs[b.openRun+countOffset] == maxRunSpans {
		b.openRun = len(b.Runs)
		b.appendHeader(traceID, 0)
	}
	b.Runs[b.openRun+countOffset]++
	b.Runs = appendSpan(b.Runs, b.Layout, span)
	b.SpanCount++
}

// AddLink appends both directions of a link. Call it after AddSpan for the span that has the link.
// A link to source itself or to the zero ID joins nothing and is skipped.
func (b *Batch) AddLink(source, target model.TraceID) {
	if target == source || target == (model.TraceID{}) {
		return
	}
	b.openRun = -1
	b.appendHeader(source, byte(OutgoingLink))
	b.Runs = append(b.Runs, target[:]...)
	b.appendHeader(target, byte(IncomingLink))
	b.Runs = append(b.Runs, source[:]...)
}

func (b *Batch) appendHeader(traceID model.TraceID, count byte) {
	var header [headerSize]byte
	copy(header[:], traceID[:])
	binary.LittleEndian.PutUint32(header[serviceOffset:], uint32(b.service))
	header[countOffset] = count
	b.Runs = append(b.Runs, header[:]...)
}
