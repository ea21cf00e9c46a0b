package template

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Builder assembles a Definition from the start of a span to its end. The zero value is empty.
type Builder struct {
	parts, example []byte
	counts         [FieldSlot + 1]int
	digitsSize     int
	isInvalid      bool
}

// AddConstant adds bytes that every span of the template has.
func (b *Builder) AddConstant(data []byte) { b.example = append(b.example, data...) }

// AddFixedField adds the tag and the length of an ID or a time, and a part of kind unless it is an empty ParentID.
func (b *Builder) AddFixedField(prefix []byte, kind Kind, valueSize int) {
	if b.AddConstant(prefix); valueSize == (Part{Kind: kind}).getSize() {
		b.addPart(kind, 0, 0)
	} else {
		b.counts[kind]++
		b.isInvalid = b.isInvalid || kind != ParentID || valueSize != 0
	}
}

// AddFieldSlot adds a field that has only its tag in common with the other spans.
func (b *Builder) AddFieldSlot(tag byte) {
	b.example = append(b.example, tag)
	b.addPart(FieldSlot, 0, 0)
}

func (b *Builder) addPart(kind Kind, argument int, filler byte) {
	b.parts = binary.LittleEndian.AppendUint16(append(b.parts, byte(kind), byte(argument)), uint16(len(b.example)))
	for range (Part{Kind: kind, Argument: argument}).getSize() {
		b.example = append(b.example, filler)
	}
	b.counts[kind]++
}

// TryAddValueSlot adds field, whose tag has one byte and whose content starts at contentStart, with a slot for the
// length and the content in field[start:end]. It fails if the rest of the content has 128 bytes or more.
func (b *Builder) TryAddValueSlot(field []byte, contentStart, start, end int) bool {
	emptySize := len(field) - contentStart - (end - start - 1)
	if emptySize >= 0x80 {
		return false
	}
	b.example = append(b.example, field[0], byte(emptySize))
	b.AddConstant(field[contentStart:start])
	b.addPart(ValueSlot, 1+start-contentStart, 0)
	b.AddConstant(field[end:])
	return true
}

// TryAddEvent adds field if it differs from earlier, a field of an example, only in the time at field[start], and the
// template has room for that.
func (b *Builder) TryAddEvent(field, earlier []byte, start int) bool {
	if b.counts[EventTime] == maxEventTimes || !areEqualOutside(field, earlier, start, start+8) {
		return false
	}
	b.AddConstant(field[:start])
	b.addPart(EventTime, 0, 0)
	b.AddConstant(field[start+8:])
	return true
}

func areEqualOutside(field, earlier []byte, start, end int) bool {
	return len(field) == len(earlier) && bytes.Equal(field[:start], earlier[:start]) &&
		bytes.Equal(field[end:], earlier[end:])
}

// TryAddDigits adds field if it differs from earlier, a field of an example, only in digits of field[start:end], and
// the template has room for them. Each run of digits with a difference becomes variable as a whole.
func (b *Builder) TryAddDigits(field, earlier []byte, start, end int) bool {
	if !areEqualOutside(field, earlier, start, end) {
		return false
	}
	original := *b
	b.AddConstant(field[:start])
	for start < end {
		runEnd := start
		for runEnd < end && isDigit(field[runEnd]) && (isDigit(earlier[runEnd]) || earlier[runEnd] == DigitPlaceholder) {
			runEnd++
		}
		run := field[start:max(runEnd, start+1)]
		switch {
		case bytes.HasPrefix(earlier[start:], run):
			b.AddConstant(run)
		case runEnd == start:
			*b = original
			return false
		default:
			for digits := range slices.Chunk(run, maxRunDigits) {
				b.addPart(Digits, len(digits), DigitPlaceholder)
				b.digitsSize += (len(digits) + 1) / 2
			}
		}
		start += len(run)
	}
	if b.counts[Digits] > maxDigitRuns || b.digitsSize > maxDigitsSize {
		*b = original
		return false
	}
	b.AddConstant(field[end:])
	return true
}

func isDigit(character byte) bool { return character-'0' < 10 || character-'a' < 6 }

// Finish returns nil if the template exceeds a limit, or lacks or repeats an ID or a time.
func (b *Builder) Finish() Definition {
	counts := &b.counts
	if [4]int{counts[TraceID], counts[SpanID], counts[StartTime], counts[EndTime]} != [4]int{1, 1, 1, 1} ||
		b.isInvalid || counts[ParentID] > 1 || counts[ValueSlot]+counts[FieldSlot] > maxSlots ||
		len(b.example) > maxExampleSize {
		return nil
	}
	return slices.Concat([]byte{byte(len(b.parts) / partSize)}, b.parts, b.example)
}
