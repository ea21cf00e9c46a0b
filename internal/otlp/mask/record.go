package mask

import (
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// minSlotSize is the size of the shortest literal with a card number: a length, a tag, and 10^12 as a varint.
const minSlotSize = 8

// RecordChecker finds out whether MaskRequest changes a request, from its record of columns. It examines each entry of
// the dictionary once, and then only the variable parts of spans. It is safe for concurrent use.
type RecordChecker struct {
	mutex      sync.Mutex
	detector   *otlp.ReplacementDetector
	reader     columns.Reader
	rebuilder  template.Rebuilder
	dictionary *otlp.Dictionary
	// entries is indexed by the IDs of dictionary. An element is nil until its first use.
	entries []*entryCheck
}

// entryCheck is what is known of an entry.
type entryCheck struct {
	// isSuspect is true if the constant bytes have a card number.
	isSuspect bool
	digits    digitFilter
	layout    template.Layout
}

// NewRecordChecker returns a checker for the requests of m.
func (m *Masker) NewRecordChecker() *RecordChecker {
	return &RecordChecker{detector: m.replacer.NewDetector()}
}

// HasCardNumber takes a result of otlp.Scanner.EncodeLosslessly, and its dictionary.
func (c *RecordChecker) HasCardNumber(record []byte, dictionary *otlp.Dictionary) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dictionary != c.dictionary {
		c.dictionary, c.entries = dictionary, nil
	}
	reader := &c.reader
	if reader.Reset(record) != nil {
		return true
	}
	for reader.ReadGroup() {
		if reader.HasNewResource && c.changesContext(reader.Resource, c.detector.ChangesResource) ||
			c.changesContext(reader.Scope, c.detector.ChangesScope) {
			return true
		}
		for reader.ReadSpan() {
			if c.changesSpan() {
				return true
			}
		}
	}
	return reader.GetError() != nil
}

func (c *RecordChecker) locateEntry(id columns.EntryID) **entryCheck {
	if addedCount := int(id) + 1 - len(c.entries); addedCount > 0 {
		c.entries = append(c.entries, make([]*entryCheck, addedCount)...)
	}
	return &c.entries[id]
}

func (c *RecordChecker) changesContext(context columns.Reference, changes func(fields []byte) bool) bool {
	if context.ID == columns.Inline {
		fields, err := c.reader.GetLiterals(context)
		return err != nil || changes(fields)
	}
	entry := c.locateEntry(context.ID)
	if *entry == nil {
		*entry = &entryCheck{isSuspect: changes(c.dictionary.GetDefinition(context.ID))}
	}
	return (*entry).isSuspect
}

// changesSpan searches the whole current span only if one of its parts is suspect, and so applies the exempt keys.
func (c *RecordChecker) changesSpan() bool {
	id, values := c.reader.Span.ID, &c.reader.Values
	literals, err := c.reader.GetLiterals(c.reader.Span)
	if err != nil || id == columns.Inline {
		return err != nil || c.detector.ChangesSpan(literals)
	}
	entry := c.locateEntry(id)
	if *entry == nil {
		*entry = c.examineTemplate(c.dictionary.GetDefinition(id))
	}
	check := *entry
	if !check.isSuspect && !check.digits.mayHaveCardNumber(values.Packed) &&
		(len(literals) < minSlotSize || check.layout.AcceptsValues(values, literals, c.keepsSlot)) {
		return false
	}
	span, err := c.rebuilder.RebuildSpan(c.dictionary.GetDefinition(id), values, literals)
	return err != nil || c.detector.ChangesSpan(span)
}

func (c *RecordChecker) keepsSlot(literal []byte, fieldTag byte) bool {
	return len(literal) < minSlotSize || !c.detector.ChangesSlot(literal, fieldTag)
}

func (c *RecordChecker) examineTemplate(definition template.Definition) *entryCheck {
	return &entryCheck{
		isSuspect: c.detector.ChangesSpan(definition.GetExample()),
		digits:    newDigitFilter(definition), layout: template.NewLayout(definition),
	}
}
