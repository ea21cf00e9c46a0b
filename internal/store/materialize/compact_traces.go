package materialize

import (
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// compactTrace decodes a result of Streams.FetchCompactTraces. It keeps its buffers between traces.
type compactTrace struct {
	id model.TraceID
	// fragments has the compact ones, and spanCount their spans. size bounds the bytes of all fragments as OTLP.
	fragments       []compact.Fragment
	spanCount, size int
	// expanded is empty until expandTrace is called.
	expanded []byte
	expander otlp.Expander
}

func (c *compactTrace) decodeFragments(id model.TraceID, fetched stream.FetchedTrace) error {
	c.id, c.fragments, c.expanded, c.spanCount, c.size = id, c.fragments[:0], c.expanded[:0], 0, 0
	for index, data := range fetched.Fragments {
		if !compact.IsFragment(data) {
			c.size += len(data)
			continue
		}
		c.fragments = slices.Grow(c.fragments, 1)[:len(c.fragments)+1]
		fragment := &c.fragments[len(c.fragments)-1]
		if err := fragment.Decode(data, fetched.Tables[index]); err != nil {
			return err
		}
		c.spanCount, c.size = c.spanCount+fragment.SpanCount, c.size+fragment.Size
	}
	return nil
}

// canStoreUnchanged reports whether the fragments are all compact, have no copy of a span, and are few enough bytes for
// a reader to normalize.
func (c *compactTrace) canStoreUnchanged(source window) bool {
	return len(c.fragments) == len(source.Positions) && c.spanCount == source.SpanCount && c.size <= stored.MaxJoinedSize
}

// expandTrace returns the TracesData of the compact fragments, which is valid until the next decodeFragments.
func (c *compactTrace) expandTrace() (_ []byte, err error) {
	if len(c.expanded) == 0 {
		c.expanded, err = c.expander.ExpandFragments(c.expanded, &c.id, c.fragments)
	}
	return c.expanded, err
}

// expandEach returns fetched, the argument of decodeFragments, with a TracesData in place of each compact fragment.
func (c *compactTrace) expandEach(fetched stream.FetchedTrace) (_ stream.FetchedTrace, err error) {
	remaining := c.fragments
	fetched.Fragments = slices.Clone(fetched.Fragments)
	for index := 0; len(remaining) > 0 && err == nil; index++ {
		if compact.IsFragment(fetched.Fragments[index]) {
			fetched.Fragments[index], err = c.expander.ExpandFragments(nil, &c.id, remaining[:1])
			remaining = remaining[1:]
		}
	}
	return fetched, err
}
