package loadgen

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Values of Config.Flood.
const (
	FloodUniqueNames     = "unique-names"
	FloodUniqueServices  = "unique-services"
	FloodLargeAttributes = "large-attributes"
	FloodLargeResource   = "large-resource"
	FloodConstantTraceID = "constant-trace-id"
	FloodHub             = "hub"
)

// FloodService is the service.name of a flood. With FloodUniqueServices it is a prefix.
const FloodService = "flood"

const (
	largeAttributeSize = 1_000_000
	largeResourceSize  = 15_000
	// hubRequestCount is the number of consecutive requests whose spans link to one hub.
	hubRequestCount = 256
)

// flood encodes the spans of one service that sends legal but harmful traffic. Each span is a root. The trace IDs are
// unknown to Workload.FindTrace, so the verifier ignores their records.
type flood struct {
	config *Config
	key    randomKey

	hasUniqueNames, hasUniqueServices, hasConstantTraceID, hasHub bool
	// resourceFields follow service.name, and spanFields a span's times.
	resourceFields, spanFields template
}

// newFlood returns nil if config has no flood.
func newFlood(config *Config, key randomKey) (*flood, error) {
	if len(config.Flood) == 0 {
		return nil, nil
	}
	f := &flood{config: config, key: key.deriveKey(uint64(config.ShardIndex))}
	f.spanFields.data = appendVarintField(nil, fieldSpanKind, uint64(ptrace.SpanKindServer))
	for _, kind := range config.Flood {
		switch kind {
		case FloodUniqueNames:
			f.hasUniqueNames = true
		case FloodUniqueServices:
			f.hasUniqueServices = true
		case FloodConstantTraceID:
			f.hasConstantTraceID = true
		case FloodHub:
			f.hasHub = true
		case FloodLargeAttributes:
			f.spanFields.addAttributes(fieldSpanAttributes, []attribute{{"body", randomText{"", largeAttributeSize}}})
		case FloodLargeResource:
			f.resourceFields.addAttributes(fieldResourceAttributes,
				[]attribute{{"process.command_line", randomText{"", largeResourceSize}}})
		default:
			return nil, fmt.Errorf("flood has %q, expected unique-names, unique-services, large-attributes, "+
				"large-resource, constant-trace-id or hub", kind)
		}
	}
	return f, nil
}

// CanCauseLateSpans reports whether the flood adds to the cluster's spans_late.
func (c *Config) CanCauseLateSpans() bool {
	return slices.Contains(c.Flood, FloodConstantTraceID) || slices.Contains(c.Flood, FloodHub)
}

// getSpanCount returns the number of spans that f adds to request. It rounds up or down at random.
func (f *flood) getSpanCount(request *Request) int {
	config := f.config
	if !isInPeriod(request.Offset, config.FloodStart, config.FloodEnd) {
		return 0
	}
	if config.FloodRatio == 0 {
		return request.SpanCount
	}
	return int(float64(request.SpanCount)*config.FloodRatio + f.key.deriveFraction(uint64(request.Sequence)))
}

// appendResources appends the flood's ResourceSpans of request to output.
func (f *flood) appendResources(output []byte, request *Request) []byte {
	var spans []byte
	requestKey, spanCount := f.key.deriveKey(uint64(request.Sequence)), f.getSpanCount(request)
	startTime := uint64(f.config.StartTime.Add(request.Offset).UnixNano())
	hubKey := (^f.key).deriveKey(uint64(request.Sequence / hubRequestCount))
	for index := range spanCount {
		key := requestKey.deriveKey(uint64(index))
		if spans = f.appendSpan(spans, key, hubKey, startTime); f.hasUniqueServices {
			output, spans = f.appendResource(output, FloodService+"-"+formatKey(key), spans), spans[:0]
		}
	}
	if f.hasHub && spanCount > 0 {
		// Every request has an exact copy of the hub, so that the hub exists whichever requests are saved.
		spans = f.appendSpan(spans, hubKey, hubKey, uint64(f.config.StartTime.UnixNano()))
	}
	if len(spans) == 0 {
		return output
	}
	return f.appendResource(output, FloodService, spans)
}

func (f *flood) appendSpan(output []byte, key, hubKey randomKey, startTime uint64) []byte {
	name := "GET /orders"
	if f.hasUniqueNames {
		name += "/" + formatKey(key)
	}
	span := appendBytesField(appendSpanContext(nil, f.getTraceID(key), deriveSpanID(key, 0)), fieldSpanName, name)
	span = appendTimestamp(span, fieldStartTime, startTime)
	span = appendTimestamp(span, fieldEndTime, startTime+uint64(time.Millisecond))
	span = f.spanFields.appendInstance(span, key)
	if f.hasHub {
		span = appendBytesField(span, fieldSpanLinks, appendSpanContext(nil, f.getTraceID(hubKey), deriveSpanID(hubKey, 0)))
	}
	return appendBytesField(output, fieldChildren, appendBytesField(span, fieldSpanStatus, ""))
}

func (f *flood) appendResource(output []byte, serviceName string, spans []byte) []byte {
	var resource template
	resource.addAttributes(fieldResourceAttributes, []attribute{{"service.name", serviceName}})
	header := appendBytesField(nil, fieldHeader, f.resourceFields.appendInstance(resource.data, f.key))
	return appendBytesField(output, fieldResourceSpans, appendBytesField(header, fieldChildren, spans))
}

func (f *flood) getTraceID(spanKey randomKey) (id [16]byte) {
	if f.hasConstantTraceID {
		spanKey = f.key
	}
	binary.LittleEndian.PutUint64(id[:8], uint64(spanKey))
	binary.LittleEndian.PutUint64(id[8:], uint64(spanKey.deriveKey(saltTraceID)))
	return id
}

func formatKey(key randomKey) string { return strconv.FormatUint(uint64(key), 36) }
