package loadgen

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// encoder writes OTLP protobuf into buffers that it reuses. A result is valid until the next call.
type encoder struct {
	workload *Workload
	output   []byte
	spans    []byte // the span fields of the current ResourceSpans
}

// EncodeTrace returns all spans of trace as a TracesData message, in the order of their indexes, with the resources
// and scopes that they have in requests.
func (w *Workload) EncodeTrace(trace TraceNumber) []byte {
	const typicalSpanBytes = 512 // with a share of the resources
	flowIndex := w.GetFlow(trace)
	size := len(w.catalog.flows[flowIndex].spans) * typicalSpanBytes
	e := encoder{workload: w, output: make([]byte, 0, size), spans: make([]byte, 0, size)}
	for _, visit := range w.catalog.flows[flowIndex].visits {
		e.appendFragment(Fragment{Trace: trace, Flow: flowIndex, visit: visit})
		e.finishResource(visit.service, w.selectHost(w.getTraceKey(trace), visit))
	}
	return e.output
}

// encodeRequest returns an ExportTraceServiceRequest with one resource per service. It reorders request.Fragments.
func (e *encoder) encodeRequest(request *Request) []byte {
	e.output = e.output[:0]
	fragments := request.Fragments
	slices.SortFunc(fragments, func(a, b Fragment) int { return cmp.Compare(a.service, b.service) })
	for index, fragment := range fragments {
		e.appendFragment(fragment)
		if index == len(fragments)-1 || fragments[index+1].service != fragment.service {
			e.finishResource(fragment.service, request.Host)
		}
	}
	return e.output
}

// finishResource moves e.spans into a new ResourceSpans of e.output.
func (e *encoder) finishResource(serviceIndex int32, host int) {
	w := e.workload
	resource := &w.catalog.services[serviceIndex].resource
	scopeSpansSize := len(w.scopeField) + len(e.spans)
	size := 2 + protowire.SizeBytes(len(resource.data)) + protowire.SizeBytes(scopeSpansSize)
	output := appendLengthPrefix(e.output, fieldResourceSpans, size)
	output = appendLengthPrefix(output, fieldHeader, len(resource.data))
	output = resource.appendInstance(output, randomKey(host*w.config.ShardCount+w.config.ShardIndex))
	output = appendLengthPrefix(output, fieldChildren, scopeSpansSize)
	e.output = append(append(output, w.scopeField...), e.spans...)
	e.spans = e.spans[:0]
}

func (e *encoder) appendFragment(fragment Fragment) {
	w, output := e.workload, e.spans
	key, traceID := w.getTraceKey(fragment.Trace), w.GetTraceID(fragment.Trace)
	spans := w.catalog.flows[fragment.Flow].spans
	startTime := uint64(w.config.StartTime.UnixNano() + int64(w.getStartOffset(fragment.Trace)))
	// The root's duration has a long tail: from 1 ms to 50 ms per span, with a median of 2 ms.
	duration := float64(len(spans)) * float64(time.Millisecond) / (1 - 0.98*key.deriveFraction(saltDuration))
	for index := int(fragment.firstSpan); index < int(fragment.firstSpan+fragment.spanCount); index++ {
		span, spanID := &spans[index], deriveSpanID(key, index)
		// Every span has 128 to 16,383 bytes, so its length is a varint of two bytes.
		output = append(output, encodeTag(fieldChildren, protowire.BytesType), 0, 0)
		spanOffset := len(output)
		output = appendSpanContext(output, traceID, spanID)
		if span.parent == noParent {
			output = w.appendRootFields(output, fragment.Trace, span.operation.name)
		} else {
			output = appendSpanID(output, fieldParentSpanID, deriveSpanID(key, span.parent))
			output = appendBytesField(output, fieldSpanName, span.operation.name)
		}
		output = appendTimestamp(output, fieldStartTime, startTime+uint64(duration*float64(span.start)))
		output = appendTimestamp(output, fieldEndTime, startTime+uint64(duration*float64(span.end)))
		output = span.operation.fields.appendInstance(output, randomKey(spanID))
		binary.PutUvarint(output[spanOffset-2:spanOffset], uint64(len(output)-spanOffset))
	}
	e.spans = output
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
