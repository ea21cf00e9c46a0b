package materialize_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry/registrytest"
	"flowdedup/internal/stream"
)

const (
	origin   = registrytest.Origin
	window   = registrytest.Window
	bucket   = registrytest.Bucket
	lookback = registrytest.Lookback
	interval = registrytest.Interval
)

// trace is one window of a test's input.
type trace struct {
	model.TraceKey
	// flow is zero for a repeat, which is not reported.
	flow              int
	isIncomplete      bool
	hasExternalParent bool
	isLost            bool
	hasLateSpans      bool
	// children has a bit for each child of the root.
	children int
	// copyCount is the number of further requests that have the same spans.
	copyCount int
	links     []model.TraceID
	// lateLinks arrive at the first millisecond after the window, and links at linkDelay within it.
	lateLinks []model.TraceID
	linkDelay model.Time
	// ruleMask has the keep rules that reportInterval reports the trace for.
	ruleMask uint32
}

func makeID(number int) (id model.TraceID) {
	binary.BigEndian.PutUint64(id[:], uint64(number)+1)
	return id
}

func newTrace(number int, offset model.Time, flow int, targets ...int) *trace {
	result := &trace{TraceKey: model.TraceKey{ID: makeID(number), Start: origin + offset}, flow: flow}
	for _, target := range targets {
		result.links = append(result.links, makeID(target))
	}
	return result
}

// getFingerprint puts even flows in shard 0 and odd flows in shard 1.
func (t *trace) getFingerprint() model.Fingerprint {
	id := makeID(t.flow)
	fingerprint := xxh3.Hash128(id[:]).Bytes()
	fingerprint[0] = byte(t.flow << 7)
	return fingerprint
}

func (t *trace) encodeSpans() []byte {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for bit := range bits.Len(uint(t.children)) {
		if t.children>>bit&1 == 1 {
			child := spans.AppendEmpty()
			child.SetTraceID(pcommon.TraceID(t.ID))
			child.SetSpanID(pcommon.SpanID{2, byte(bit)})
			child.SetParentSpanID(pcommon.SpanID{1})
			child.SetName(strconv.Itoa(bit))
		}
	}
	span := spans.AppendEmpty()
	span.SetTraceID(pcommon.TraceID(t.ID))
	span.SetSpanID(pcommon.SpanID{1})
	span.SetStartTimestamp(pcommon.Timestamp(t.Start))
	for _, target := range t.links {
		span.Links().AppendEmpty().SetTraceID(pcommon.TraceID(target))
	}
	data, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces) // It cannot fail.
	return data
}

// pipeline implements materialize.Index and materialize.Streams over a fixed list of traces.
type pipeline struct {
	observeTrace func(model.Fingerprint, model.Time, int, func() []byte, bool, bool)

	traces   []*trace
	windows  map[model.TraceID][]assembly.Window
	incoming map[model.TraceID][]assembly.IncomingLink
	lookback model.Time
	view     state.View
	// archiveFrom, unless zero, is the start of the archive.
	archiveFrom model.Time

	mutex                 sync.Mutex
	random                *rand.Rand
	failureProbability    float64
	fetchCount, callCount int
	// maxFetchSize is the highest number of traces in one call of FetchTraces.
	maxFetchSize, fetchCallCount int
	// blockedID is a trace whose fetch does not return until unblocked is closed.
	blockedID model.TraceID
	unblocked chan struct{}
	// callDelay is added to the duration of every call.
	callDelay time.Duration
	// scanDelay is the duration of VisitLinkTargets.
	scanDelay time.Duration
	// chunkDelay is the duration of each fetch of a trace that has copies.
	chunkDelay time.Duration
	// traceSize is the size in bytes that FetchTraces assumes for each fragment.
	traceSize        int
	memoryBudget     int64
	shapeIndexBudget int64
	flushExport      func(context.Context, model.Shard, model.Time) error
}

func newPipeline(seed uint64, traces []*trace) *pipeline {
	p := &pipeline{
		traces: slices.Clone(traces), random: rand.New(rand.NewPCG(seed, 1)), unblocked: make(chan struct{}),
		windows: map[model.TraceID][]assembly.Window{}, incoming: map[model.TraceID][]assembly.IncomingLink{},
		lookback: lookback, shapeIndexBudget: 8 << 20,
	}
	slices.SortStableFunc(p.traces, func(a, b *trace) int { return cmp.Compare(a.Start, b.Start) })
	for index, t := range p.traces {
		p.windows[t.ID] = append(p.windows[t.ID], assembly.Window{
			Start: t.Start, Fingerprint: t.getFingerprint(), SpanCount: 1 + bits.OnesCount(uint(t.children)),
			LinkTargets: t.links,
			IsComplete:  !t.isIncomplete, Positions: slices.Repeat([]model.Position{{Ordinal: uint32(index)}}, 1+t.copyCount),
			HasExternalParent: t.hasExternalParent,
		})
		for _, target := range t.links {
			p.incoming[target] = append(p.incoming[target], assembly.IncomingLink{Source: t.ID, Arrival: t.Start + t.linkDelay})
		}
		for _, target := range t.lateLinks {
			p.incoming[target] = append(p.incoming[target], assembly.IncomingLink{Source: t.ID, Arrival: t.Start + window})
		}
	}
	return p
}

func (p *pipeline) injectFault(ctx context.Context) error {
	p.mutex.Lock()
	p.callCount++
	shouldFail, delay := p.random.Float64() < p.failureProbability, time.Duration(p.random.IntN(20))*time.Millisecond
	p.mutex.Unlock()
	if shouldFail {
		return errors.New("injected failure")
	}
	return host.Sleep(ctx, p.callDelay+delay)
}

func (p *pipeline) LookupWindows(
	ctx context.Context, ids []model.TraceID, starts model.TimeRange,
) (results [][]assembly.Window, err error) {
	if starts.From < p.view.GetState().Cursor-window-p.lookback {
		return nil, assembly.ErrReleased
	}
	isOutside := func(w assembly.Window) bool { return !starts.Contains(w.Start) }
	for _, id := range ids {
		results = append(results, slices.DeleteFunc(slices.Clone(p.windows[id]), isOutside))
	}
	return results, p.injectFault(ctx)
}

func (p *pipeline) ListIncomingLinks(
	ctx context.Context, queries []assembly.LinkQuery, arrivals model.TimeRange, pageSize int,
) ([]assembly.LinkPage, error) {
	pages := make([]assembly.LinkPage, len(queries))
	for queryIndex, query := range queries {
		page, links := &pages[queryIndex], p.incoming[query.Target]
		for index := query.Next.Skip; index < len(links) && page.Next == nil; index++ {
			if len(page.Links) == pageSize {
				page.Next = &assembly.Continuation{Skip: index}
			} else if arrivals.Contains(links[index].Arrival) {
				page.Links = append(page.Links, links[index])
			}
		}
	}
	return pages, p.injectFault(ctx)
}

func (p *pipeline) SampleLinks(ctx context.Context, arrivals model.TimeRange, limit int) ([]model.TraceID, error) {
	var ends []model.TraceID
	for _, t := range p.traces {
		for _, target := range t.links {
			if arrivals.Contains(t.Start+t.linkDelay) && len(ends) < 2*limit {
				ends = append(ends, target, t.ID)
			}
		}
	}
	return ends, p.injectFault(ctx)
}

func (p *pipeline) VisitLinkTargets(
	ctx context.Context, starts model.TimeRange, isSelected func(model.TraceID) bool, visit func([]model.TraceID) error,
) error {
	var targets []model.TraceID
	for _, t := range p.traces {
		if starts.Contains(t.Start) {
			targets = append(targets, t.links...)
		}
	}
	targets = slices.DeleteFunc(targets, func(id model.TraceID) bool { return !isSelected(id) })
	return cmp.Or(host.Sleep(ctx, p.scanDelay), visit(targets), p.injectFault(ctx))
}

func (p *pipeline) FindNextOccurrences(
	ctx context.Context, after assembly.Occurrences, starts model.TimeRange,
) (assembly.Occurrences, error) {
	next := assembly.Occurrences{}
	for _, t := range slices.Backward(p.traces) {
		previous, isRequested := after[t.getFingerprint()]
		if isRequested && starts.Contains(t.Start) && t.Compare(previous) > 0 {
			next[t.getFingerprint()] = t.TraceKey
		}
	}
	return next, p.injectFault(ctx)
}

func (p *pipeline) FetchTraces(
	ctx context.Context, locations []stream.TraceLocation, maxSize int,
) (results []stream.FetchedTrace, err error) {
	if count := max(len(locations), len(locations[0].Positions)); count > 1 && count*p.traceSize > maxSize {
		return nil, stream.ErrTooLarge
	}
	for _, location := range locations {
		if location.ID == p.blockedID {
			select {
			case <-p.unblocked:
			case <-ctx.Done():
			}
		}
		t := p.traces[location.Positions[0].Ordinal]
		if t.copyCount > 0 && p.chunkDelay > 0 && host.Sleep(ctx, p.chunkDelay) != nil {
			return nil, ctx.Err()
		}
		if t.Start < p.view.GetState().Cursor-window-p.lookback {
			return nil, assembly.ErrReleased
		}
		fetched := stream.FetchedTrace{Fragments: [][]byte{t.encodeSpans()}, IsLost: t.isLost}
		if t.isLost {
			fetched.Fragments[0] = nil
		}
		results = append(results, fetched)
	}
	p.mutex.Lock()
	p.fetchCallCount++
	p.fetchCount, p.maxFetchSize = p.fetchCount+len(locations), max(p.maxFetchSize, len(locations))
	p.mutex.Unlock()
	return results, p.injectFault(ctx)
}

// FetchCompactTraces returns compact fragments for the traces with even ordinals.
func (p *pipeline) FetchCompactTraces(
	ctx context.Context, locations []stream.TraceLocation, maxSize int,
) ([]stream.FetchedTrace, error) {
	results, err := p.FetchTraces(ctx, locations, maxSize)
	for index, result := range results {
		if !result.IsLost && locations[index].Positions[0].Ordinal%2 == 0 {
			var table compact.Table
			result.Fragments[0] = convertToCompact(result.Fragments[0], &table)
			results[index].Tables = [][]byte{table.GetData()}
		}
	}
	return results, err
}

// convertToCompact takes a result of trace.encodeSpans.
func convertToCompact(data []byte, table *compact.Table) []byte {
	var traces tracepb.TracesData
	_ = proto.Unmarshal(data, &traces) // It is valid.
	var builder compact.Builder
	builder.SetContext([]byte{0x0a, 0}, []byte{0x0a, 0})
	for _, span := range traces.ResourceSpans[0].ScopeSpans[0].Spans {
		encoded, _ := proto.Marshal(span)
		builder.AddSpan(nil, nil, encoded)
	}
	return builder.AppendEncoding(nil, table)
}

func (p *pipeline) SelectLateTraces(
	_ context.Context, traces []model.TraceKey, _ model.Time,
) (late []model.TraceKey, _ error) {
	for _, t := range p.traces {
		if t.hasLateSpans && slices.Contains(traces, t.TraceKey) {
			late = append(late, t.TraceKey)
		}
	}
	return late, nil
}
