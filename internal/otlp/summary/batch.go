package summary

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// maxServiceNameSize bounds the names kept for late-span counts.
	maxServiceNameSize = 256
	serviceHashMask    = 1<<(8*serviceHashSize) - 1
	maxRunSize         = headerSize + serviceHashSize + maxRunSpans*(2*idSize+digestSize+int(DualLabel))
)

// ServiceHash stands for a service.name in late-span counts. It is not part of flow identity.
type ServiceHash uint64

// Service pairs a service.name with its hash.
type Service struct {
	Hash ServiceHash
	Name string
}

// NewService returns the Service for a name of at most maxServiceNameSize bytes.
func NewService(name string) Service {
	return Service{Hash: ServiceHash(xxh3.HashString(name)) & serviceHashMask, Name: name}
}

// Batch collects the summaries of one request. Call Reset before the first span and EndRun after the last.
type Batch struct {
	// In Section, no template is shared, and the ordinal and the arrival offset are still zero.
	Section
	Services  []Service
	SpanCount int
	// RulesVersion is the model.EpochRules version of the labels.
	RulesVersion uint64

	service ServiceHash
	// The open run is not encoded yet, because the parent of one of its spans may follow.
	openTraceID  model.TraceID
	openSpans    []Span
	rootDuration model.BinIndex
}

// Reset empties the batch for a request that is labelled under rules. It keeps the capacity.
func (b *Batch) Reset(rules model.EpochRules) {
	*b = Batch{
		Section:      Section{Runs: b.Runs[:0], Layout: GetLayout(rules)},
		Services:     b.Services[:0],
		RulesVersion: rules.GetVersion(),
		openSpans:    b.openSpans[:0],
	}
}

// SetService sets the service.name of the spans that are added next.
func (b *Batch) SetService(name []byte) {
	name = name[:min(len(name), maxServiceNameSize)]
	if len(b.Services) > 0 && b.Services[len(b.Services)-1].Name == string(name) {
		return
	}
	b.EndRun()
	service := NewService(string(name))
	b.Services, b.service = append(b.Services, service), service.Hash
}

// AddSpan adds a span of traceID. durationNanos matters only for a root.
func (b *Batch) AddSpan(traceID *model.TraceID, span Span, durationNanos uint64) {
	if *traceID != b.openTraceID || len(b.openSpans) == maxRunSpans {
		b.EndRun()
		b.openTraceID = *traceID
	}
	b.openSpans = append(b.openSpans, span)
	b.SpanCount++
	if span.ParentID == 0 {
		b.rootDuration = max(b.rootDuration, model.GetBinIndex(time.Duration(min(durationNanos, math.MaxInt64))))
	}
}

// AddLink adds both directions of a link of a span of source. A link to source itself or to the zero
// ID joins nothing and is skipped.
func (b *Batch) AddLink(source, target model.TraceID) {
	if target != source && target != (model.TraceID{}) {
		b.appendLink(OutgoingLink, source, target)
		b.appendLink(IncomingLink, target, source)
	}
}

func (b *Batch) appendLink(kind Kind, traceID, linkedID model.TraceID) {
	var run [linkSize]byte
	copy(run[:], traceID[:])
	run[countsOffset] = byte(kind)
	copy(run[headerSize:], linkedID[:])
	b.Runs = append(b.Runs, run[:]...)
}

// EndRun encodes the spans that are not yet in Runs.
func (b *Batch) EndRun() {
	spans, start := b.openSpans, len(b.Runs)
	if len(spans) == 0 {
		return
	}
	b.Runs = slices.Grow(b.Runs, maxRunSize)
	run := (*[maxRunSize]byte)(b.Runs[start : start+maxRunSize])
	var codes [maxRunSpans]byte
	idCount := encodeIDs(run[headerSize:], spans, &codes)
	*Run(run[:]).GetTraceID() = b.openTraceID
	Run(run[:]).SetRequest(0, 0)
	run[countsOffset], run[durationOffset] = byte((idCount-len(spans))<<spanCountBits+len(spans)), byte(b.rootDuration)

	digests := run[headerSize+idCount*idSize:]
	template := digests[len(spans)*digestSize:]
	labels := template[serviceHashSize+len(spans):]
	setWord(template, 0, uint64(b.service)) // The loop overwrites the bytes after serviceHashSize.
	for index := range spans {
		setWord(digests, index, uint64(spans[index].TimeDigest))
		template[serviceHashSize+index] = codes[index]
		setWord(labels, index, spans[index].Label)
		if b.Layout == DualLabel {
			setWord(labels, len(spans)+index, spans[index].PreviousLabel)
		}
	}
	b.Runs = b.Runs[:start+maxRunSize-len(template)+b.Layout.getTemplateSize(len(spans))]
	b.openSpans, b.rootDuration = spans[:0], 0
}

// encodeIDs writes the IDs of a run and the parent codes of its spans, and returns the number of IDs.
func encodeIDs(ids []byte, spans []Span, codes *[maxRunSpans]byte) (idCount int) {
	idCount = len(spans)
	for index := range spans {
		span, code := &spans[index], idCount
		setWord(ids, index, span.ID)
		for candidate := range spans {
			if spans[candidate].ID == span.ParentID {
				code = candidate
			}
		}
		switch {
		case span.ParentID == 0:
			code = 0
		case code == idCount:
			setWord(ids, idCount, span.ParentID)
			idCount++
			fallthrough
		default:
			code |= hasParentFlag
		}
		if span.HasError {
			code |= errorFlag
		}
		codes[index] = byte(code)
	}
	return idCount
}
