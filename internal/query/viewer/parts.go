package viewer

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/wire"
)

// VisitParts passes trace to visit as TracesData messages, each of which is valid during the call. Every resource has
// the ListResourceTags, every span a distinct ID, and no resource, scope or status is absent: Grafana dereferences
// those without a check, and omits the spans of a resource without attributes.
func VisitParts(ctx context.Context, r *query.Request, trace *records.Trace, visit func(part []byte) error) error {
	rewriter, freeMemory, err := RetainIDRewriter(ctx, r, trace.Spans)
	defer freeMemory()
	if err != nil {
		return err
	}
	tags, completer := ListResourceTags(trace, r.State.Settings), &completer{rewriter: rewriter}
	return trace.Spans.VisitParts(records.MaxPartSize, func(part []byte) error {
		const copyCount = 4
		r.RecordProgress()
		return query.RunConversion(ctx, copyCount*len(part), func() error {
			return visit(stored.SetResourceAttributes(completer.completePart(part), tags))
		})
	})
}

// WriteJSON appends the ResourceSpans of VisitParts to the open array of output. render is an encoder of package otlp.
func WriteJSON(
	ctx context.Context, r *query.Request, output *query.ResponseStream, trace *records.Trace,
	render func(flush otlpjson.Flusher, output, data []byte) ([]byte, error),
) error {
	return VisitParts(ctx, r, trace, func(part []byte) error {
		err := output.BeginElement()
		if err != nil {
			return err
		}
		var writeError error
		output.Buffer, err = render(output.NewFlusher(&writeError), output.Buffer, part)
		return cmp.Or(err, writeError)
	})
}

// completer adds the missing scopes and statuses to the parts of one trace, in order, and applies rewriter.
type completer struct {
	rewriter  *IDRewriter
	spanCount int
}

func (c *completer) completePart(part wire.Message) []byte {
	completeScope := func(output []byte, scopeSpans wire.Message) []byte {
		return appendContainer(output, scopeSpans, c.completeSpan)
	}
	output := make([]byte, 0, len(part)+len(part)/8)
	for resourceSpans := range part.IterateMessages(wire.ResourceSpansField) {
		output = appendNested(output, wire.ResourceSpansField, func(output []byte) []byte {
			return appendContainer(output, resourceSpans, completeScope)
		})
	}
	return output
}

// appendContainer appends a ResourceSpans or a ScopeSpans, with a header even if container has none.
func appendContainer(output []byte, container wire.Message, appendChild func([]byte, wire.Message) []byte) []byte {
	output = appendBytes(output, wire.HeaderField, container.GetField(wire.HeaderField).Data)
	for len(container) > 0 {
		field, rest := container.ReadField()
		if field.Number == wire.ChildField {
			output = appendNested(output, field.Number, func(output []byte) []byte { return appendChild(output, field.Data) })
		} else if field.Number != wire.HeaderField {
			output = append(output, container[:len(container)-len(rest)]...)
		}
		container = rest
	}
	return output
}

// completeSpan appends fields to span. A decoder takes the last occurrence of an ID.
func (c *completer) completeSpan(output []byte, span wire.Message) []byte {
	edit := c.rewriter.TakeEdit(c.spanCount)
	c.spanCount++
	output = append(output, span...)
	if span.GetField(wire.StatusField).Number == 0 {
		output = appendBytes(output, wire.StatusField, nil)
	}
	if edit.ParentID != 0 {
		output = appendBytes(output, wire.ParentIDField, binary.BigEndian.AppendUint64(nil, edit.ParentID))
	}
	if edit.ID != 0 {
		value := appendBytes(nil, wire.StringField, hex.AppendEncode(nil, span.GetField(wire.SpanIDField).Data))
		attribute := appendBytes(appendBytes(nil, wire.KeyField, []byte(SharedIDKey)), wire.ValueField, value)
		output = appendBytes(output, wire.SpanAttributeField, attribute)
		output = appendBytes(output, wire.SpanIDField, binary.BigEndian.AppendUint64(nil, edit.ID))
	}
	return output
}

func appendBytes(output []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(output, number, protowire.BytesType), data)
}

// appendNested appends a field whose content is what appendContent appends.
func appendNested(output []byte, number protowire.Number, appendContent func([]byte) []byte) []byte {
	output = protowire.AppendTag(output, number, protowire.BytesType)
	start := len(output)
	output = appendContent(output)
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(output, start, protowire.AppendVarint(length[:0], uint64(len(output)-start))...)
}
