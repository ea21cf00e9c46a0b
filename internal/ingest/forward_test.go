package ingest

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
)

// unconfirmedForwarder times out every request after three attempts that may have been saved.
type unconfirmedForwarder struct{}

func (unconfirmedForwarder) EncodeRequest([]byte, *summary.Batch) (frame.Result, error) {
	return frame.Result{}, nil
}

func (unconfirmedForwarder) ForwardRequest(context.Context, ForwardedRequest) (Acknowledgement, error) {
	return Acknowledgement{AttemptCount: 3}, status.Error(codes.DeadlineExceeded, "timeout")
}

// Each saved attempt of a late span counts, so the verifier's upper bounds need their number.
func TestTimeoutOfAnAgentHasItsAttemptCount(t *testing.T) {
	runForEachProtocol(t, Config{Forwarder: unconfirmedForwarder{}}, func(t *testing.T, f *fixture) {
		response := f.client.Send(t, "identity", encodeRequest(0))
		response.RequireStatus(t, codes.DeadlineExceeded, http.StatusGatewayTimeout, "timeout")
		require.Equal(t, "3", response.Header.Get(agentapi.AttemptsHeader))
	})
}

func TestReplayIsPostponedInsteadOfWaitingAndMarksNothingWithoutAnOutage(t *testing.T) {
	t.Parallel()
	f := startFixture(t, otlptest.GRPC, Config{RecordRefusal: func() { t.Error("a refusal was recorded") }}, nil)
	f.client.Headers = map[string]string{agentapi.ReplayHeader: agentapi.ReplayTorn}
	f.sendAndSave(t, "identity", encodeRequest(0))
	f.isBusy.Store(true)
	f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 0, agentapi.PostponementMessage)
	require.Zero(t, f.counters.requests[refused].Load())
}
