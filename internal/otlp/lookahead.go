package otlp

import (
	"unsafe"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/prefetch"
)

const (
	// lookaheadSpans is the number of spans whose hints are read together.
	lookaheadSpans = 64
	// prefetchDistance is the number of spans by which each load of a template's memory precedes the next.
	prefetchDistance = 2
)

// lookahead reads consecutive spans of a ScopeSpans ahead of the scan. A template's bytes are three dependent loads
// away from its span, and thousands are in use, so one span at a time would mostly wait for memory.
type lookahead struct {
	next, count uint
	// spans has noTemplate from count on, as far as a prefetch reaches.
	spans [lookaheadSpans + 2*prefetchDistance]hintedSpan
}

// hintedSpan is the range of a span in its ScopeSpans, and the first template of its key.
type hintedSpan struct {
	start, end uint32
	hinted     *spanTemplate
}

// getMatcher avoids the nil check of &hinted.matcher, which is a load and would wait for the memory to prefetch.
func (s *hintedSpan) getMatcher() *template.Matcher {
	return (*template.Matcher)(unsafe.Add(unsafe.Pointer(s.hinted), unsafe.Offsetof(s.hinted.matcher)))
}

// noTemplate stands for a missing hint. It is constant, and not complete.
var noTemplate = new(spanTemplate)

// readSpans reads the consecutive spans at offset in scope, and reports whether there is one.
func (l *lookahead) readSpans(scope []byte, offset int, table *hintTable) bool {
	var keys [lookaheadSpans]hintKey
	count := 0
	for ; count < lookaheadSpans; count++ {
		start, end := findChild(scope, offset)
		if end == 0 {
			break
		}
		key, _ := computeHints(scope[start:end])
		l.spans[count].start, l.spans[count].end, keys[count], offset = uint32(start), uint32(end), key, end
		prefetch.LoadBytes(table[key.getSetIndex():], 1)
	}
	for index, key := range keys[:count] {
		hinted, _ := table.findTemplate(key, 0)
		if hinted == nil {
			hinted = noTemplate
		}
		l.spans[index].hinted = hinted
	}
	for index := range 2 * prefetchDistance {
		l.spans[count+index].hinted = noTemplate
	}
	for index := range prefetchDistance {
		template.Prefetch(l.spans[index].getMatcher(), l.spans[index+prefetchDistance].getMatcher())
	}
	l.next, l.count = 0, uint(count)
	return count > 0
}

// findChild returns the range of the value of the child at offset in a container. It returns zeros if there is none, or
// if it has 16 KiB or more.
func findChild(container []byte, offset int) (start, end int) {
	if offset+3 > len(container) || container[offset] != tagContainerChild {
		return 0, 0
	}
	start, size := offset+2, int(container[offset+1])
	if size >= 0x80 {
		start, size = start+1, size-0x80+int(container[start])<<7
	}
	if size >= 1<<14 || start+size > len(container) {
		return 0, 0
	}
	return start, start + size
}
