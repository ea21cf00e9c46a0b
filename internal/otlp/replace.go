package otlp

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

// TextReplacer replaces text in a request, and keeps every other byte apart from the enclosing length prefixes.
type TextReplacer struct {
	// MinSize is the size in bytes of the shortest text that Replace can change.
	MinSize int
	// Replace returns a new slice, or nil to keep text. It receives each key, string and bytes value,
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
	walker.visitMessage(wire.TracesDataMessage, request, 0, 0)
	if walker.isInvalid {
		return nil, wire.ValidateMessage(wire.TracesDataMessage, request, 0)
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

func (w *replacementWalker) visitMessage(message wire.MessageType, data []byte, offset, depth int) {
	if message.IsCollection() {
		depth++
	}
	if depth > wire.MaxNesting {
		w.isInvalid = true
		return
	}
	reader := wire.FieldReader{Data: data}
	for fieldStart := 0; reader.ReadField(); fieldStart = reader.End {
		wireType := protowire.Type(reader.Tag & 7)
		switch field := message.FindField(reader.Tag >> 3); {
		case field == nil:
			if wireType == protowire.BytesType || wireType == protowire.StartGroupType {
				w.visitText("unknown", &reader, fieldStart, offset)
			}
		case wireType != field.Kind.GetWireType():
			w.isInvalid = true
		case field.Kind == wire.MessageKind:
			w.visitMessageField(field.Message, &reader, fieldStart, offset, depth)
		case field.Kind == wire.StringKind || field.Kind == wire.BytesKind:
			w.visitText(field.Name, &reader, fieldStart, offset)
		case field.Kind == wire.Int64Kind || field.Kind == wire.DoubleKind:
			w.visitNumber(field.Kind, reader.GetValue(), offset+fieldStart, offset+reader.End)
		}
	}
	w.isInvalid = w.isInvalid || reader.ErrorCode != 0
}

// visitMessageField visits the current field of reader, whose tag is at fieldStart, and corrects its length prefix.
func (w *replacementWalker) visitMessageField(
	message wire.MessageType, reader *wire.FieldReader, fieldStart, offset, depth int,
) {
	value := reader.GetValue()
	if message == wire.KeyValueMessage && w.isUnchangedAttribute(value) ||
		message == wire.SpanMessage && !w.spans.selectSpan() {
		return
	}
	if message == wire.KeyValueMessage && w.ExemptKeys[string(wire.FindLastValue(value, wire.TagKey))] {
		w.isInvalid = w.isInvalid || wire.ValidateMessage(message, value, depth) != nil
		return
	}
	if message == wire.ResourceSpansMessage {
		w.service = lazyName{message: value}
	}
	isOutermostAttribute := message == wire.KeyValueMessage && depth == 0
	if isOutermostAttribute {
		w.attribute = lazyName{message: value}
	}
	earlierChange := w.getSizeChange()
	w.visitMessage(message, value, offset+reader.Start, depth)
	if isOutermostAttribute {
		w.attribute = lazyName{}
	}
	if sizeChange := w.getSizeChange() - earlierChange; sizeChange != 0 {
		var buffer [2 * binary.MaxVarintLen64]byte
		header := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], reader.Tag), uint64(len(value)+sizeChange))
		// The value moves only if the size of its length prefix changes.
		w.output = slices.Replace(w.output, offset+fieldStart+earlierChange, offset+reader.Start+earlierChange, header...)
	}
}

// isUnchangedAttribute is a fast path for a short KeyValue with one scalar. A false result says nothing.
func (w *replacementWalker) isUnchangedAttribute(attribute []byte) bool {
	key, value := wire.SplitScalarAttribute(attribute)
	if value == nil || w.replaceText(key) != nil {
		return false
	}
	switch value[0] {
	case wire.TagStringValue:
		return w.replaceText(value[2:]) == nil
	case wire.TagDoubleValue:
		return w.replaceNumber(wire.DoubleKind, value[1:]) == nil
	}
	return w.replaceNumber(wire.Int64Kind, value[1:]) == nil
}

// visitText visits the current field of reader, whose tag is at fieldStart.
func (w *replacementWalker) visitText(fieldName string, reader *wire.FieldReader, fieldStart, offset int) {
	text := reader.GetValue()
	replacement := w.replaceText(text)
	switch {
	case replacement == nil:
		return
	case protowire.Type(reader.Tag&7) == protowire.StartGroupType:
		// The replacement can break the fields inside a group, so the group is omitted.
		w.skipRange(offset+fieldStart, offset+reader.End)
	case len(replacement) == len(text):
		w.skipRange(offset+reader.Start, offset+reader.End)
		w.output = append(w.output, replacement...)
	default:
		w.skipRange(offset+fieldStart, offset+reader.End)
		w.output = protowire.AppendBytes(protowire.AppendVarint(w.output, reader.Tag), replacement)
	}
	w.reportReplacement(fieldName)
}

// visitNumber visits the field request[start:end] of an AnyValue.
func (w *replacementWalker) visitNumber(kind wire.FieldKind, value []byte, start, end int) {
	if replacement := w.replaceNumber(kind, value); replacement != nil {
		w.skipRange(start, end)
		w.output = wire.AppendBytesField(w.output, wire.TagStringValue, replacement)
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

func (w *replacementWalker) replaceNumber(kind wire.FieldKind, value []byte) []byte {
	number := wire.DecodeNumber(kind, value)
	if kind == wire.Int64Kind && math.Abs(float64(int64(number))) >= w.minNumber {
		return w.Replace(strconv.AppendInt(w.digits[:0], int64(number), 10))
	}
	if kind == wire.DoubleKind && math.Abs(math.Float64frombits(number)) >= w.minNumber {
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
	findKey := func(keyValue []byte) []byte { return wire.FindLastValue(keyValue, wire.TagKey) }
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
	reader := wire.FieldReader{Data: wire.MergeOccurrences(resourceSpans, wire.TagContainerHeader)}
	for reader.FindField(wire.TagResourceAttribute) {
		if string(wire.FindLastValue(reader.GetValue(), wire.TagKey)) == "service.name" {
			return wire.FindLastValue(wire.MergeOccurrences(reader.GetValue(), wire.TagValue), wire.TagStringValue)
		}
	}
	return nil
}
