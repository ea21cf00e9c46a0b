package verify

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// shapeKey determines the shape of a set of generated spans without regenerating them.
type shapeKey struct {
	flow  int32
	spans loadgen.SpanSet
	// onceOnlyTrace is 1 plus the trace's number if spans include a root with a unique name, and 0 otherwise.
	onceOnlyTrace loadgen.TraceNumber
}

// shape is the verifier's own identity of a flow.
type shape struct {
	hash       uint64 // of the canonical form
	isComplete bool
}

func (v *verifier) getShapeKey(trace loadgen.TraceNumber, flow int32, spans loadgen.SpanSet) shapeKey {
	key := shapeKey{flow: flow, spans: spans}
	if spans&rootSpan != 0 && v.workload.IsOnceOnly(trace) {
		key.onceOnlyTrace = trace + 1
	}
	return key
}

// getShape returns the shape of the given spans of trace. It is safe for concurrent use.
func (v *verifier) getShape(trace loadgen.TraceNumber, spans loadgen.SpanSet) shape {
	key := v.getShapeKey(trace, v.workload.GetFlow(trace), spans)
	v.shapeMutex.Lock()
	result, isCached := v.shapes[key]
	v.shapeMutex.Unlock()
	if !isCached {
		var selected []resolvedSpan
		for index, span := range slices.Collect(iterateSpans(regenerateTrace(v.workload, trace))) {
			if spans&(1<<index) != 0 {
				selected = append(selected, span)
			}
		}
		form, isComplete := formatCanonicalForm(selected, v.config.TagKeys)
		result = shape{xxh3.HashString(form), isComplete}
		v.shapeMutex.Lock()
		v.shapes[key] = result
		v.shapeMutex.Unlock()
	}
	return result
}

func regenerateTrace(workload *loadgen.Workload, trace loadgen.TraceNumber) ptrace.Traces {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(workload.EncodeTrace(trace))
	if err != nil {
		panic(fmt.Sprintf("generated trace %d is not valid OTLP: %v", trace, err))
	}
	return traces
}

// resolvedSpan is a span with the messages that contain it.
type resolvedSpan struct {
	ptrace.Span
	resource ptrace.ResourceSpans
	scope    ptrace.ScopeSpans
}

func iterateSpans(traces ptrace.Traces) iter.Seq[resolvedSpan] {
	return func(yield func(resolvedSpan) bool) {
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					if !yield(resolvedSpan{span, resource, scope}) {
						return
					}
				}
			}
		}
	}
}

// formatCanonicalForm returns a text that is equal for two traces exactly if they are the same flow, and whether the
// trace is complete. Like all generated spans, spans must have distinct IDs and no parent cycle.
func formatCanonicalForm(spans []resolvedSpan, tagKeys []string) (form string, isComplete bool) {
	var formatTree func(parent resolvedSpan) string
	formatTree = func(parent resolvedSpan) string {
		var children []string
		for _, span := range spans {
			if span.ParentSpanID() == parent.SpanID() {
				children = append(children, formatTree(span))
			}
		}
		return formatLabel(parent, tagKeys) + formatMultiset(children)
	}
	var roots, orphans []string
	for _, span := range spans {
		isParent := func(other resolvedSpan) bool { return other.SpanID() == span.ParentSpanID() }
		if span.ParentSpanID().IsEmpty() {
			roots = append(roots, formatTree(span))
		} else if !slices.ContainsFunc(spans, isParent) {
			orphans = append(orphans, formatTree(span))
		}
	}
	return formatMultiset(roots) + formatMultiset(orphans), len(roots) == 1 && len(orphans) == 0
}

func formatMultiset(elements []string) string {
	slices.Sort(elements)
	return "[" + strings.Join(elements, ",") + "]"
}

func formatLabel(span resolvedSpan, tagKeys []string) string {
	resource := span.resource.Resource().Attributes()
	fields := []string{formatAttribute("service.name", resource), strconv.Quote(span.Name())}
	for _, key := range tagKeys {
		if key == "otel.status_code" {
			fields = append(fields, span.Status().Code().String())
		} else {
			fields = append(fields, formatAttribute(key, span.Attributes(), resource))
		}
	}
	return strings.Join(fields, " ")
}

// formatAttribute returns the type and the value of key in the first of sources that has it.
func formatAttribute(key string, sources ...pcommon.Map) string {
	for _, attributes := range sources {
		if value, exists := attributes.Get(key); exists {
			return fmt.Sprintf("%s%q", value.Type(), value.AsString())
		}
	}
	return "absent"
}
