package frame

import (
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
)

// measureField returns the size of a container's child whose content has size bytes.
func measureField(size int) int { return 1 + protowire.SizeBytes(size) }

// Summarize fills the batch as a scan of the frame's request does, and returns that request's size. It returns false
// if the frame is malformed, or needs the scan of RebuildRequest's result.
func (d *Decoder) Summarize() (requestSize int, isValid bool) {
	reader := &d.reader
	hasGroup := reader.ReadGroup()
	if d.hasExternalEntries || !hasGroup || !reader.HasNewResource {
		return 0, false
	}
	for hasGroup {
		resourceSize, isValid := d.useResource()
		for isFirst := true; isValid && hasGroup && (isFirst || !reader.HasNewResource); isFirst = false {
			var scopeSize int
			scopeSize, isValid = d.summarizeGroup(d.RequestSize - requestSize - resourceSize)
			resourceSize += measureField(scopeSize)
			hasGroup = reader.ReadGroup()
		}
		requestSize += measureField(resourceSize)
		if !isValid || requestSize > d.RequestSize {
			return 0, false
		}
		d.batch.AddServiceSize(measureField(resourceSize))
	}
	d.batch.EndRun()
	return requestSize, reader.IsExhausted()
}

// useResource returns the size of the current group's resource.
func (d *Decoder) useResource() (size int, isValid bool) {
	fields, err := d.readContext(d.reader.Resource, resourceRole)
	if err != nil || d.reader.Resource.ID == columns.Inline {
		return len(fields), err == nil && d.validator.ValidateResource(fields)
	}
	d.validator.RestoreResource(d.entries[d.reader.Resource.ID].resource)
	return len(fields), true
}

// summarizeGroup returns the size of the current group's ScopeSpans, which is valid only with a span and up to maxSize.
func (d *Decoder) summarizeGroup(maxSize int) (size int, isValid bool) {
	reader := &d.reader
	fields, err := d.readContext(reader.Scope, scopeRole)
	if err != nil || reader.Scope.ID == columns.Inline && !d.validator.ValidateScope(fields) {
		return 0, false
	}
	size = len(fields)
	for reader.ReadSpan() {
		spanSize, isValid := d.summarizeSpan()
		size += measureField(spanSize)
		if !isValid || size > maxSize {
			return 0, false
		}
	}
	return size, size > len(fields) && reader.GetError() == nil
}

// summarizeSpan returns the size of the current span.
func (d *Decoder) summarizeSpan() (size int, isValid bool) {
	values := &d.reader.Values
	literals, err := d.reader.GetLiterals(d.reader.Span)
	if err != nil {
		return 0, false
	}
	if d.reader.Span.ID == columns.Inline {
		return len(literals), len(values.Packed) == 0 && d.validator.AddSpan(literals, values.TraceID)
	}
	found := d.findEntry(d.reader.Span.ID, templateRole)
	if found == nil || !found.layout.AcceptsValues(values, literals, otlp.IsValidSlot) {
		return 0, false
	}
	if found.template.IsComplete() {
		return found.layout.GetSpanSize(len(literals)), d.validator.AddTemplateSpan(&found.template, values)
	}
	span, err := d.rebuilder.RebuildSpan(found.content, values, literals)
	return len(span), err == nil && d.validator.AddSpan(span, values.TraceID)
}

// BuildPayload follows a successful Summarize. It returns the record to log, in memory from the Allocator.
func (d *Decoder) BuildPayload() (otlp.Payload, error) {
	buffer, err := d.allocator.Allocate(d.reader.GetMaxRenumberedSize())
	if err != nil {
		return otlp.Payload{}, err
	}
	record := columns.AppendRenumbered(buffer[:0], d.record, d.target.id.generation, d.ids)
	return otlp.Payload{Compression: otlp.Columns, Data: record, Dictionary: d.target.Dictionary}, nil
}
