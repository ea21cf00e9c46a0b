package loadgen

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// encoder writes OTLP protobuf into buffers that it reuses. A result is valid until the next call.
type encoder struct {
	workload *Workload
	output   []byte
	scopes   []byte // the ScopeSpans fields of the current ResourceSpans
	spans    []byte // the span fields of the current ScopeSpans
	suffix   []byte // of the current variableText
	// rewritten is output in the layout of Config.Encoder.
	rewritten []byte
	writer    layoutWriter
}

// EncodeTrace returns all spans of trace as a TracesData message, in the order of their indexes, with the resources
// and scopes that they have in requests.
func (w *Workload) EncodeTrace(trace TraceNumber) []byte {
	const typicalSpanBytes = 512 // with a share of the resources
	flowIndex := w.GetFlow(trace)
	size := w.catalog.flows[flowIndex].countSpans() * typicalSpanBytes
	e := encoder{workload: w, output: make([]byte, 0, size), spans: make([]byte, 0, size)}
	for _, visit := range w.catalog.flows[flowIndex].visits {
		e.appendFragment(Fragment{Trace: trace, Flow: flowIndex, visit: visit})
		service := &w.catalog.services[visit.service]
		e.finishScope(service)
		e.finishResource(service.resource, w.selectHost(w.getTraceKey(trace), visit))
	}
	return e.applyLayout()
}

// encodeRequest returns an ExportTraceServiceRequest that has each resource once. It reorders request.Fragments.
func (e *encoder) encodeRequest(request *Request) []byte {
	w, fragments := e.workload, request.Fragments
	if e.output = e.output[:0]; w.config.IsFloodOnly() {
		fragments = nil
	}
	slices.SortFunc(fragments, func(a, b Fragment) int { return cmp.Compare(a.service, b.service) })
	for index, fragment := range fragments {
		e.appendFragment(fragment)
		isLast, service := index == len(fragments)-1, &w.catalog.services[fragment.service]
		if isLast || fragments[index+1].service != fragment.service {
			e.finishScope(service)
		}
		if isLast || w.catalog.services[fragments[index+1].service].resource != service.resource {
			e.finishResource(service.resource, request.Host)
		}
	}
	if w.flood != nil {
		e.output = w.flood.appendResources(e.output, request)
	}
	return e.applyLayout()
}

// applyLayout returns e.output as Config.Encoder would write it.
func (e *encoder) applyLayout() []byte {
	if e.workload.layout == nil {
		return e.output
	}
	e.rewritten = e.writer.appendMessage(e.rewritten[:0], e.output, *e.workload.layout)
	return e.rewritten
}

// finishScope moves e.spans into a new ScopeSpans of e.scopes.
func (e *encoder) finishScope(service *service) {
	e.scopes = appendLengthPrefix(e.scopes, fieldChildren, len(service.scopeFields)+len(e.spans))
	e.scopes, e.spans = append(append(e.scopes, service.scopeFields...), e.spans...), e.spans[:0]
}

// finishResource moves e.scopes into a new ResourceSpans of e.output.
func (e *encoder) finishResource(resource *resourceTemplate, host int) {
	config := &e.workload.config
	if resource.schemaURL != "" {
		e.scopes = appendBytesField(e.scopes, fieldSchemaURL, resource.schemaURL)
	}
	output := appendLengthPrefix(e.output, fieldResourceSpans, 1+protowire.SizeBytes(len(resource.data))+len(e.scopes))
	output = appendLengthPrefix(output, fieldHeader, len(resource.data))
	output = resource.appendInstance(output, randomKey(host*config.ShardCount+config.ShardIndex))
	output = append(output, e.scopes...)
	e.output, e.scopes = output, e.scopes[:0]
}

func (e *encoder) appendFragment(fragment Fragment) {
	w, output := e.workload, e.spans
	key, traceID := w.getTraceKey(fragment.Trace), w.GetTraceID(fragment.Trace)
	traceFlow := &w.catalog.flows[fragment.Flow]
	startTime := uint64(w.config.StartTime.UnixNano() + int64(w.getStartOffset(fragment.Trace)))
	duration := w.getTraceNanoseconds(key, traceFlow)
	for index := int(fragment.firstSpan); index < int(fragment.firstSpan+fragment.spanCount); index++ {
		span := &traceFlow.spans[index]
		start, end := span.getOffsets(duration)
		for iteration := range 1 + int(span.repeatCount) {
			spanID := deriveSpanID(key, index+iteration*maxTraceSpans)
			// Nearly every span has 128 to 16,383 bytes, so that its length is a varint of two bytes.
			output = append(output, encodeTag(fieldChildren, protowire.BytesType), 0, 0)
			spanOffset := len(output)
			output = appendSpanContext(output, traceID, spanID)
			if span.parent != noParent {
				output = appendSpanID(output, fieldParentSpanID, deriveSpanID(key, int(span.parent)))
			}
			if index == 0 {
				output = w.appendRootFields(output, fragment.Trace, span.operation.name)
			} else {
				output = appendBytesField(output, fieldSpanName, span.operation.name)
			}
			first, last := span.getIterationTimes(iteration, spanID, startTime+start, startTime+end)
			output = appendTimestamp(appendTimestamp(output, fieldStartTime, first), fieldEndTime, last)
			output = e.appendFields(output, span.operation, key, spanID, first, last)
			output = setLengthPrefix(output, spanOffset-2, spanOffset)
		}
	}
	e.spans = output
}

// appendFields appends the fields of o for one span, with its events at equal distances between start and end.
func (e *encoder) appendFields(output []byte, o *operation, traceKey randomKey, spanID, start, end uint64) []byte {
	key, offset := randomKey(spanID), len(output)
	if o.isKeyedByTrace {
		key = traceKey
	}
	output = o.fields.appendInstance(output, key)
	for index, timeOffset := range o.eventTimeOffsets {
		step := (max(start, end) - start) / uint64(len(o.eventTimeOffsets)+1)
		binary.LittleEndian.PutUint64(output[offset+timeOffset:], start+uint64(index+1)*step)
	}
	output = e.appendVariableTexts(output, fieldSpanAttributes, o.variableTexts, key)
	if o.exception != nil {
		output = e.appendException(output, o.exception, key, end)
	}
	return append(output, o.status...)
}

// appendRootFields appends the name and the links of the root span of trace.
func (w *Workload) appendRootFields(output []byte, trace TraceNumber, name string) []byte {
	if w.IsOnceOnly(trace) {
		name += "/once-" + strconv.FormatUint(uint64(trace), 36)
	}
	output = appendBytesField(output, fieldSpanName, name)
	if group := w.GetLinkGroup(trace); group.Source == trace {
		var buffer [32]byte
		for target := group.First; target < group.Source; target++ {
			link := appendSpanContext(buffer[:0], w.GetTraceID(target), deriveSpanID(w.getTraceKey(target), 0))
			output = appendBytesField(output, fieldSpanLinks, link)
		}
	}
	return output
}

func appendSpanContext(output []byte, traceID [16]byte, spanID uint64) []byte {
	return appendSpanID(appendBytesField(output, fieldTraceID, traceID[:]), fieldSpanID, spanID)
}

func appendSpanID(output []byte, field protowire.Number, spanID uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(output, encodeTag(field, protowire.BytesType), 8), spanID)
}

func appendTimestamp(output []byte, field protowire.Number, unixNanoseconds uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(output, encodeTag(field, protowire.Fixed64Type)), unixNanoseconds)
}
