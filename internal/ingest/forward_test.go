package ingest

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/test/knownissues"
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
	t.Parallel()
	f := startFixture(t, otlptest.Protobuf, Config{Forwarder: unconfirmedForwarder{}}, nil)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Post("http://"+f.client.Address+"/v1/traces", otlptest.Protobuf,
		bytes.NewReader(encodeRequest(0)))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	var failure error
	if actual := response.Header.Get(agentapi.AttemptsHeader); actual != "3" {
		failure = fmt.Errorf("%s is %q, expected 3", agentapi.AttemptsHeader, actual)
	}
	knownissues.ExpectFailure(t, failure)
}
