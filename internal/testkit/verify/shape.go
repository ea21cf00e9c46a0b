package verify

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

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
	onceOnlyTrace   loadgen.TraceNumber
	maxSiblingCount int
	// threshold is the highest duration threshold that the trace reaches, or 0.
	threshold time.Duration
}

// shape is the verifier's own identity of a flow.
type shape struct {
	hash                          uint64 // of the canonical form
	isComplete, hasExternalParent bool
	// timedSpans has the spans whose longest gives the trace its duration.
	timedSpans loadgen.SpanSet
	labels     *FlowLabels
}

// getShapeKey returns the key for the given spans of trace in the bucket that starts at bucketMs.
func (v *verifier) getShapeKey(trace loadgen.TraceNumber, flow int32, spans loadgen.SpanSet, bucketMs int64) shapeKey {
	identity := v.identities.findIdentity(bucketMs)
	key := shapeKey{flow: flow, spans: spans, maxSiblingCount: identity.MaxSiblingCount}
	if spans&rootSpan != 0 && v.workload.IsOnceOnly(trace) {
		key.onceOnlyTrace = trace + 1
	}
	if len(identity.DurationThresholds) > 0 {
		traceDuration, _ := v.getTraceDuration(trace, v.getShape(trace, key))
		key.threshold = identity.findThreshold(traceDuration)
	}
	return key
}

// getRepresentativeShape returns the shape of the representative of record, which has members.
func (v *verifier) getRepresentativeShape(record *observedRecord) shape {
	trace, spans := record.members[0].trace, record.members[0].spans
	return v.getShape(trace, v.getShapeKey(trace, v.workload.GetFlow(trace), spans, record.bucketMs))
}

// getShape returns the shape for key, which is one of trace. It is safe for concurrent use.
func (v *verifier) getShape(trace loadgen.TraceNumber, key shapeKey) shape {
	if cached, isCached := v.shapes.Load(key); isCached {
		return cached.(shape)
	}
	isOmitted := func(span resolvedSpan) bool { return key.spans&span.set == 0 }
	spans := newForest(slices.DeleteFunc(regenerateSpans(v.workload, trace), isOmitted))
	form, labels := spans.formatCanonicalForm(v.config.TagKeys, key.maxSiblingCount, key.threshold)
	result := shape{
		hash: xxh3.HashString(form), isComplete: spans.isComplete(), hasExternalParent: spans.hasExternalParent(),
		labels: labels,
	}
	for _, span := range spans.listTimedSpans() {
		result.timedSpans |= span.set
	}
	v.shapes.Store(key, result)
	return result
}

func regenerateTrace(workload *loadgen.Workload, trace loadgen.TraceNumber) ptrace.Traces {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(workload.EncodeTrace(trace))
	if err != nil {
		panic(fmt.Sprintf("generated trace %d is not valid OTLP: %v", trace, err))
	}
	return traces
}

// regenerateSpans returns the spans of trace, with their sets.
func regenerateSpans(workload *loadgen.Workload, trace loadgen.TraceNumber) []resolvedSpan {
	indexes := workload.ListSpanIndexes(workload.GetFlow(trace))
	spans := slices.AppendSeq(make([]resolvedSpan, 0, len(indexes)), iterateSpans(regenerateTrace(workload, trace)))
	for position, index := range indexes {
		spans[position].set = 1 << index
	}
	return spans
}

// resolvedSpan is a span with the messages that contain it.
type resolvedSpan struct {
	ptrace.Span
	resource ptrace.ResourceSpans
	scope    ptrace.ScopeSpans
	// set is empty unless the span is regenerated. The spans of a loop have the same set.
	set loadgen.SpanSet
}

func iterateSpans(traces ptrace.Traces) iter.Seq[resolvedSpan] {
	return func(yield func(resolvedSpan) bool) {
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					if !yield(resolvedSpan{Span: span, resource: resource, scope: scope}) {
						return
					}
				}
			}
		}
	}
}

// forest is the spans of one trace. Like all generated spans, they must have distinct IDs and no parent cycle.
type forest struct {
	roots, orphans []resolvedSpan
	children       map[pcommon.SpanID][]resolvedSpan // has a key for every span
}

func newForest(spans []resolvedSpan) *forest {
	f := &forest{children: make(map[pcommon.SpanID][]resolvedSpan, len(spans))}
	for _, span := range spans {
		f.children[span.SpanID()] = nil
	}
	for _, span := range spans {
		siblings, hasParent := f.children[span.ParentSpanID()]
		switch {
		case span.ParentSpanID().IsEmpty():
			f.roots = append(f.roots, span)
		case hasParent:
			f.children[span.ParentSpanID()] = append(siblings, span)
		default:
			f.orphans = append(f.orphans, span)
		}
	}
	return f
}

func (f *forest) isComplete() bool { return len(f.roots) == 1 && len(f.orphans) == 0 }

func (f *forest) hasExternalParent() bool {
	return len(f.roots) == 0 && len(f.orphans) == 1 &&
		(f.orphans[0].Kind() == ptrace.SpanKindServer || f.orphans[0].Kind() == ptrace.SpanKindConsumer)
}

// listTimedSpans returns the spans whose longest gives the trace its duration.
func (f *forest) listTimedSpans() []resolvedSpan {
	if len(f.roots) == 0 && len(f.orphans) == 1 {
		return f.orphans
	}
	return f.roots
}

// formatCanonicalForm returns a text that is equal for two traces exactly if they are the same flow, and the labels in
// that text. threshold is the highest duration threshold that the trace reaches, or 0.
func (f *forest) formatCanonicalForm(
	tagKeys []string, maxSiblingCount int, threshold time.Duration,
) (string, *FlowLabels) {
	var formatTrees func(tops []resolvedSpan, maxEqualCount int) (string, []uint64)
	formatTrees = func(tops []resolvedSpan, maxEqualCount int) (_ string, labels []uint64) {
		var forms []string
		counts := map[string]int{}
		for _, top := range tops {
			label := formatLabel(top, tagKeys)
			childForm, childLabels := formatTrees(f.children[top.SpanID()], maxSiblingCount)
			form := label + childForm
			if counts[form]++; maxEqualCount == 0 || counts[form] <= maxEqualCount {
				forms, labels = append(forms, form), append(append(labels, xxh3.HashString(label)), childLabels...)
			}
		}
		slices.Sort(forms)
		return "[" + strings.Join(forms, ",") + "]", labels
	}
	rootForm, rootLabels := formatTrees(f.roots, 0)
	orphanForm, orphanLabels := formatTrees(f.orphans, 0)
	labels := &FlowLabels{
		Labels: slices.Concat(rootLabels, orphanLabels), Threshold: threshold, MergesSiblings: maxSiblingCount > 0,
	}
	slices.Sort(labels.Labels)
	for _, root := range f.roots {
		labels.Roots = append(labels.Roots, xxh3.HashString(formatLabel(root, tagKeys)))
	}
	return rootForm + orphanForm + threshold.String(), labels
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
