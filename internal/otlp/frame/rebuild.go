package frame

import (
	"encoding/binary"
	"fmt"
	"slices"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// The tags of TracesData.resource_spans, and of the children of a ResourceSpans or a ScopeSpans.
const (
	resourceSpansTag = 1<<3 | 2
	childTag         = 2<<3 | 2
)

// maxPrefixesSize bounds the tags and lengths that requestBuilder adds after it has checked the size.
const maxPrefixesSize = 3 * (1 + binary.MaxVarintLen32)

// requestBuilder writes a request of up to maxSize bytes into the capacity of output.
type requestBuilder struct {
	output  []byte
	maxSize int
}

// RebuildRequest returns the request that the frame stands for, in memory from the Allocator. It is not validated.
func (d *Decoder) RebuildRequest() ([]byte, error) {
	if err := d.decodeRecord(); err != nil {
		return nil, newFormatError("%w", err)
	}
	buffer, err := d.allocator.Allocate(d.RequestSize + maxPrefixesSize)
	if err != nil {
		return nil, err
	}
	builder := requestBuilder{output: buffer[:0], maxSize: d.RequestSize}
	if err := d.writeResources(&builder); err != nil {
		d.allocator.Free(buffer)
		return nil, newFormatError("%w", err)
	}
	return builder.output, nil
}

func (d *Decoder) writeResources(builder *requestBuilder) error {
	for groups := range d.iterateResources {
		start := len(builder.output)
		err := builder.addContent(d.readContext(groups[0].Resource, resourceRole))
		for ; err == nil && len(groups) > 0; groups = groups[1:] {
			err = d.writeGroup(builder, groups[0])
		}
		if err != nil {
			return err
		}
		builder.encloseField(resourceSpansTag, start)
	}
	return builder.addContent(nil, nil)
}

func (d *Decoder) writeGroup(builder *requestBuilder, group columns.Group) error {
	start := len(builder.output)
	if err := builder.addContent(d.readContext(group.Scope, scopeRole)); err != nil {
		return err
	}
	for index := group.Start; index < group.End; index++ {
		spanStart := len(builder.output)
		if err := builder.addContent(d.rebuildSpan(&d.reader.Spans[index])); err != nil {
			return err
		}
		builder.encloseField(childTag, spanStart)
	}
	builder.encloseField(childTag, start)
	return nil
}

func (d *Decoder) rebuildSpan(span *columns.Span) ([]byte, error) {
	found, literals := d.entries[span.EntryIndex], d.reader.GetLiterals(span.Reference)
	if found == inlineEntry {
		return literals, nil
	}
	if found.role != templateRole {
		return nil, fmt.Errorf("a span refers to entry %d, which is no template", span.EntryIndex)
	}
	values := template.Values{Packed: d.reader.GetPacked(span)}
	d.reader.ReadFixedValues(span, &values)
	return d.rebuilder.RebuildSpan(found.content, &values, literals)
}

// addContent appends content, unless its reader has failed with err.
func (b *requestBuilder) addContent(content []byte, err error) error {
	if err != nil {
		return err
	}
	if len(b.output)+len(content) > b.maxSize {
		return fmt.Errorf("its request exceeds the declared size of %d bytes", b.maxSize)
	}
	b.output = append(b.output, content...)
	return nil
}

// encloseField makes the bytes from start on the content of a field.
func (b *requestBuilder) encloseField(tag byte, start int) {
	var buffer [1 + binary.MaxVarintLen32]byte
	prefix := binary.AppendUvarint(append(buffer[:0], tag), uint64(len(b.output)-start))
	b.output = slices.Insert(b.output, start, prefix...)
}
