package harness

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
)

// Span is a short description of a span for BuildTraces.
type Span struct {
	Trace model.TraceID
	// ID defaults to 1. A Parent of zero makes a root.
	ID, Parent uint64
	// Service defaults to "service".
	Service, Name string
	IsError       bool
	Attributes    map[string]any
	Links         []model.TraceID
}

// NewTraceID returns a valid trace ID that is distinct for each number.
func NewTraceID(number int) model.TraceID {
	id := model.TraceID{0: 0xf1}
	binary.BigEndian.PutUint64(id[8:], uint64(number))
	return id
}

// BuildTraces returns a request with one resource for each of spans. Every span lasts 1 ms.
func BuildTraces(spans ...Span) ptrace.Traces {
	const startTime = pcommon.Timestamp(1_700_000_000 * time.Second)
	traces := ptrace.NewTraces()
	for _, description := range spans {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", cmp.Or(description.Service, "service"))
		span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID(description.Trace))
		span.SetSpanID(newSpanID(cmp.Or(description.ID, 1)))
		span.SetParentSpanID(newSpanID(description.Parent))
		span.SetName(description.Name)
		span.SetStartTimestamp(startTime)
		span.SetEndTimestamp(startTime + pcommon.Timestamp(time.Millisecond))
		if description.IsError {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
		for _, key := range slices.Sorted(maps.Keys(description.Attributes)) {
			if err := span.Attributes().PutEmpty(key).FromRaw(description.Attributes[key]); err != nil {
				panic(fmt.Sprintf("attribute %q: %v", key, err))
			}
		}
		for _, target := range description.Links {
			link := span.Links().AppendEmpty()
			link.SetTraceID(pcommon.TraceID(target))
			link.SetSpanID(newSpanID(1))
		}
	}
	return traces
}

func newSpanID(number uint64) pcommon.SpanID {
	return pcommon.SpanID(binary.BigEndian.AppendUint64(nil, number))
}

// SendSpans is SendTraces(BuildTraces(spans...)).
func (n *Node) SendSpans(spans ...Span) time.Time {
	n.t.Helper()
	return n.SendTraces(BuildTraces(spans...))
}

// SendTraces sends traces as one request and returns its arrival time. It retries only after a
// refusal, so the request is saved exactly once.
func (n *Node) SendTraces(traces ptrace.Traces) time.Time {
	n.t.Helper()
	var arrival time.Time
	WaitUntil(n.t, func(ctx context.Context) (err error) {
		if arrival, err = n.TrySendTraces(ctx, traces); !errors.Is(err, localcluster.ErrRefused) {
			require.NoError(n.t, err)
		}
		return err
	})
	return arrival
}

// TrySendTraces sends traces once over OTLP/HTTP and returns the arrival time.
func (n *Node) TrySendTraces(ctx context.Context, traces ptrace.Traces) (time.Time, error) {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	if err != nil {
		return time.Time{}, err
	}
	return localcluster.PostTraces(ctx, n.TryRequest, n.OTLPHTTP, body)
}
