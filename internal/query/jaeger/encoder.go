package jaeger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/query/wire"
)

// Encoder streams the JSON of the spans and of the processes of one Trace. Each method takes all parts of an
// stored.Trace in order. Its memory is independent of the size of a span, except for the sorting of a map.
type Encoder struct {
	Rewriter *viewer.IDRewriter
	// ProcessTags are added to each process, and replace the attributes of their keys.
	ProcessTags []otlp.Tag
	// Flush is not nil.
	Flush otlpjson.Flusher

	output                                    []byte
	spanCount, spanProcessCount, processCount int
}

// AppendSpans appends the elements of Trace.Spans for part.
func (e *Encoder) AppendSpans(output, part []byte) []byte {
	e.output = output
	for process := range iterateProcesses(part, nil) {
		e.spanProcessCount++
		for span := range process.iterateSpans {
			edit := e.Rewriter.TakeEdit(e.spanCount)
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
		process.visitTags(func(tag wire.Tag) { e.writeTag(tag, &tagCount) })
		e.writeText("]}")
	}
	return e.output
}

func (e *Encoder) writeSpan(span *storedSpan, edit viewer.SpanEdit) {
	id := span.fields[wire.SpanIDField].Data
	if edit.ID != 0 {
		id = binary.BigEndian.AppendUint64(nil, edit.ID)
	}
	e.writeID(`{"traceID":`, span.fields[wire.TraceIDField].Data)
	e.writeID(`,"spanID":`, id)
	e.writeString(`,"operationName":`, wire.NewString(span.fields[wire.SpanNameField].Data))
	e.writeReferences(span, edit)
	e.writeNumber(`,"startTime":`, span.fields[wire.StartTimeField].Integer/1000)
	e.writeNumber(`,"duration":`, uint64(span.getDuration().Microseconds()))
	e.writeText(`,"tags":[`)
	tagCount, logCount := 0, 0
	writeTag := func(tag wire.Tag) { e.writeTag(tag, &tagCount) }
	span.visitTags(edit, writeTag)
	e.writeText(`],"logs":[`)
	for event := range span.IterateMessages(wire.EventField) {
		e.beginElement(&logCount)
		e.writeNumber(`{"timestamp":`, event.GetField(wire.EventTimeField).Integer/1000)
		e.writeText(`,"fields":[`)
		tagCount = 0
		visitEventTags(event, writeTag)
		e.writeText("]}")
	}
	e.writeNumber(`],"processID":"p`, uint64(e.spanProcessCount))
	e.writeText(`"}`)
}

func (e *Encoder) writeReferences(span *storedSpan, edit viewer.SpanEdit) {
	count := 0
	writeReference := func(prefix string, traceID, spanID []byte) {
		e.beginElement(&count)
		e.writeID(prefix, traceID)
		e.writeID(`,"spanID":`, spanID)
		e.writeText("}")
	}
	e.writeText(`,"references":[`)
	parentID := span.fields[wire.ParentIDField].Data
	if edit.ParentID != 0 {
		parentID = binary.BigEndian.AppendUint64(nil, edit.ParentID)
	}
	if len(bytes.Trim(parentID, "\x00")) > 0 {
		writeReference(`{"refType":"CHILD_OF","traceID":`, span.fields[wire.TraceIDField].Data, parentID)
	}
	for link := range span.IterateMessages(wire.LinkField) {
		traceID, spanID := link.GetField(wire.TraceIDField).Data, link.GetField(wire.SpanIDField).Data
		writeReference(`{"refType":"FOLLOWS_FROM","traceID":`, traceID, spanID)
	}
	e.writeText("]")
}

// writeTag writes the next element of an array that has count tags.
func (e *Encoder) writeTag(tag wire.Tag, count *int) {
	// JavaScript rounds larger integers, so Jaeger writes them as strings.
	const maxSafeInteger = 1<<53 - 1
	typeName, isString := "string", true
	switch integer := int64(tag.Value.Integer); tag.Value.Number {
	case wire.BoolField:
		typeName, isString = "bool", false
	case wire.IntField:
		typeName, isString = "int64", integer > maxSafeInteger || integer < -maxSafeInteger
	case wire.DoubleField:
		typeName, isString = "float64", false
	case wire.BytesField:
		typeName = "binary"
	}
	e.beginElement(count)
	e.writeString(`{"key":`, wire.NewString(tag.Key))
	e.writeText(`,"type":"`)
	e.writeText(typeName)
	e.writeText(`","value":`)
	if isString {
		e.writeString("", tag.Value)
	} else {
		e.output = tag.Value.AppendJSON(e.output, e.Flush)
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

func (e *Encoder) writeString(prefix string, content wire.Value) {
	e.writeText(prefix)
	e.writeText(`"`)
	if content.Number == wire.StringField {
		e.output = e.Flush.AppendEscaped(e.output, content.Data)
	} else {
		content.VisitText(func(chunk []byte) { e.output = e.Flush.AppendEscaped(e.Flush(e.output), chunk) })
	}
	e.writeText(`"`)
}
