package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/test/knownissues"
)

// sendAgentRequest sends payload with the agent's header while the service "batch" has the limit of a backlog.
func sendAgentRequest(
	t *testing.T, payload []byte, hasOthers bool, recordBlockedQueue func(metadata.BlockedQueue),
) (grpcserver.Response, error) {
	f := startFixture(t, otlptest.GRPC, Config{
		Window: 8 * time.Second,
		FindRejections: func([]byte, *summary.Batch) usage.Rejection {
			return usage.Rejection{
				Services: map[string]bool{"batch": true}, LimitNames: []string{"batch"}, Reasons: []string{"backlog"},
				HasBacklog: true, HasOthers: hasOthers,
			}
		},
		RecordRejection:    func(usage.Rejection) {},
		RecordBlockedQueue: recordBlockedQueue,
	}, nil)
	go func() {
		select {
		case call := <-f.calls:
			call.result <- nil
		case <-t.Context().Done():
		}
	}()
	call, err := f.newHandler().StartCall(
		grpcserver.Header{Method: otlp.ExportMethod, OnLimit: "reject", Caller: waitingCaller{}})
	require.NoError(t, err)
	require.NoError(t, call.(*grpcCall).appendPayload(payload))
	call.EndMessage()
	return call.Finish()
}

func TestBacklogOfAnAgentIsRefusedAndItsQueueCountsAsBlocked(t *testing.T) {
	t.Parallel()
	blockedQueues := make(chan metadata.BlockedQueue, 1)
	_, err := sendAgentRequest(t, encodeRequest(0), false, func(queue metadata.BlockedQueue) {
		select {
		case blockedQueues <- queue:
		default:
		}
	})
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
	require.Equal(t, []string{"batch"}, (<-blockedQueues).LimitNames)
}

func TestBacklogInARequestOfSeveralServicesIsNotDiscarded(t *testing.T) {
	t.Parallel()
	traces := ptrace.NewTraces()
	for index, service := range []string{"batch", "checkout"} {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", service)
		span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID([16]byte{1, byte(index)})
		span.SetSpanID([8]byte{1})
	}
	payload, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	encoded, err := sendAgentRequest(t, payload, true, func(metadata.BlockedQueue) {})
	var failure error
	if status.Code(err) != codes.Unavailable {
		require.NoError(t, err)
		response := ptraceotlp.NewExportResponse()
		require.NoError(t, response.UnmarshalProto(encoded.Message))
		if result := response.PartialSuccess(); result.RejectedSpans() > 0 {
			require.Equal(t, "backlog", result.ErrorMessage())
			failure = fmt.Errorf("partial_success rejects %d of 2 spans, expected a retryable status", result.RejectedSpans())
		}
	}
	knownissues.ExpectFailure(t, failure)
}
