package summary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// maxServiceNameSize bounds the names kept for late-span counts.
	maxServiceNameSize = 256
	serviceHashMask    = 1<<(8*serviceHashSize) - 1
	// maxRunSize is that of format version 5, whose runs are larger.
	maxRunSize = headerSize + serviceHashSize + maxRunSpans*(durationSize+2*idSize+digestSize+int(DualLabel))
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

// NewTruncatedService returns the Service for a name of any size.
func NewTruncatedService(name []byte) Service {
	return NewService(string(name[:min(len(name), maxServiceNameSize)]))
}

// Batch collects the summaries of one request. Call Reset before the first span and EndRun after the last.
type Batch struct {
	// In Section, no template is shared, and the ordinal and the arrival offset are still zero.
	Section
	Services []Service
	// ServiceSizes has the bytes of the ResourceSpans of each element of Services, if the scan has measured them.
	ServiceSizes []int
	SpanCount    int
	// RulesVersion is the model.EpochRules version of the labels.
	RulesVersion uint64
	// ArrivalDeadline, unless zero, is the latest arrival time with which the request may be logged.
	ArrivalDeadline model.Time
	// HasIgnoreFlags is that of the model.EpochRules. The caller of AddSpan must then call Span.SetIgnoreFlags.
	HasIgnoreFlags bool

	service ServiceHash
	// The open run is not encoded yet, because the parent of one of its spans may follow.
	openTraceID   model.TraceID
	openCount     int
	openSpans     [maxRunSpans]Span
	openDurations [maxRunSpans]time.Duration
	openMatches   uint32
	isVersion5    bool
}

// Reset empties the batch for a request that is labelled under rules. It keeps the capacity.
func (b *Batch) Reset(rules model.EpochRules) {
	b.Section, b.Services = Section{Runs: b.Runs[:0], Layout: GetLayout(rules)}, b.Services[:0]
	b.RulesVersion, b.SpanCount, b.service, b.openCount = rules.GetVersion(), 0, 0, 0
	b.HasIgnoreFlags, b.ArrivalDeadline, b.ServiceSizes = rules.HasIgnoreFlags(), 0, b.ServiceSizes[:0]
	b.isVersion5, b.openMatches = rules.IsVersion5, 0
}

// SetService sets the service.name of the spans that are added next.
func (b *Batch) SetService(name []byte) {
	if len(b.Services) == 0 || b.Services[len(b.Services)-1].Name != string(name) {
		b.SetKnownService(NewTruncatedService(name))
	}
}

// SetKnownService is SetService for a result of NewTruncatedService.
func (b *Batch) SetKnownService(service Service) {
	if len(b.Services) == 0 || b.Services[len(b.Services)-1] != service {
		b.EndRun()
		b.Services, b.service = append(b.Services, service), service.Hash
		b.ServiceSizes = append(b.ServiceSizes, 0)
	}
}

// AddServiceSize adds size bytes to the service of the last span.
func (b *Batch) AddServiceSize(size int) { b.ServiceSizes[len(b.ServiceSizes)-1] += size }

// AddSpan adds a span of traceID that lasts durationNanos, or has no duration if that exceeds math.MaxInt64. The
// caller sets the fields of the result.
func (b *Batch) AddSpan(traceID *model.TraceID, durationNanos uint64) *Span {
	if *traceID != b.openTraceID || b.openCount == maxRunSpans {
		b.EndRun()
		b.openTraceID = *traceID
	}
	index := b.openCount
	b.openDurations[index], b.openCount, b.SpanCount = time.Duration(durationNanos), index+1, b.SpanCount+1
	return &b.openSpans[index]
}

// AddMatches records that the last added span matches the keep rules whose bits are set in mask.
func (b *Batch) AddMatches(mask uint32) { b.openMatches |= mask }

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
	spans, start := b.openSpans[:b.openCount], len(b.Runs)
	if len(spans) == 0 {
		return
	}
	b.Runs = slices.Grow(b.Runs, maxRunSize)
	run := (*[maxRunSize]byte)(b.Runs[start : start+maxRunSize])
	*Run(run[:]).GetTraceID() = b.openTraceID
	Run(run[:]).SetRequest(0, 0)
	var codes [maxRunSpans]byte
	var templateOffset int
	if b.isVersion5 {
		templateOffset = b.encodeVersion5Spans(run[:], &codes)
	} else {
		templateOffset = b.encodeSpans(run, &codes)
	}
	template := run[templateOffset:]
	labels := template[serviceHashSize+len(spans):]
	setWord(template, 0, uint64(b.service)) // The loop overwrites the bytes after serviceHashSize.
	for index := range spans {
		template[serviceHashSize+index] = codes[index]
		setWord(labels, index, spans[index].Label)
		if b.Layout == DualLabel {
			setWord(labels, len(spans)+index, spans[index].PreviousLabel)
		}
	}
	b.Runs = b.Runs[:start+templateOffset+b.Layout.getTemplateSize(len(spans))]
	b.openCount, b.openMatches = 0, 0
}

// encodeSpans writes the open run from its counts up to its template, and returns the offset of that. It sets the
// template's codes.
func (b *Batch) encodeSpans(run *[maxRunSize]byte, codes *[maxRunSpans]byte) (offset int) {
	spans, ids := b.openSpans[:b.openCount], run[headerSize:]
	for index := range spans {
		setWord(ids, index, spans[index].ID)
	}
	idCount := len(spans)
	for index := range spans {
		parentID, parentNumber := spans[index].ParentID, 0
		for candidate := range idCount {
			if getWord(ids, candidate) == parentID {
				parentNumber = candidate + 1
			}
		}
		// isOuter is 1 for a parent that is neither found nor zero. A branch would be unpredictable.
		isOuter := int(uint64(parentNumber-1) & (parentID | -parentID) >> 63)
		setWord(ids, idCount, parentID)
		idCount += isOuter
		parentNumber |= idCount & -isOuter
		codes[index] = byte(spans[index].Class&kindMask)<<parentBits | byte(parentNumber)
	}
	run[countsOffset], run[flagsOffset] = byte((idCount-len(spans))<<spanCountBits+len(spans)), version6Flag
	offset = headerSize + idCount*idSize
	var ignored uint32
	for index := range spans {
		span := &spans[index]
		duration := model.EncodeSpanDuration(b.openDurations[index])
		// Each write extends into the next field.
		binary.LittleEndian.PutUint64(run[offset:], uint64(span.TimeDigest))
		binary.LittleEndian.PutUint32(run[offset+digestBits/8:],
			uint32(span.Class>>kindBits)<<model.SpanDurationBits|uint32(duration))
		offset += timesSize
		ignored |= uint32(span.TimeDigest>>ignoreShift) << (2 * index)
	}
	if ignored != 0 && b.HasIgnoreFlags {
		offset = writeOption(run, offset, ignoreOption, ignored)
	}
	if b.openMatches != 0 {
		offset = writeOption(run, offset, matchesOption, b.openMatches)
	}
	return offset
}

// writeOption writes the optional field that flag marks, and returns the offset after it.
func writeOption(run *[maxRunSize]byte, offset int, flag byte, value uint32) int {
	run[flagsOffset] |= flag
	binary.LittleEndian.PutUint32(run[offset:], value)
	return offset + optionSize
}
