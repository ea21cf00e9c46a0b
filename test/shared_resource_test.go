//go:build long

package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/simcluster"
)

const sharingTraceCount = 512

// buildSharedResource returns sharingTraceCount traces of 8 flows, under one resource with value, which has 1 MiB.
func buildSharedResource() (traces ptrace.Traces, value string) {
	traces, value = ptrace.NewTraces(), strings.Repeat("x", 1<<20)
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("large", value)
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for index := range sharingTraceCount {
		span := spans.AppendEmpty()
		span.SetTraceID([16]byte{1, byte(index), byte(index >> 8)})
		span.SetSpanID([8]byte{1})
		span.SetName(fmt.Sprint("flow ", index%8))
	}
	return traces, value
}

func TestTracesThatShareALargeResourceAreStored(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		traces, value := buildSharedResource()
		bucket := storeTraces(t, c, traces)
		require.EqualValues(t, sharingTraceCount, bucket.TraceCount)
		statusCode, body := requestPath(t, c, "/api/v1/buckets/"+api.FormatTime(bucket.Start)+"/traces")
		require.Equal(t, http.StatusOK, statusCode)
		require.Equal(t, 8, strings.Count(body, value))
	})
}
