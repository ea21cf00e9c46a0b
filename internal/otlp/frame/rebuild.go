package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/otlp/columns"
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
	if err := d.resetReader(); err != nil {
		return nil, err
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
	reader := &d.reader
	for hasGroup := reader.ReadGroup(); hasGroup; {
		if !reader.HasNewResource {
			return errors.New("its first group has no resource")
		}
		start := len(builder.output)
		err := builder.addContent(d.readContext(reader.Resource, resourceRole))
		for isFirst := true; err == nil && hasGroup && (isFirst || !reader.HasNewResource); isFirst = false {
			err = d.writeGroup(builder)
			hasGroup = reader.ReadGroup()
		}
		if err != nil {
			return err
		}
		builder.encloseField(resourceSpansTag, start)
	}
	if !reader.IsExhausted() {
		return errors.New("the sizes of its columns do not agree with its groups and rows")
	}
	return builder.addContent(nil, nil)
}

func (d *Decoder) writeGroup(builder *requestBuilder) error {
	start := len(builder.output)
	if err := builder.addContent(d.readContext(d.reader.Scope, scopeRole)); err != nil {
		return err
	}
	for d.reader.ReadSpan() {
		spanStart := len(builder.output)
		if err := builder.addContent(d.rebuildSpan()); err != nil {
			return err
		}
		builder.encloseField(childTag, spanStart)
	}
	builder.encloseField(childTag, start)
	return nil
}

func (d *Decoder) rebuildSpan() ([]byte, error) {
	literals, err := d.reader.GetLiterals(d.reader.Span)
	if err != nil || d.reader.Span.ID == columns.Inline {
		return literals, err
	}
	found := d.findEntry(d.reader.Span.ID, templateRole)
	if found == nil {
		return nil, fmt.Errorf("a span refers to ID %d, which is no template", d.reader.Span.ID)
	}
	return d.rebuilder.RebuildSpan(found.content, &d.reader.Values, literals)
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
