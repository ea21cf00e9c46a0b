package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
)

func TestBacklogOfAnAgentIsRefusedAndItsQueueCountsAsBlocked(t *testing.T) {
	t.Parallel()
	blockedQueues := make(chan metadata.BlockedQueue, 1)
	f := startFixture(t, otlptest.GRPC, Config{
		Window: 8 * time.Second,
		FindRejections: func([]byte, *summary.Batch) usage.Rejection {
			return usage.Rejection{Services: map[string]bool{"batch": true}, LimitNames: []string{"batch"}, HasBacklog: true}
		},
		RecordRejection: func(usage.Rejection) {},
		RecordBlockedQueue: func(queue metadata.BlockedQueue) {
			select {
			case blockedQueues <- queue:
			default:
			}
		},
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
	require.NoError(t, call.(*grpcCall).appendPayload(encodeRequest(0)))
	call.EndMessage()
	_, err = call.Finish()
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
	require.Equal(t, []string{"batch"}, (<-blockedQueues).LimitNames)
}
