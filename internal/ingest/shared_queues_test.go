package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// queueFixture records one request a second on one connection. The service batch is limited.
type queueFixture struct {
	t      *testing.T
	queues sharedQueues
	queue  clientQueue
	now    model.Time
}

func newQueueFixture(t *testing.T) *queueFixture {
	f := &queueFixture{t: t, queues: sharedQueues{window: 8 * time.Second}, now: testArrival}
	f.queues.recordBlockedQueue = func(metadata.BlockedQueue) {}
	return f
}

func (f *queueFixture) recordSpan(service string, delay time.Duration) (queuedServices []string) {
	f.now = f.now.Add(time.Second)
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty().SetEndTimestamp(pcommon.Timestamp(f.now.Sub(0) - delay))
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(f.t, err)
	rejection := usage.Rejection{HasOthers: true}
	if service == "batch" {
		rejection = usage.Rejection{Services: map[string]bool{service: true}, LimitNames: []string{service}}
	}
	batch := &summary.Batch{Services: []summary.Service{summary.NewService(service)}}
	scanned := scannedRequest{request, batch, rejection, requestOrigin{}}
	if blocked, isBlocked := f.queues.recordRequest(&f.queue, scanned, f.now); isBlocked {
		return blocked.Services
	}
	return nil
}

func TestQueueIsBlockedWhileItDeliversOnlyDelayedSpans(t *testing.T) {
	f := newQueueFixture(t)
	require.Empty(t, f.recordSpan("batch", 0))
	f.recordSpan("payment", 3*time.Second)
	require.Equal(t, []string{"payment"}, f.recordSpan("batch", 0))
	f.recordSpan("payment", time.Second)
	require.Empty(t, f.recordSpan("batch", 0))
}

func TestServicesOfAQueueTakeBoundedMemory(t *testing.T) {
	f := newQueueFixture(t)
	f.recordSpan("batch", 0)
	for number := range 1000 {
		f.recordSpan(fmt.Sprint("job-", number), time.Minute)
	}
	require.Contains(t, f.recordSpan("batch", 0), "job-*")
	require.Len(t, f.queue.services, maxExactNameCount+1)
	for number := range 1000 {
		f.recordSpan(fmt.Sprintf("%c-api", 'a'+number), time.Minute)
	}
	services := f.recordSpan("batch", 0)
	require.Greater(t, len(services), metadata.MaxQueuedServices, "an incomplete list must mark every record")
	require.Len(t, f.queue.services, metadata.MaxQueuedServices+1)
}
