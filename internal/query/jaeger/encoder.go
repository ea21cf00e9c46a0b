package jaeger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"flowdedup/internal/otlp"
)

// Encoder streams the JSON of the spans and of the processes of one Trace. Each method takes all parts of an
// otlp.StoredTrace in order. Its memory is independent of the size of a span, except for the sorting of a map.
type Encoder struct {
	Rewriter *IDRewriter
	// ProcessTags are added to each process, and replace the attributes of their keys.
	ProcessTags []otlp.Tag
	// Flush is not nil.
	Flush otlp.Flusher

	output                                    []byte
	spanCount, spanProcessCount, processCount int
}

// AppendSpans appends the elements of Trace.Spans for part.
func (e *Encoder) AppendSpans(output, part []byte) []byte {
	e.output = output
	for process := range iterateProcesses(part, nil) {
		e.spanProcessCount++
		for span := range process.iterateSpans {
			edit := e.Rewriter.takeEdit(e.spanCount)
			e.beginElement(&e.spanCount)
			e.writeSpan(span, edit)
		}
	}
	return e.output
}

// AppendProcesses appends the entries of Trace.Processes for part.
func (e *Encoder) AppendProcesses(output, part []byte) []byte {
	e.output = output
	for process := range iterateProcesses(part, e.ProcessTags) {
		e.beginElement(&e.processCount)
		e.writeNumber(`"p`, uint64(e.processCount))
		e.writeString(`":{"serviceName":`, process.serviceName)
		e.writeText(`,"tags":[`)
		tagCount := 0
		process.visitTags(func(tag storedTag) { e.writeTag(tag, &tagCount) })
		e.writeText("]}")
	}
	return e.output
}

func (e *Encoder) writeSpan(span *storedSpan, edit spanEdit) {
	id := span.fields[spanIDField].data
	if edit.id != 0 {
		id = binary.BigEndian.AppendUint64(nil, edit.id)
	}
	e.writeID(`{"traceID":`, span.fields[traceIDField].data)
	e.writeID(`,"spanID":`, id)
	e.writeString(`,"operationName":`, newString(span.fields[spanNameField].data))
	e.writeReferences(span, edit)
	e.writeNumber(`,"startTime":`, span.fields[startTimeField].integer/1000)
	e.writeNumber(`,"duration":`, uint64(span.getDuration().Microseconds()))
	e.writeText(`,"tags":[`)
	tagCount, logCount := 0, 0
	writeTag := func(tag storedTag) { e.writeTag(tag, &tagCount) }
	span.visitTags(edit, writeTag)
	e.writeText(`],"logs":[`)
	for event := range span.iterateMessages(eventField) {
		e.beginElement(&logCount)
		e.writeNumber(`{"timestamp":`, event.getField(eventTimeField).integer/1000)
		e.writeText(`,"fields":[`)
		tagCount = 0
		visitEventTags(event, writeTag)
		e.writeText("]}")
	}
	e.writeNumber(`],"processID":"p`, uint64(e.spanProcessCount))
	e.writeText(`"}`)
}

func (e *Encoder) writeReferences(span *storedSpan, edit spanEdit) {
	count := 0
	writeReference := func(prefix string, traceID, spanID []byte) {
		e.beginElement(&count)
		e.writeID(prefix, traceID)
		e.writeID(`,"spanID":`, spanID)
		e.writeText("}")
	}
	e.writeText(`,"references":[`)
	parentID := span.fields[parentIDField].data
	if edit.parentID != 0 {
		parentID = binary.BigEndian.AppendUint64(nil, edit.parentID)
	}
	if len(bytes.Trim(parentID, "\x00")) > 0 {
		writeReference(`{"refType":"CHILD_OF","traceID":`, span.fields[traceIDField].data, parentID)
	}
	for link := range span.iterateMessages(linkField) {
		traceID, spanID := link.getField(traceIDField).data, link.getField(spanIDField).data
		writeReference(`{"refType":"FOLLOWS_FROM","traceID":`, traceID, spanID)
	}
	e.writeText("]")
}

// writeTag writes the next element of an array that has count tags.
func (e *Encoder) writeTag(tag storedTag, count *int) {
	// JavaScript rounds larger integers, so Jaeger writes them as strings.
	const maxSafeInteger = 1<<53 - 1
	typeName, isString := "string", true
	switch integer := int64(tag.value.integer); tag.value.number {
	case boolField:
		typeName, isString = "bool", false
	case intField:
		typeName, isString = "int64", integer > maxSafeInteger || integer < -maxSafeInteger
	case doubleField:
		typeName, isString = "float64", false
	case bytesField:
		typeName = "binary"
	}
	e.beginElement(count)
	e.writeString(`{"key":`, newString(tag.key))
	e.writeText(`,"type":"`)
	e.writeText(typeName)
	e.writeText(`","value":`)
	if isString {
		e.writeString("", tag.value)
	} else {
		e.output = tag.value.appendJSON(e.output, e.Flush)
	}
	e.writeText("}")
}

// beginElement starts the next element of an array or object that has count elements, and increments count.
func (e *Encoder) beginElement(count *int) {
	e.output = e.Flush.FlushIfLarge(e.output)
	if *count > 0 {
		e.writeText(",")
	}
	*count++
}

func (e *Encoder) writeText(text string) { e.output = append(e.output, text...) }

func (e *Encoder) writeNumber(prefix string, number uint64) {
	e.output = strconv.AppendUint(append(e.output, prefix...), number, 10)
}

func (e *Encoder) writeID(prefix string, id []byte) {
	e.writeText(prefix)
	e.output = append(hex.AppendEncode(append(e.output, '"'), id), '"')
}

func (e *Encoder) writeString(prefix string, content value) {
	e.writeText(prefix)
	e.writeText(`"`)
	if content.number == stringField {
		e.output = e.Flush.AppendEscaped(e.output, content.data)
	} else {
		content.visitText(func(chunk []byte) { e.output = e.Flush.AppendEscaped(e.Flush(e.output), chunk) })
	}
	e.writeText(`"`)
}
