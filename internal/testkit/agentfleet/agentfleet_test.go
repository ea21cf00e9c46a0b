package agentfleet

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest"
	"flowdedup/internal/testkit/loadgen"
)

// Each saved attempt of a late span counts, so the verifier's upper bounds need their number.
func TestUnknownOutcomeHasAllAttemptsThatMayBeSaved(t *testing.T) {
	response := newResponse(ingest.Acknowledgement{AttemptCount: 3}, status.Error(codes.DeadlineExceeded, "timeout"))
	require.Equal(t, loadgen.OutcomeUnknown, response.Outcome)
	require.Equal(t, 3, response.AttemptCount)
}
