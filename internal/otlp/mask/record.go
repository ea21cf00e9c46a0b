package mask

import (
	"cmp"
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
	// checks is parallel to record.Entries, and has nil for an entry that is not examined yet.
	checks []*entryCheck
	// prefetched only keeps the loads of loadChecks from being removed.
	prefetched uint8
}

// entryChecks is indexed by the high and the low byte of a dictionary's IDs. An element is nil until its first use.
type entryChecks [1 << 8]atomic.Pointer[[1 << 8]atomic.Pointer[entryCheck]]

// entryCheck is what is known of a template. Most spans need only digits, which the padding keeps in one cache line.
type entryCheck struct {
	digits digitFilter
	layout template.Layout
	_      [40]byte
}

// suspectEntry stands for each entry whose constant bytes have a card number, and cleanContext for each other resource
// and scope.
var suspectEntry, cleanContext = new(entryCheck), new(entryCheck)

// FindReplacements returns the parts of record that have a card number. The IDs of record are those of dictionary.
func (m *Masker) FindReplacements(record *columns.Record, dictionary *otlp.Dictionary) *otlp.Replacements {
	c, isPooled := m.checkers.Get().(*recordChecker)
	if !isPooled {
		c = &recordChecker{detector: m.replacer.NewDetector()}
	}
	defer m.checkers.Put(c)
	c.record, c.dictionary, c.entries = record, dictionary, m.getEntryChecks(dictionary)
	c.loadChecks()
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
	clear(c.checks)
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

// loadChecks fills c.checks. Its cache misses overlap, unlike those between the unpredictable branches of changesSpan.
func (c *recordChecker) loadChecks() {
	c.checks = c.checks[:0]
	for _, entry := range c.record.Entries {
		c.checks = append(c.checks, c.entries.locateEntry(entry.ID).Load())
	}
	for _, check := range c.checks {
		c.prefetched |= cmp.Or(check, cleanContext).digits.wordCount
	}
}

func (c *recordChecker) storeCheck(reference columns.Reference, check *entryCheck) {
	c.checks[reference.EntryIndex] = check
	c.entries.locateEntry(c.record.GetID(reference)).Store(check)
}

func (c *recordChecker) changesContext(context columns.Reference, changes func(fields []byte) bool) bool {
	id := c.record.GetID(context)
	if id == columns.Inline {
		return changes(c.record.GetLiterals(context))
	}
	if c.checks[context.EntryIndex] == nil {
		check := cleanContext
		if changes(c.dictionary.GetDefinition(id)) {
			check = suspectEntry
		}
		c.storeCheck(context, check)
	}
	return c.checks[context.EntryIndex] == suspectEntry
}

// changesSpan searches the whole span only if one of its parts is suspect, and so applies the exempt keys.
func (c *recordChecker) changesSpan(span *columns.Span) bool {
	id, literals := c.record.GetID(span.Reference), c.record.GetLiterals(span.Reference)
	if id == columns.Inline {
		return c.detector.ChangesSpan(literals)
	}
	if c.checks[span.EntryIndex] == nil {
		c.storeCheck(span.Reference, c.examineTemplate(c.dictionary.GetDefinition(id)))
	}
	check, values := c.checks[span.EntryIndex], template.Values{Packed: c.record.GetPacked(span)}
	if check != suspectEntry && !check.digits.mayHaveCardNumber(values.Packed) &&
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
	if c.detector.ChangesSpan(definition.GetExample()) {
		return suspectEntry
	}
	return &entryCheck{digits: newDigitFilter(definition), layout: template.NewLayout(definition)}
}
