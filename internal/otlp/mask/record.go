package mask

import (
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// minSlotSize is the size of the shortest literal with a card number: a length, a tag, and 10^12 as a varint.
const minSlotSize = 8

// RecordChecker finds the card numbers of a request in its record of columns. It examines each entry of the dictionary
// once, and then only the variable parts of spans. It is safe for concurrent use.
type RecordChecker struct {
	replacer *otlp.TextReplacer

	mutex      sync.Mutex
	detector   *otlp.ReplacementDetector
	record     *columns.Record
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
	return &RecordChecker{replacer: &m.replacer, detector: m.replacer.NewDetector()}
}

// MaskRequest is Masker.MaskRequest for a request whose record otlp.Scanner.EncodeLosslessly has built with dictionary.
// It parses only the spans that change.
func (c *RecordChecker) MaskRequest(
	request []byte, record *columns.Record, dictionary *otlp.Dictionary,
) ([]byte, error) {
	spanIndexes, changesContext := c.findChanges(record, dictionary)
	if len(spanIndexes) == 0 && !changesContext {
		return request, nil
	}
	return c.replacer.ReplaceInSpans(request, spanIndexes)
}

func (c *RecordChecker) findChanges(
	record *columns.Record, dictionary *otlp.Dictionary,
) (spanIndexes []int, changesContext bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dictionary != c.dictionary {
		c.dictionary, c.entries = dictionary, nil
	}
	c.record = record
	for _, group := range record.Groups {
		changesContext = changesContext || c.changesContext(group.Scope, c.detector.ChangesScope) ||
			group.HasNewResource && c.changesContext(group.Resource, c.detector.ChangesResource)
	}
	for index := range record.Spans {
		if c.changesSpan(&record.Spans[index]) {
			spanIndexes = append(spanIndexes, index)
		}
	}
	c.record = nil
	return spanIndexes, changesContext
}

func (c *RecordChecker) locateEntry(id columns.EntryID) **entryCheck {
	if addedCount := int(id) + 1 - len(c.entries); addedCount > 0 {
		c.entries = append(c.entries, make([]*entryCheck, addedCount)...)
	}
	return &c.entries[id]
}

func (c *RecordChecker) changesContext(context columns.Reference, changes func(fields []byte) bool) bool {
	id := c.record.GetID(context)
	if id == columns.Inline {
		return changes(c.record.GetLiterals(context))
	}
	entry := c.locateEntry(id)
	if *entry == nil {
		*entry = &entryCheck{isSuspect: changes(c.dictionary.GetDefinition(id))}
	}
	return (*entry).isSuspect
}

// changesSpan searches the whole span only if one of its parts is suspect, and so applies the exempt keys.
func (c *RecordChecker) changesSpan(span *columns.Span) bool {
	id, literals := c.record.GetID(span.Reference), c.record.GetLiterals(span.Reference)
	if id == columns.Inline {
		return c.detector.ChangesSpan(literals)
	}
	entry := c.locateEntry(id)
	if *entry == nil {
		*entry = c.examineTemplate(c.dictionary.GetDefinition(id))
	}
	check, values := *entry, template.Values{Packed: c.record.GetPacked(span)}
	if !check.isSuspect && !check.digits.mayHaveCardNumber(values.Packed) &&
		(len(literals) < minSlotSize || check.layout.MeasureSpan(&values, literals, c.keepsSlot) != 0) {
		return false
	}
	c.record.ReadFixedValues(span, &values)
	rebuilt, err := c.rebuilder.RebuildSpan(c.dictionary.GetDefinition(id), &values, literals)
	return err != nil || c.detector.ChangesSpan(rebuilt)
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
