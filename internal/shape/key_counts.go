package shape

import (
	"cmp"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// KeyCount is a label with the number of its spans in a flow.
type KeyCount struct {
	LabelKey
	Count int
}

// CountKeys returns the labels of a decoded shape's nodes, without its ignored orphans. A truncated shape needs a
// KeyCounter instead.
func (s *Shape) CountKeys() []KeyCount { return s.countKeys(s.GetLabelKey) }

func (s *Shape) countKeys(getKey func(label int) LabelKey) []KeyCount {
	counts := make([]KeyCount, len(s.Labels))
	for index := range counts {
		counts[index].LabelKey = getKey(index)
	}
	for index, node := range s.Nodes {
		if !s.IsIgnoredOrphan(index) {
			counts[node.Label].Count++
		}
	}
	return slices.DeleteFunc(counts, func(label KeyCount) bool { return label.Count == 0 })
}

// KeyCounter counts the labels of a trace of any size, with 24 bytes a span beyond the memory of a Builder. The zero
// value is ready.
type KeyCounter struct {
	builder Builder
	// spans has the spans that no name rule ignores.
	spans []countedSpan
}

type countedSpan struct {
	key LabelKey
	// identity is equal for the copies of a span.
	identity uint64
}

// AddSpans adds the spans of data, a result of stored.Merger, under rules.
func (c *KeyCounter) AddSpans(data []byte, rules *model.IdentityRules) error {
	c.builder.rules = *rules
	return c.builder.describer.VisitSpans(data, rules, func(span *otlp.SpanDescription) {
		if !span.IsIgnored {
			label := Label{Service: span.Service, Name: span.Operation, Tags: span.Tags, Identity: span.Label}
			c.spans = append(c.spans, countedSpan{key: label.computeKey(), identity: hashIdentity(span)})
		}
		c.builder.addSpan(span)
	})
}

func hashIdentity(span *otlp.SpanDescription) (hash uint64) {
	for _, field := range [...]uint64{span.ID, span.ParentID, span.Label, span.StartTime, span.EndTime} {
		hash = model.MixBits(hash + field)
	}
	return hash
}

// CountKeys returns what Shape.CountKeys would without the limits of the encoding. If the trace is too large for a
// forest, siblings are not merged, and all spans that a name rule ignores are left out, also those with descendants.
func (c *KeyCounter) CountKeys() (counts []KeyCount) {
	if c.builder.trimmed == nil {
		built := c.builder.BuildWithIdentities(0)
		return built.countKeys(func(label int) LabelKey { return built.Labels[label].computeKey() })
	}
	slices.SortFunc(c.spans, func(a, b countedSpan) int {
		return cmp.Or(cmp.Compare(a.key.Text, b.key.Text), cmp.Compare(a.key.Variant, b.key.Variant),
			cmp.Compare(a.identity, b.identity))
	})
	c.spans = slices.Compact(c.spans)
	for _, span := range c.spans {
		if len(counts) == 0 || counts[len(counts)-1].LabelKey != span.key {
			counts = append(counts, KeyCount{LabelKey: span.key})
		}
		counts[len(counts)-1].Count++
	}
	return counts
}
