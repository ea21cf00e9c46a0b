package otlp

import (
	"unsafe"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/prefetch"
)

const (
	// lookaheadSpans is the number of spans whose hints are read together.
	lookaheadSpans = 64
	// prefetchDistance is the number of spans by which each load of a template's memory precedes the next.
	prefetchDistance = 2
)

// lookahead reads the spans of a request ahead of the scan. A template's bytes are three dependent loads away from its
// span, and thousands are in use, so one span at a time would mostly wait for memory.
type lookahead struct {
	iterator    wire.SpanIterator
	table       *hintTable
	next, count uint
	// templates has the first hinted template of each span. From count on it has noTemplate, as far as prefetches reach.
	templates [lookaheadSpans + 2*prefetchDistance + 1]*spanTemplate
}

func (l *lookahead) setRequest(request []byte, table *hintTable) {
	l.iterator, l.table = wire.NewSpanIterator(request), table
	l.readSpans()
}

// getTemplate returns the template that the next span probably matches.
func (l *lookahead) getTemplate() *spanTemplate { return l.templates[l.next%lookaheadSpans] }

// skipSpan must be called for each span of the request.
func (l *lookahead) skipSpan() {
	ahead := (*[2*prefetchDistance + 1]*spanTemplate)(l.templates[l.next%lookaheadSpans+1:])
	template.Prefetch(ahead[prefetchDistance].getMatcher(), ahead[2*prefetchDistance].getMatcher())
	if l.next++; l.next >= l.count {
		l.readSpans()
	}
}

func (l *lookahead) readSpans() {
	var keys [lookaheadSpans]nameKeys
	count, spans := 0, &l.iterator.Spans
	for ; count < lookaheadSpans; count++ {
		if start, end := wire.FindChild(spans.Data, spans.End); end != 0 {
			spans.Start, spans.End = start, end
		} else if !l.iterator.ReadSpan() {
			break
		}
		keys[count] = computeNameKeys(spans.GetValue())
	}
	// This is guessID, in loops so short that their cache misses overlap.
	var buckets [lookaheadSpans][2]uint64
	for index := range keys[:count] {
		buckets[index][0] = l.table.getBucket(keys[index].withoutSize).Load()
		buckets[index][1] = l.table.getBucket(keys[index].withSize).Load()
	}
	for index := range keys[:count] {
		id := selectID(buckets[index][0], keys[index].withoutSize, columns.Inline)
		l.templates[index] = l.table.templates[selectID(buckets[index][1], keys[index].withSize, id)].Load()
	}
	for index := range 2*prefetchDistance + 1 {
		l.templates[count+index] = noTemplate
		prefetch.LoadValue(l.templates[index])
	}
	for index := range prefetchDistance + 1 {
		template.Prefetch(l.templates[index].getMatcher(), l.templates[index].getMatcher())
	}
	l.next, l.count = 0, uint(count)
}

// getMatcher avoids the nil check of &t.matcher, which is a load and would wait for the memory to prefetch.
func (t *spanTemplate) getMatcher() *template.Matcher {
	return (*template.Matcher)(unsafe.Add(unsafe.Pointer(t), unsafe.Offsetof(t.matcher)))
}
