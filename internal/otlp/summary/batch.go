package summary

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// maxServiceNameSize bounds the names kept for late-span counts.
	maxServiceNameSize = 256
	serviceHashMask    = 1<<(8*serviceHashSize) - 1
	maxRunSize         = headerSize + serviceHashSize + maxRunSpans*(durationSize+2*idSize+digestSize+int(DualLabel))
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
	// parents is the buffer of EndRun.
	parents runParents
}

// Reset empties the batch for a request that is labelled under rules. It keeps the capacity.
func (b *Batch) Reset(rules model.EpochRules) {
	b.Section, b.Services = Section{Runs: b.Runs[:0], Layout: GetLayout(rules)}, b.Services[:0]
	b.RulesVersion, b.SpanCount, b.service, b.openCount = rules.GetVersion(), 0, 0, 0
	b.HasIgnoreFlags, b.ArrivalDeadline, b.ServiceSizes = rules.HasIgnoreFlags(), 0, b.ServiceSizes[:0]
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
	parents := &b.parents
	parents.resolve(spans, &b.openDurations)
	*Run(run[:]).GetTraceID() = b.openTraceID
	Run(run[:]).SetRequest(0, 0)
	run[countsOffset] = byte(parents.outerCount<<spanCountBits + len(spans))
	parents.writeDurations(run[:])

	ids := run[Run(run[:]).getIDOffset():]
	for index, id := range parents.outerIDs[:parents.outerCount] {
		setWord(ids, len(spans)+index, id)
	}
	digests := ids[(len(spans)+parents.outerCount)*idSize:]
	template := digests[len(spans)*digestSize:]
	labels := template[serviceHashSize+len(spans):]
	setWord(template, 0, uint64(b.service)) // The loop overwrites the bytes after serviceHashSize.
	for index := range spans {
		setWord(ids, index, spans[index].ID)
		setWord(digests, index, uint64(spans[index].TimeDigest))
		template[serviceHashSize+index] = parents.codes[index]
		setWord(labels, index, spans[index].Label)
		if b.Layout == DualLabel {
			setWord(labels, len(spans)+index, spans[index].PreviousLabel)
		}
	}
	b.Runs = b.Runs[:start+maxRunSize-len(template)+b.Layout.getTemplateSize(len(spans))]
	b.openCount = 0
}

// runParents describes the parents of the spans of one run.
type runParents struct {
	codes      [maxRunSpans]byte
	outerCount int
	outerIDs   [maxRunSpans]uint64
	// durations has that of the first root, and then of the longest child of each outer parent. Negative means none.
	durations [1 + maxRunSpans]time.Duration
	hasRoot   bool
}

// resolve replaces the content of p.
func (p *runParents) resolve(spans []Span, durations *[maxRunSpans]time.Duration) {
	p.outerCount, p.hasRoot, p.durations[0] = 0, false, 0
	for index := range spans {
		span, code := &spans[index], -1
		for candidate := range spans {
			if spans[candidate].ID == span.ParentID {
				code = candidate
			}
		}
		switch {
		case span.ParentID == 0 && !p.hasRoot:
			code, p.hasRoot, p.durations[0] = 0, true, durations[index]
		case code < 0 || span.ParentID == span.ID:
			code = hasParentFlag | (len(spans) + p.addOuterChild(span.ParentID, durations[index]))
		default:
			code |= hasParentFlag
		}
		if span.HasError {
			code |= errorFlag
		}
		if span.IsEntry {
			code |= entryFlag
		}
		p.codes[index] = byte(code)
	}
}

// addOuterChild returns the index of parentID among the outer parents.
func (p *runParents) addOuterChild(parentID uint64, duration time.Duration) int {
	index := slices.Index(p.outerIDs[:p.outerCount], parentID)
	if index < 0 || parentID == 0 {
		index = p.outerCount
		p.outerIDs[index], p.durations[1+index] = parentID, -1
		p.outerCount++
	}
	p.durations[1+index] = max(p.durations[1+index], duration)
	return index
}

// writeDurations writes the duration slots and rootSlotFlag. The flags need a slot even in a parent cycle.
func (p *runParents) writeDurations(run Run) {
	durations, flags := p.durations[1:1+p.outerCount], byte(0)
	if p.hasRoot || p.outerCount == 0 {
		durations, flags = p.durations[:1+p.outerCount], rootSlotFlag
	}
	for slot, duration := range durations {
		code := model.NoDuration
		if duration >= 0 {
			code = model.EncodeDuration(duration)
		}
		run.setDuration(slot, code)
	}
	run[flagsOffset] |= flags
}
