package mask

import (
	"bytes"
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
	// isSuspect is true for a context with a card number, and for a template whose spans must all be searched.
	isSuspect bool
	windows   []digitWindow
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
	if !check.isSuspect && !hasSuspectWindow(check.windows, values.Packed) &&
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
		windows:   listDigitWindows(definition), layout: template.NewLayout(definition),
	}
}

// digitWindow is a necessary condition for a card number in a part of a field with variable digits: packed[start:end]
// has minCount consecutive bytes without a hexadecimal letter.
type digitWindow struct{ start, end, minCount uint8 }

// decimalMasks is 0xff for a byte with two decimal digits, and otherwise zero. It is constant.
var decimalMasks = func() (masks [256]uint8) {
	for pair := range 100 {
		masks[pair/10<<4|pair%10] = 0xff
	}
	return masks
}()

func hasSuspectWindow(windows []digitWindow, packed []byte) bool {
	for _, window := range windows {
		if window.minCount == 0 {
			return true
		}
		count := uint8(0)
		for _, pair := range packed[window.start:window.end] {
			count = (count + 1) & decimalMasks[pair]
			if count >= window.minCount {
				return true
			}
		}
	}
	return false
}

// listDigitWindows covers the fields of definition that have variable digits. Their constant digits count too, because
// the variable ones decide whether those are part of an ID.
func listDigitWindows(definition template.Definition) (windows []digitWindow) {
	example := definition.GetExample()
	// packedOffsets has one more than the offset in template.Values.Packed of each variable digit of example.
	packedOffsets, packedSize := make([]uint8, len(example)), 0
	for part := range definition.IterateParts {
		if part.Kind == template.Digits {
			for index := range part.Argument {
				packedOffsets[part.Offset+index] = uint8(1 + packedSize + index/2)
			}
			packedSize += (part.Argument + 1) / 2
		}
	}
	for start, end := range otlp.IterateFields(example) {
		if len(bytes.Trim(packedOffsets[start:end], "\x00")) > 0 {
			windows = appendFieldWindows(windows, example[start:end], packedOffsets[start:end])
		}
	}
	return windows
}

// appendFieldWindows divides field at each constant byte that is neither a digit nor part of a separator.
func appendFieldWindows(windows []digitWindow, field []byte, packedOffsets []uint8) []digitWindow {
	var window digitWindow
	constantCount, variableCount, hasVariableEscape := 0, 0, false
	for index := 0; index <= len(field); index++ {
		// A separator such as %2B has a letter.
		mayEndEscape := index >= 2 && field[index-2] == '%'
		switch {
		case index < len(field) && packedOffsets[index] != 0:
			if variableCount == 0 {
				window.start = packedOffsets[index] - 1
			}
			window.end, variableCount = packedOffsets[index], variableCount+1
			hasVariableEscape = hasVariableEscape || mayEndEscape
		case index < len(field) && isDigit(field[index]):
			constantCount++
		case index < len(field) && (mayEndEscape || mayBeInSeparator(field[index])):
		default:
			if !hasVariableEscape {
				window.minCount = uint8(max(minDigitCount-constantCount-1, 0) / 2)
			}
			if constantCount+variableCount >= minDigitCount {
				windows = append(windows, window)
			}
			window, constantCount, variableCount, hasVariableEscape = digitWindow{}, 0, 0, false
		}
	}
	return windows
}

// mayBeInSeparator is true for each byte of a separator, apart from the digits and letters of an escape sequence.
func mayBeInSeparator(character byte) bool {
	return character == '.' || character == '%' || character >= 0x80 || measureSeparator([]byte{character}) > 0
}
