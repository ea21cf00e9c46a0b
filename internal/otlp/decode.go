package otlp

import (
	"errors"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

var errMalformedTemplate = errors.New("malformed template")

const maxTemplatePrefetchSize = 2 << 10

// DefinitionReader returns the content of an entry that a record of Columns refers to. It must never change.
type DefinitionReader func(generation uint32, id columns.EntryID) ([]byte, error)

// columnDecoder rebuilds parts of one record of Columns.
type columnDecoder struct {
	columns.Reader
	readDefinition DefinitionReader
	rebuilder      template.Rebuilder
}

// decodeContext returns the fields of a resource or a scope.
func (d *columnDecoder) decodeContext(context *columns.Reference) ([]byte, error) {
	if id := d.GetID(*context); id != columns.Inline {
		return d.readDefinition(d.Generation, id)
	}
	if err := d.ExpandValues(); err != nil {
		return nil, err
	}
	return d.GetLiterals(*context), nil
}

// prefetchTemplates overlaps the cache misses of the spans at indexes. decodeSpan reports any error.
func (d *columnDecoder) prefetchTemplates(indexes []uint32) {
	for _, index := range indexes {
		if id := d.GetID(d.Spans[index].Reference); id != columns.Inline {
			definition, err := d.readDefinition(d.Generation, id)
			if err != nil {
				return
			}
			prefetch.LoadBytes(definition, min(len(definition), maxTemplatePrefetchSize))
		}
	}
}

// readSpan sets values, and returns the other arguments of template.Rebuilder.RebuildSpan. If definition is nil,
// literals is the whole span.
func (d *columnDecoder) readSpan(span *columns.Span, values *template.Values) (definition, literals []byte, err error) {
	if err := d.ExpandValues(); err != nil {
		return nil, nil, err
	}
	d.ReadFixedValues(span, values)
	values.Packed = d.GetPacked(span)
	if id := d.GetID(span.Reference); id != columns.Inline {
		definition, err = d.readDefinition(d.Generation, id)
	}
	return definition, d.GetLiterals(span.Reference), err
}

// decodeSpan returns the bytes of span, which are valid until the next call.
func (d *columnDecoder) decodeSpan(span *columns.Span) ([]byte, error) {
	var values template.Values
	definition, literals, err := d.readSpan(span, &values)
	if err != nil || d.GetID(span.Reference) == columns.Inline {
		return literals, err
	}
	return d.rebuilder.RebuildSpan(definition, &values, literals)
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
	if err := decoder.DecodeRecord(record); err != nil {
		return err
	}
	if c.table = c.tables[decoder.Generation]; c.table == nil {
		c.table = new(derivedTable)
		c.tables[decoder.Generation] = c.table
	}
	for index := range decoder.Groups {
		if err := c.scanGroup(&decoder.Groups[index]); err != nil {
			return err
		}
	}
	batch.EndRun()
	return nil
}

func (c *ColumnScanner) scanGroup(group *columns.Group) (err error) {
	if group.HasNewResource {
		err = c.useResource(&group.Resource)
	}
	for index := group.Start; index < group.End && err == nil; index++ {
		if span := &c.decoder.Spans[index]; c.canOmitSpan(span) {
			c.state.batch.EndRun()
		} else {
			err = c.scanSpan(span)
		}
	}
	return err
}

func (c *ColumnScanner) locateEntry(id columns.EntryID) **derivedEntry {
	table := c.table
	if addedCount := int(id) + 1 - len(table.entries); addedCount > 0 {
		table.entries = append(table.entries, make([]*derivedEntry, addedCount)...)
		table.isComplete = append(table.isComplete, make([]bool, addedCount)...)
	}
	return &table.entries[id]
}

// canOmitSpan reports whether span has no links and is not selected.
func (c *ColumnScanner) canOmitSpan(span *columns.Span) bool {
	id, isComplete := int(c.decoder.GetID(span.Reference)), c.table.isComplete
	return c.IsSelected != nil && id < len(isComplete) && isComplete[id] &&
		!c.IsSelected((*model.TraceID)(&c.decoder.TraceIDs[span.TraceIndex]))
}

func (c *ColumnScanner) useResource(resource *columns.Reference) error {
	id := c.decoder.GetID(*resource)
	entry := c.locateEntry(id)
	if *entry != nil && (*entry).resource != nil {
		c.state.restoreResource((*entry).resource)
		return nil
	}
	fields, err := c.decoder.decodeContext(resource)
	if err == nil {
		err = c.state.parseContext(wire.ResourceSpansMessage, fields)
	}
	if err == nil && id != columns.Inline {
		*entry = &derivedEntry{resource: c.state.saveResource()}
	}
	return err
}

// findTemplate returns the summary of the template id.
func (c *ColumnScanner) findTemplate(id columns.EntryID) (*templateSummary, error) {
	entry := c.locateEntry(id)
	if *entry == nil {
		definition, err := c.decoder.readDefinition(c.decoder.Generation, id)
		if err != nil {
			return nil, err
		}
		common, err := c.state.summarizeTemplate(definition)
		if err != nil {
			return nil, err
		}
		*entry, c.table.isComplete[id] = &derivedEntry{templateSummary: common}, common.isComplete
	}
	return &(*entry).templateSummary, nil
}

func (c *ColumnScanner) scanSpan(span *columns.Span) (err error) {
	decoder, common := &c.decoder, &noTemplate.templateSummary
	if id := decoder.GetID(span.Reference); id != columns.Inline {
		common, err = c.findTemplate(id)
		if err != nil {
			return err
		}
	}
	if !common.isComplete {
		data, err := decoder.decodeSpan(span)
		if err == nil {
			_, err = c.state.summarizeSpan(data)
		}
		return err
	}
	if common.labelSlots != nil {
		if err := decoder.ExpandValues(); err != nil {
			return err
		}
		common = c.state.applyLabelSlots(common, decoder.GetLiterals(span.Reference))
	}
	var values template.Values
	decoder.ReadFixedValues(span, &values)
	c.state.addTemplateSpan(common, values.TraceID, values.SpanID, values.ParentID, values.StartTime, values.EndTime)
	if common.keep != nil {
		return c.addMatches(common.keep, span, &values)
	}
	return nil
}

// addMatches inflates the record's values only if a keep rule reads them.
func (c *ColumnScanner) addMatches(evaluated *filter.Template, span *columns.Span, values *template.Values) error {
	candidates := c.state.keep.findCandidates(evaluated, values.StartTime, values.EndTime)
	var literals []byte
	if evaluated.NeedsValues(candidates) {
		if err := c.decoder.ExpandValues(); err != nil {
			return err
		}
		values.Packed, literals = c.decoder.GetPacked(span), c.decoder.GetLiterals(span.Reference)
	}
	c.state.addTemplateMatches(evaluated, candidates, values.Packed, literals)
	return nil
}
