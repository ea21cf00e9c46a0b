package otlp

import (
	"cmp"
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
	walker := replacementWalker{TextReplacer: t, minNumber: math.Pow10(t.MinSize - 1)}
	sizeChange := walker.visitMessage(tracesDataMessage, request, 0, 0)
	if walker.isInvalid {
		return nil, validateMessage(tracesDataMessage, request, 0)
	}
	if len(walker.edits) == 0 {
		return request, nil
	}
	slices.SortFunc(walker.edits, func(a, b edit) int { return cmp.Compare(a.start, b.start) })
	output := make([]byte, 0, len(request)+sizeChange)
	copiedEnd := 0
	for _, edit := range walker.edits {
		output = append(output, request[copiedEnd:edit.start]...)
		output = append(output, edit.replacement...)
		copiedEnd = edit.end
		if edit.origin != nil && t.OnReplace != nil {
			t.OnReplace(edit.origin.service, edit.origin.key)
		}
	}
	return append(output, request[copiedEnd:]...), nil
}

// edit replaces request[start:end].
type edit struct {
	start, end  int
	replacement []byte
	// origin is nil for a length prefix.
	origin *editOrigin
}

type editOrigin struct{ service, key string }

// replacementWalker collects the edits of one request, so that the request is copied once at any depth of nesting. Its
// visit methods take the offset of their data in the request, and return the change of that data's size.
type replacementWalker struct {
	*TextReplacer
	// minNumber is the lowest magnitude with MinSize digits.
	minNumber float64
	edits     []edit
	isInvalid bool
	digits    [32]byte
}

func (w *replacementWalker) visitMessage(message messageType, data []byte, offset, depth int) (sizeChange int) {
	if message.isCollection() {
		depth++
	}
	if depth > MaxNesting {
		w.isInvalid = true
		return 0
	}
	firstEdit := len(w.edits)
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
			sizeChange += w.visitMessageField(field.message, &reader, fieldStart, offset, depth)
		case field.kind == stringKind || field.kind == bytesKind:
			w.visitText(field.name, reader.getValue(), offset+reader.start)
		case field.kind == int64Kind || field.kind == doubleKind:
			sizeChange += w.visitNumber(field.kind, reader.getValue(), offset+fieldStart, offset+reader.end)
		}
	}
	w.isInvalid = w.isInvalid || reader.errorCode != 0
	if len(w.edits) == firstEdit || w.isInvalid {
		return sizeChange
	}
	if message == keyValueMessage && w.ExemptKeys[string(findLastValue(data, tagKey))] {
		w.edits = w.edits[:firstEdit]
		return 0
	}
	w.setOrigins(w.edits[firstEdit:], message, data, depth)
	return sizeChange
}

// visitMessageField visits the current field of reader, whose tag is at fieldStart, and corrects its length prefix.
func (w *replacementWalker) visitMessageField(
	message messageType, reader *fieldReader, fieldStart, offset, depth int,
) int {
	value := reader.getValue()
	if message == keyValueMessage && w.isUnchangedAttribute(value) {
		return 0
	}
	sizeChange := w.visitMessage(message, value, offset+reader.start, depth)
	if sizeChange == 0 {
		return 0
	}
	header := binary.AppendUvarint(binary.AppendUvarint(nil, reader.tag), uint64(len(value)+sizeChange))
	w.edits = append(w.edits, edit{start: offset + fieldStart, end: offset + reader.start, replacement: header})
	return sizeChange + len(header) - (reader.start - fieldStart)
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
		w.edits = append(w.edits, edit{offset, offset + len(text), replacement, &editOrigin{key: "(" + fieldName + ")"}})
	}
}

// visitNumber visits the field request[start:end] of an AnyValue.
func (w *replacementWalker) visitNumber(kind fieldKind, value []byte, start, end int) int {
	replacement := w.replaceNumber(kind, value)
	if replacement == nil {
		return 0
	}
	field := appendBytesField(nil, tagStringValue, replacement)
	w.edits = append(w.edits, edit{start, end, field, &editOrigin{}})
	return len(field) - (end - start)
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

// setOrigins names the attribute or the service of the edits in data, if data is an attribute or a ResourceSpans.
func (w *replacementWalker) setOrigins(edits []edit, message messageType, data []byte, depth int) {
	var name []byte
	switch {
	case message == keyValueMessage && depth == 0:
		name = findLastValue(data, tagKey)
	case message == resourceSpansMessage:
		name = findServiceName(data)
	default:
		return
	}
	if replacement := w.replaceText(name); replacement != nil {
		name = replacement
	}
	text := string(name)
	for _, edit := range edits {
		switch {
		case edit.origin == nil:
		case message == keyValueMessage:
			edit.origin.key = text
		default:
			edit.origin.service = text
		}
	}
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
