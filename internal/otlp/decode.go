package otlp

import (
	"errors"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

var errMalformedTemplate = errors.New("malformed template")

// DefinitionReader returns the content of an entry that a record of Columns refers to. It must never change.
type DefinitionReader func(generation uint32, id columns.EntryID) ([]byte, error)

// columnDecoder rebuilds parts of one record of Columns.
type columnDecoder struct {
	columns.Reader
	readDefinition DefinitionReader
	rebuilder      template.Rebuilder
}

// decodeContext returns the fields of a resource or a scope.
func (d *columnDecoder) decodeContext(context columns.Reference) ([]byte, error) {
	if context.ID == columns.Inline {
		return d.GetLiterals(context)
	}
	return d.readDefinition(d.Generation, context.ID)
}

// prefetchTemplates overlaps the cache misses of the spans at cursors. decodeSpan reports any error.
func (d *columnDecoder) prefetchTemplates(cursors []columns.Cursor) {
	for index := range cursors {
		if id := d.GetTemplateID(&cursors[index]); id != columns.Inline {
			definition, err := d.readDefinition(d.Generation, id)
			if err != nil {
				return
			}
			prefetch.LoadBytes(definition, min(len(definition), maxPrefetchSize))
		}
	}
}

// decodeSpan returns the current span, which is valid until the next call.
func (d *columnDecoder) decodeSpan() ([]byte, error) {
	literals, err := d.GetLiterals(d.Span)
	if err != nil || d.Span.ID == columns.Inline {
		return literals, err
	}
	definition, err := d.readDefinition(d.Generation, d.Span.ID)
	if err != nil {
		return nil, err
	}
	return d.rebuilder.RebuildSpan(definition, &d.Values, literals)
}

// ColumnScanner derives the summaries of the Columns records of one log. They equal those that the scan of each
// request gives under the same rules, whatever rules its writer had.
type ColumnScanner struct {
	// IsSelected, unless nil, lets ScanRecord omit the spans of the other traces. It omits no link.
	IsSelected func(*model.TraceID) bool

	state   scanState
	rules   model.EpochRules
	decoder columnDecoder
	// tables is indexed by generation.
	tables map[uint32]*derivedTable
	table  *derivedTable
}

// derivedTable has the entries that were used so far, by ID.
type derivedTable struct {
	entries []*derivedEntry
	// isComplete repeats that field of entries, so that omitting a span does not miss the processor's cache.
	isComplete []bool
}

// derivedEntry is a template or a resource.
type derivedEntry struct {
	templateSummary
	resource *resourceSummary
}

// NewColumnScanner returns a scanner for the log whose entries readDefinition provides.
func NewColumnScanner(rules model.EpochRules, readDefinition DefinitionReader) (*ColumnScanner, error) {
	c := &ColumnScanner{rules: rules, tables: map[uint32]*derivedTable{}}
	c.decoder.readDefinition = readDefinition
	return c, c.state.setRules(rules)
}

// ScanRecord replaces the content of batch with the summaries of record.
func (c *ColumnScanner) ScanRecord(record []byte, batch *summary.Batch) error {
	batch.Reset(c.rules)
	c.state.batch = batch
	decoder := &c.decoder
	err := decoder.Reset(record)
	if c.table = c.tables[decoder.Generation]; c.table == nil {
		c.table = new(derivedTable)
		c.tables[decoder.Generation] = c.table
	}
	for isFirst := true; err == nil && decoder.ReadGroup(); isFirst = false {
		if decoder.HasNewResource || isFirst {
			err = c.useResource()
		}
		for err == nil && decoder.ReadSpan() {
			if c.canOmitSpan() {
				batch.EndRun()
			} else {
				err = c.scanSpan()
			}
		}
	}
	batch.EndRun()
	return errors.Join(err, decoder.GetError())
}

func (c *ColumnScanner) locateEntry(id columns.EntryID) **derivedEntry {
	table := c.table
	if addedCount := int(id) + 1 - len(table.entries); addedCount > 0 {
		table.entries = append(table.entries, make([]*derivedEntry, addedCount)...)
		table.isComplete = append(table.isComplete, make([]bool, addedCount)...)
	}
	return &table.entries[id]
}

// canOmitSpan reports whether the current span has no links and is not selected.
func (c *ColumnScanner) canOmitSpan() bool {
	id, isComplete := int(c.decoder.Span.ID), c.table.isComplete
	return c.IsSelected != nil && id < len(isComplete) && isComplete[id] &&
		!c.IsSelected((*model.TraceID)(c.decoder.Values.TraceID))
}

func (c *ColumnScanner) useResource() error {
	id := c.decoder.Resource.ID
	entry := c.locateEntry(id)
	if *entry != nil && (*entry).resource != nil {
		c.state.restoreResource((*entry).resource)
		return nil
	}
	fields, err := c.decoder.decodeContext(c.decoder.Resource)
	if err == nil {
		err = c.state.parseContext(resourceSpansMessage, fields)
	}
	if err == nil && id != columns.Inline {
		*entry = &derivedEntry{resource: c.state.saveResource()}
	}
	return err
}

func (c *ColumnScanner) scanSpan() error {
	decoder := &c.decoder
	if id := decoder.Span.ID; id != columns.Inline {
		entry := c.locateEntry(id)
		if *entry == nil {
			definition, err := decoder.readDefinition(decoder.Generation, id)
			if err != nil {
				return err
			}
			*entry = new(derivedEntry)
			if (*entry).templateSummary, err = c.state.summarizeTemplate(definition); err != nil {
				return err
			}
			c.table.isComplete[id] = (*entry).isComplete
		}
		if common := &(*entry).templateSummary; common.isComplete {
			values := &decoder.Values
			c.state.addTemplateSpan(common, values.TraceID, values.SpanID, values.ParentID, values.StartTime, values.EndTime)
			return nil
		}
	}
	span, err := decoder.decodeSpan()
	if err == nil {
		_, err = c.state.summarizeSpan(span)
	}
	return err
}
