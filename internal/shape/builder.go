package shape

import (
	"cmp"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// maxSampleSize is the size in bytes to which a Builder trims its spans once they have twice as much.
const maxSampleSize = 8 << 20

// Builder computes the encoded shape of a trace of any size. Only the top of a large forest is encoded, so it
// keeps the roots and the spans that start first. The zero value is ready.
type Builder struct {
	// IsBeforeVersion6 restricts Encode to the encodings that releases before model.FormatVersion6 read.
	IsBeforeVersion6 bool

	spans []otlp.SpanDescription
	size  int
	// trimmed is nil until trimSpans has removed a span.
	trimmed   omittedServices
	rules     model.IdentityRules
	describer otlp.Describer
	forest    forest
	encoded   []byte
}

// Reset prepares b for another trace.
func (b *Builder) Reset() { b.spans, b.size, b.trimmed = b.spans[:0], 0, nil }

// AddSpans adds the spans of data, a result of stored.Merger, under rules.
func (b *Builder) AddSpans(data []byte, rules *model.IdentityRules) error {
	b.rules = *rules
	return b.describer.VisitSpans(data, rules, b.addSpan)
}

func (b *Builder) addSpan(span *otlp.SpanDescription) {
	b.size += shortenStrings(span, false)
	b.spans = append(b.spans, *span)
	if b.size > 2*maxSampleSize {
		b.trimSpans()
	}
}

// shortenStrings cuts the strings of span beyond what AppendEncoding reads, and returns its approximate size in bytes.
// With needsCopy, span then shares no memory with other spans.
func shortenStrings(span *otlp.SpanDescription, needsCopy bool) int {
	const spanOverhead, stringOverhead = 80, 16
	size := spanOverhead
	shortenString := func(text *string) {
		if needsCopy || len(*text) > maxStringSize+1 {
			*text = strings.Clone((*text)[:min(len(*text), maxStringSize+1)])
		}
		size += stringOverhead + len(*text)
	}
	span.Name = ""
	if needsCopy {
		span.Tags = slices.Clone(span.Tags)
	}
	shortenString(&span.Service)
	shortenString(&span.Operation)
	for index := range span.Tags {
		shortenString(&span.Tags[index].Value)
	}
	return size
}

func (b *Builder) trimSpans() {
	slices.SortStableFunc(b.spans, func(left, right otlp.SpanDescription) int {
		return cmp.Or(cmp.Compare(min(left.ParentID, 1), min(right.ParentID, 1)),
			cmp.Compare(left.StartTime, right.StartTime))
	})
	keptCount := 0
	for b.size = 0; b.size < maxSampleSize; keptCount++ {
		b.size += shortenStrings(&b.spans[keptCount], true)
	}
	for _, span := range b.spans[keptCount:] {
		b.trimmed = b.trimmed.addService(strings.Clone(span.Service), span.ParentID == 0)
	}
	b.spans = slices.Delete(b.spans, keptCount, len(b.spans))
}

// Encode returns the stored form of the shape of a trace with spanCount distinct spans, in a band of the rules of
// AddSpans. It is valid until Reset.
func (b *Builder) Encode(spanCount, durationBand int) []byte {
	b.forest.keepsIdentities = !b.IsBeforeVersion6
	built := b.buildShape(spanCount)
	built.DurationThreshold = b.rules.GetBandThreshold(durationBand)
	if b.IsBeforeVersion6 {
		b.encoded = built.appendVersion(b.encoded[:0], truncatedVersion)
	} else {
		b.encoded = built.AppendEncoding(b.encoded[:0])
	}
	return b.encoded
}

// BuildWithIdentities returns the shape of a trace with spanCount distinct spans, with Label.Identity. It is valid
// until Reset.
func (b *Builder) BuildWithIdentities(spanCount int) *Shape {
	b.forest.keepsIdentities = true
	return b.buildShape(spanCount)
}

// CopyDurations sets Node.Duration and Label.Identity in stored, the decoded shape of b's trace. It returns false if
// stored has another order, as shapes of earlier releases can.
func (b *Builder) CopyDurations(stored *Shape) bool {
	built := b.BuildWithIdentities(stored.SpanCount)
	nodes := built.Nodes[:min(len(built.Nodes), len(stored.Nodes))]
	if !slices.EqualFunc(nodes, stored.Nodes, func(x, y Node) bool { return x.Label == y.Label && x.Parent == y.Parent }) {
		return false
	}
	copy(stored.Nodes, nodes)
	for index := range stored.Labels {
		stored.Labels[index].Identity = built.Labels[index].Identity
	}
	return true
}

func (b *Builder) buildShape(spanCount int) *Shape {
	built := b.forest.buildShape(b.spans, b.rules.MaxSiblingCount)
	if b.trimmed != nil {
		built.SpanCount, built.omitted = spanCount, built.omitted.addServices(b.trimmed)
		// A kept span leaves the shape too if its ancestor is trimmed, or if it is ignored and its descendants are.
		for index := range b.spans {
			built.omitted = built.omitted.addService(b.spans[index].Service, false)
		}
		// The parents of orphans may only have been trimmed.
		hasRoot, nodes := built.Nodes[0].Parent == RootParent, built.Nodes
		built.removeSubtrees(func(index int) bool { return hasRoot && nodes[index].Parent == OrphanParent })
		if hasRoot {
			built.top.ignoredOrphans = nil
		}
	}
	return built
}
