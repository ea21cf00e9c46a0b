package main

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// Of a bucket's flows, one in rareDivisor is drawn from a pool of twice that size, so that it comes and
// goes, and one in onceOnlyDivisor never occurs again.
const (
	rareDivisor     = 10
	onceOnlyDivisor = 400
	// durationCount is the number of extra traces per flow in the newest buckets, each in its own histogram bin.
	durationCount = 8
	// spanStart and spanEnd are the times of every stripped span, in Unix nanoseconds.
	spanStart = uint64(1_700_000_000 * time.Second)
	spanEnd   = spanStart + uint64(time.Millisecond)
)

// template is one Finchline trace. stripped has only what flow identity needs, which keeps the store small.
type template struct {
	id             [16]byte
	full, stripped []byte
}

// traffic produces the traces of successive buckets.
type traffic struct {
	flowCount    int
	common, rare []template
	onceOnly     *loadgen.Workload
	nextOnceOnly loadgen.TraceNumber
}

func newTraffic(flowCount int) (*traffic, error) {
	rareCount := flowCount / rareDivisor
	config := loadgen.Config{Rate: 1000, Seed: 1, Flows: flowCount + rareCount - flowCount/onceOnlyDivisor}
	workload, err := loadgen.NewWorkload(config)
	if err != nil {
		return nil, err
	}
	templates := make([]template, config.Flows)
	for number, missingCount := loadgen.TraceNumber(0), len(templates); missingCount > 0; number++ {
		if flow := workload.GetFlow(number); templates[flow].full == nil {
			if templates[flow], err = newTemplate(workload, number); err != nil {
				return nil, err
			}
			missingCount--
		}
	}
	config.OnceOnlyFraction = 1
	onceOnly, err := loadgen.NewWorkload(config)
	commonCount := len(templates) - 2*rareCount
	return &traffic{
		flowCount: flowCount, common: templates[:commonCount], rare: templates[commonCount:],
		onceOnly: onceOnly, nextOnceOnly: loadgen.TraceNumber(rand.Uint32()),
	}, err
}

func newTemplate(workload *loadgen.Workload, number loadgen.TraceNumber) (template, error) {
	result := template{id: workload.GetTraceID(number), full: workload.EncodeTrace(number)}
	trace, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(result.full)
	if err != nil {
		return result, err
	}
	identityKeys := append(model.GetDefaultTagKeys(), "service.name")
	isOptional := func(key string, _ pcommon.Value) bool { return !slices.Contains(identityKeys, key) }
	spanIDs := []pcommon.SpanID{{}}
	shortenID := func(id pcommon.SpanID) pcommon.SpanID {
		spanIDs = append(spanIDs, id)
		return pcommon.SpanID{byte(slices.Index(spanIDs, id))}
	}
	for _, resource := range trace.ResourceSpans().All() {
		resource.Resource().Attributes().RemoveIf(isOptional)
		for _, scope := range resource.ScopeSpans().All() {
			pcommon.NewInstrumentationScope().MoveTo(scope.Scope())
			for _, span := range scope.Spans().All() {
				span.Attributes().RemoveIf(isOptional)
				span.Events().RemoveIf(func(ptrace.SpanEvent) bool { return true })
				span.SetSpanID(shortenID(span.SpanID()))
				span.SetParentSpanID(shortenID(span.ParentSpanID()))
				span.SetStartTimestamp(pcommon.Timestamp(spanStart))
				span.SetEndTimestamp(pcommon.Timestamp(spanEnd))
			}
		}
	}
	result.stripped, err = new(ptrace.ProtoMarshaler).MarshalTraces(trace)
	return result, err
}

// copyWithNewID returns body, one of t's encodings, with a random trace ID.
func (t *template) copyWithNewID(body []byte) []byte {
	return bytes.ReplaceAll(body, t.id[:], append(encodeFixed64(rand.Uint64()), encodeFixed64(rand.Uint64())...))
}

func encodeFixed64(value uint64) []byte { return binary.LittleEndian.AppendUint64(nil, value) }

// buildBucket returns a trace of each of flowCount flows, and if hasRepeats, durationCount more. Only common flows are
// omitted. The traces are stripped, except for the first ones if isNewest.
func (t *traffic) buildBucket(flowCount int, isNewest, hasRepeats bool) (first, repeats [][]byte, err error) {
	rand.Shuffle(len(t.rare), func(i, j int) { t.rare[i], t.rare[j] = t.rare[j], t.rare[i] })
	flows := slices.Concat(t.common[:len(t.common)-t.flowCount+flowCount], t.rare[:len(t.rare)/2])
	for ; len(flows) < flowCount; t.nextOnceOnly++ {
		flow, err := newTemplate(t.onceOnly, t.nextOnceOnly)
		if err != nil {
			return nil, nil, err
		}
		if t.onceOnly.IsOnceOnly(t.nextOnceOnly) {
			flows = append(flows, flow)
		}
	}
	for _, flow := range flows {
		body := flow.stripped
		if isNewest {
			body = flow.full
		}
		first = append(first, flow.copyWithNewID(body))
	}
	for index := 0; hasRepeats && index < durationCount; index++ {
		end := encodeFixed64(spanStart + uint64(time.Millisecond)<<index)
		for _, flow := range flows {
			repeats = append(repeats, flow.copyWithNewID(bytes.ReplaceAll(flow.stripped, encodeFixed64(spanEnd), end)))
		}
	}
	return first, repeats, nil
}
