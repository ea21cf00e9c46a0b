package frame

import (
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// measureField returns the size of a container's child whose content has size bytes.
func measureField(size int) int { return 1 + protowire.SizeBytes(size) }

// Summarize fills the batch as a scan of the frame's request does, and returns that request's size. It returns false
// if the frame is malformed, or needs the scan of RebuildRequest's result.
func (d *Decoder) Summarize() (requestSize int, isValid bool) {
	if d.hasExternalEntries || !d.target.allowsRecords() || d.decodeRecord() != nil {
		return 0, false
	}
	for groups := range d.iterateResources {
		resourceSize, isValid := d.useResource(groups[0].Resource)
		for ; isValid && len(groups) > 0; groups = groups[1:] {
			var scopeSize int
			scopeSize, isValid = d.summarizeGroup(&groups[0], d.RequestSize-requestSize-resourceSize)
			resourceSize += measureField(scopeSize)
		}
		requestSize += measureField(resourceSize)
		if !isValid || requestSize > d.RequestSize {
			return 0, false
		}
		d.batch.AddServiceSize(measureField(resourceSize))
	}
	d.batch.EndRun()
	return requestSize, requestSize > 0
}

// useResource returns the size of resource.
func (d *Decoder) useResource(resource columns.Reference) (size int, isValid bool) {
	fields, err := d.readContext(resource, resourceRole)
	found := d.entries[resource.EntryIndex]
	if err != nil || found == inlineEntry {
		return len(fields), err == nil && d.validator.ValidateResource(fields)
	}
	d.validator.RestoreResource(found.resource)
	return len(fields), true
}

// summarizeGroup returns the size of the ScopeSpans of group, which is valid only up to maxSize.
func (d *Decoder) summarizeGroup(group *columns.Group, maxSize int) (size int, isValid bool) {
	fields, err := d.readContext(group.Scope, scopeRole)
	if err != nil || d.entries[group.Scope.EntryIndex] == inlineEntry && !d.validator.ValidateScope(fields) {
		return 0, false
	}
	size = len(fields)
	spans := d.reader.Spans[group.Start:group.End]
	for index := range spans {
		spanSize, isValid := d.summarizeSpan(&spans[index])
		size += measureField(spanSize)
		if !isValid || size > maxSize {
			return 0, false
		}
	}
	return size, true
}

// summarizeSpan returns the size of span.
func (d *Decoder) summarizeSpan(span *columns.Span) (size int, isValid bool) {
	found, literals := d.entries[span.EntryIndex], d.reader.GetLiterals(span.Reference)
	values := template.Values{Packed: d.reader.GetPacked(span)}
	d.reader.ReadFixedValues(span, &values)
	if found.role != templateRole {
		return len(literals), found == inlineEntry && len(values.Packed) == 0 && d.validator.AddSpan(literals, values.TraceID)
	}
	size = found.layout.MeasureFixedSpan(&values, literals)
	if size == 0 {
		size = found.layout.MeasureSpan(&values, literals, otlp.IsValidSlot)
	}
	if size == 0 || found.template.IsComplete() {
		return size, size != 0 && d.validator.AddTemplateSpan(&found.template, &values, literals)
	}
	rebuilt, err := d.rebuilder.RebuildSpan(found.content, &values, literals)
	return size, err == nil && d.validator.AddSpan(rebuilt, values.TraceID)
}

// GetRecord follows a successful Summarize. It returns the frame's record with the IDs of the returned dictionary.
func (d *Decoder) GetRecord() (*columns.Record, *otlp.Dictionary) {
	for index, id := range d.ids {
		d.reader.Entries[index].ID = id
	}
	return &d.reader.Record, d.target.Dictionary
}

// BuildPayload follows a successful Summarize. It returns the record to log, in memory from the Allocator.
func (d *Decoder) BuildPayload() (otlp.Payload, error) {
	buffer, err := d.allocator.Allocate(len(d.listing) + len(d.body))
	if err != nil {
		return otlp.Payload{}, err
	}
	record := append(columns.AppendRecordListing(buffer[:0], d.target.id.generation, d.ids), d.body...)
	return otlp.Payload{Compression: otlp.Columns, Data: record, Dictionary: d.target.Dictionary}, nil
}
