package mask

import (
	"runtime"
	"sync/atomic"
	"weak"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// minSlotSize is the size of the shortest literal with a card number: a length, a tag, and 10^12 as a varint.
const minSlotSize = 8

// recordChecker finds the card numbers of a request in its record of columns. Each entry of a dictionary is examined
// once, and then only the variable parts of spans.
type recordChecker struct {
	detector   *otlp.ReplacementDetector
	rebuilder  template.Rebuilder
	record     *columns.Record
	dictionary *otlp.Dictionary
	entries    *entryChecks
}

// entryChecks is indexed by the high and the low byte of a dictionary's IDs. An element is nil until its first use.
type entryChecks [1 << 8]atomic.Pointer[[1 << 8]atomic.Pointer[entryCheck]]

// entryCheck is what is known of an entry.
type entryCheck struct {
	// isSuspect is true if the constant bytes have a card number.
	isSuspect bool
	digits    digitFilter
	layout    template.Layout
}

// FindReplacements returns the parts of record that have a card number. The IDs of record are those of dictionary.
func (m *Masker) FindReplacements(record *columns.Record, dictionary *otlp.Dictionary) *otlp.Replacements {
	c, isPooled := m.checkers.Get().(*recordChecker)
	if !isPooled {
		c = &recordChecker{detector: m.replacer.NewDetector()}
	}
	defer m.checkers.Put(c)
	c.record, c.dictionary, c.entries = record, dictionary, m.getEntryChecks(dictionary)
	found := new(otlp.Replacements)
	for _, group := range record.Groups {
		found.ChangesContext = found.ChangesContext || c.changesContext(group.Scope, c.detector.ChangesScope) ||
			group.HasNewResource && c.changesContext(group.Resource, c.detector.ChangesResource)
	}
	for index := range record.Spans {
		if c.changesSpan(&record.Spans[index]) {
			found.SpanIndexes = append(found.SpanIndexes, index)
		}
	}
	c.record, c.dictionary, c.entries = nil, nil, nil
	return found
}

// getEntryChecks returns the same value for as long as dictionary is in use.
func (m *Masker) getEntryChecks(dictionary *otlp.Dictionary) *entryChecks {
	key := weak.Make(dictionary)
	checks, isKnown := m.entryChecks.Load(key)
	if !isKnown {
		checks, _ = m.entryChecks.LoadOrStore(key, new(entryChecks))
		runtime.AddCleanup(dictionary, m.entryChecks.Delete, any(key))
	}
	return checks.(*entryChecks)
}

func (c *entryChecks) locateEntry(id columns.EntryID) *atomic.Pointer[entryCheck] {
	page := &c[id>>8]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([1 << 8]atomic.Pointer[entryCheck]))
	}
	return &page.Load()[uint8(id)]
}

func (c *recordChecker) changesContext(context columns.Reference, changes func(fields []byte) bool) bool {
	id := c.record.GetID(context)
	if id == columns.Inline {
		return changes(c.record.GetLiterals(context))
	}
	entry := c.entries.locateEntry(id)
	if entry.Load() == nil {
		entry.Store(&entryCheck{isSuspect: changes(c.dictionary.GetDefinition(id))})
	}
	return entry.Load().isSuspect
}

// changesSpan searches the whole span only if one of its parts is suspect, and so applies the exempt keys.
func (c *recordChecker) changesSpan(span *columns.Span) bool {
	id, literals := c.record.GetID(span.Reference), c.record.GetLiterals(span.Reference)
	if id == columns.Inline {
		return c.detector.ChangesSpan(literals)
	}
	entry := c.entries.locateEntry(id)
	if entry.Load() == nil {
		entry.Store(c.examineTemplate(c.dictionary.GetDefinition(id)))
	}
	check, values := entry.Load(), template.Values{Packed: c.record.GetPacked(span)}
	if !check.isSuspect && !check.digits.mayHaveCardNumber(values.Packed) &&
		(len(literals) < minSlotSize || check.layout.MeasureSpan(&values, literals, c.keepsSlot) != 0) {
		return false
	}
	c.record.ReadFixedValues(span, &values)
	rebuilt, err := c.rebuilder.RebuildSpan(c.dictionary.GetDefinition(id), &values, literals)
	return err != nil || c.detector.ChangesSpan(rebuilt)
}

func (c *recordChecker) keepsSlot(literal []byte, fieldTag byte) bool {
	return len(literal) < minSlotSize || !c.detector.ChangesSlot(literal, fieldTag)
}

func (c *recordChecker) examineTemplate(definition template.Definition) *entryCheck {
	return &entryCheck{
		isSuspect: c.detector.ChangesSpan(definition.GetExample()),
		digits:    newDigitFilter(definition), layout: template.NewLayout(definition),
	}
}
