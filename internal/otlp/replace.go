package otlp

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// TextReplacer replaces text in a request, and keeps every other byte apart from the enclosing length prefixes.
type TextReplacer struct {
	// MinSize is the size in bytes of the shortest text that Replace can change.
	MinSize int
	// Replace returns a new slice of the size of text, or nil to keep text. It receives each key, string and bytes value,
	// each unknown field that is not a number, and the decimal form of each numeric attribute value, which becomes a
	// string if it is replaced. It does not receive trace IDs, span IDs and times.
	Replace func(text []byte) []byte
	// ExemptKeys holds the keys of the attributes and map entries that are kept whole.
	ExemptKeys map[string]bool
	// OnReplace, if not nil, is called for each replacement. key is that of the outermost enclosing attribute, or else the
	// field's OTLP/JSON name in parentheses. Replace has been applied to both arguments.
	OnReplace func(service, key string)
}

// ReplaceInRequest returns request with the replacements, or request itself if there are none. It does not modify
// request.
func (t *TextReplacer) ReplaceInRequest(request []byte) ([]byte, error) {
	return t.replaceInRequest(request, spanSelection{})
}

// ReplaceInSpans is ReplaceInRequest for a valid request in which only resources, scopes and the spans at indexes can
// have a replacement. indexes ascends, and counts all spans of request.
func (t *TextReplacer) ReplaceInSpans(request []byte, indexes []int) ([]byte, error) {
	return t.replaceInRequest(request, spanSelection{isActive: true, indexes: indexes})
}

// spanSelection has the indexes of the spans that are still to be visited. The zero value selects all.
type spanSelection struct {
	isActive  bool
	indexes   []int
	nextIndex int
}

// selectSpan must be called for each span.
func (s *spanSelection) selectSpan() (isSelected bool) {
	isSelected = len(s.indexes) > 0 && s.indexes[0] == s.nextIndex
	if isSelected {
		s.indexes = s.indexes[1:]
	}
	s.nextIndex++
	return isSelected || !s.isActive
}

func (t *TextReplacer) replaceInRequest(request []byte, spans spanSelection) ([]byte, error) {
	walker := replacementWalker{TextReplacer: t, minNumber: math.Pow10(t.MinSize - 1), request: request, spans: spans}
	walker.visitMessage(tracesDataMessage, request, 0, 0)
	if walker.isInvalid {
		return nil, validateMessage(tracesDataMessage, request, 0)
	}
	if walker.output == nil {
		return request, nil
	}
	return append(walker.output, request[walker.copiedEnd:]...), nil
}

// replacementWalker rewrites one request in one pass. Its visit methods take the offset of their data in the request.
type replacementWalker struct {
	*TextReplacer
	// minNumber is the lowest magnitude with MinSize digits.
	minNumber float64
	request   []byte
	spans     spanSelection
	// output is the rewritten request[:copiedEnd]. It is nil until the first replacement.
	output             []byte
	copiedEnd          int
	service, attribute lazyName
	isInvalid          bool
	digits             [32]byte
}

// lazyName is the name of the enclosing ResourceSpans or outermost KeyValue, which only a replacement needs.
type lazyName struct {
	// message is nil outside such a message.
	message    []byte
	text       string
	isResolved bool
}

// getSizeChange returns the growth of the request by the replacements so far.
func (w *replacementWalker) getSizeChange() int { return len(w.output) - w.copiedEnd }

func (w *replacementWalker) visitMessage(message messageType, data []byte, offset, depth int) {
	if message.isCollection() {
		depth++
	}
	if depth > MaxNesting {
		w.isInvalid = true
		return
	}
	reader := fieldReader{data: data}
	for fieldStart := 0; reader.readField(); fieldStart = reader.end {
		wireType := protowire.Type(reader.tag & 7)
		switch field := message.findField(reader.tag >> 3); {
		case field == nil:
			if wireType == protowire.BytesType || wireType == protowire.StartGroupType {
				w.visitText("unknown", reader.getValue(), offset+reader.start)
			}
		case wireType != field.kind.getWireType():
			w.isInvalid = true
		case field.kind == messageKind:
			w.visitMessageField(field.message, &reader, fieldStart, offset, depth)
		case field.kind == stringKind || field.kind == bytesKind:
			w.visitText(field.name, reader.getValue(), offset+reader.start)
		case field.kind == int64Kind || field.kind == doubleKind:
			w.visitNumber(field.kind, reader.getValue(), offset+fieldStart, offset+reader.end)
		}
	}
	w.isInvalid = w.isInvalid || reader.errorCode != 0
}

// visitMessageField visits the current field of reader, whose tag is at fieldStart, and corrects its length prefix.
func (w *replacementWalker) visitMessageField(message messageType, reader *fieldReader, fieldStart, offset, depth int) {
	value := reader.getValue()
	if message == keyValueMessage && w.isUnchangedAttribute(value) || message == spanMessage && !w.spans.selectSpan() {
		return
	}
	if message == keyValueMessage && w.ExemptKeys[string(findLastValue(value, tagKey))] {
		w.isInvalid = w.isInvalid || validateMessage(message, value, depth) != nil
		return
	}
	if message == resourceSpansMessage {
		w.service = lazyName{message: value}
	}
	isOutermostAttribute := message == keyValueMessage && depth == 0
	if isOutermostAttribute {
		w.attribute = lazyName{message: value}
	}
	earlierChange := w.getSizeChange()
	w.visitMessage(message, value, offset+reader.start, depth)
	if isOutermostAttribute {
		w.attribute = lazyName{}
	}
	if sizeChange := w.getSizeChange() - earlierChange; sizeChange != 0 {
		var buffer [2 * binary.MaxVarintLen64]byte
		header := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], reader.tag), uint64(len(value)+sizeChange))
		// The value moves only if the size of its length prefix changes.
		w.output = slices.Replace(w.output, offset+fieldStart+earlierChange, offset+reader.start+earlierChange, header...)
	}
}

// isUnchangedAttribute is a fast path for a short KeyValue with one scalar. A false result says nothing.
func (w *replacementWalker) isUnchangedAttribute(attribute []byte) bool {
	key, value := splitScalarAttribute(attribute)
	if value == nil || w.replaceText(key) != nil {
		return false
	}
	switch value[0] {
	case tagStringValue:
		return w.replaceText(value[2:]) == nil
	case tagDoubleValue:
		return w.replaceNumber(doubleKind, value[1:]) == nil
	}
	return w.replaceNumber(int64Kind, value[1:]) == nil
}

func (w *replacementWalker) visitText(fieldName string, text []byte, offset int) {
	if replacement := w.replaceText(text); replacement != nil {
		w.skipRange(offset, offset+len(text))
		w.output = append(w.output, replacement...)
		w.reportReplacement(fieldName)
	}
}

// visitNumber visits the field request[start:end] of an AnyValue.
func (w *replacementWalker) visitNumber(kind fieldKind, value []byte, start, end int) {
	if replacement := w.replaceNumber(kind, value); replacement != nil {
		w.skipRange(start, end)
		w.output = appendBytesField(w.output, tagStringValue, replacement)
		w.reportReplacement("")
	}
}

// skipRange copies the request up to start, and omits it from there to end.
func (w *replacementWalker) skipRange(start, end int) {
	if w.output == nil {
		w.output = make([]byte, 0, len(w.request)+len(w.request)/8)
	}
	w.output = append(w.output, w.request[w.copiedEnd:start]...)
	w.copiedEnd = end
}

func (w *replacementWalker) replaceText(text []byte) []byte {
	if len(text) < w.MinSize {
		return nil
	}
	return w.Replace(text)
}

func (w *replacementWalker) replaceNumber(kind fieldKind, value []byte) []byte {
	number := decodeNumber(kind, value)
	if kind == int64Kind && math.Abs(float64(int64(number))) >= w.minNumber {
		return w.Replace(strconv.AppendInt(w.digits[:0], int64(number), 10))
	}
	if kind == doubleKind && math.Abs(math.Float64frombits(number)) >= w.minNumber {
		return w.Replace(strconv.AppendFloat(w.digits[:0], math.Float64frombits(number), 'f', -1, 64))
	}
	return nil
}

func (w *replacementWalker) reportReplacement(fieldName string) {
	if w.OnReplace == nil {
		return
	}
	service := w.resolveName(&w.service, findServiceName)
	if w.attribute.message == nil {
		w.OnReplace(service, "("+fieldName+")")
		return
	}
	findKey := func(keyValue []byte) []byte { return findLastValue(keyValue, tagKey) }
	w.OnReplace(service, w.resolveName(&w.attribute, findKey))
}

func (w *replacementWalker) resolveName(name *lazyName, findText func(message []byte) []byte) string {
	if !name.isResolved {
		text := findText(name.message)
		if replacement := w.replaceText(text); replacement != nil {
			text = replacement
		}
		name.text = string(text)
		name.isResolved = true
	}
	return name.text
}

// findServiceName returns the string value of the first service.name of a ResourceSpans, or nil.
func findServiceName(resourceSpans []byte) []byte {
	reader := fieldReader{data: mergeOccurrences(resourceSpans, tagContainerHeader)}
	for reader.findField(tagResourceAttribute) {
		if string(findLastValue(reader.getValue(), tagKey)) == "service.name" {
			return findLastValue(mergeOccurrences(reader.getValue(), tagValue), tagStringValue)
		}
	}
	return nil
}
