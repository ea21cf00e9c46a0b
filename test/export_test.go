//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// exportBackend is an OTLP/HTTP server that records the resource attributes of each delivered span.
type exportBackend struct {
	isDown     atomic.Bool
	mutex      sync.Mutex
	deliveries map[model.TraceID][]map[string]any
}

func (b *exportBackend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, readError := io.ReadAll(request.Body)
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
	if readError != nil || err != nil || b.isDown.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, resource := range traces.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			id := model.TraceID(span.TraceID())
			b.deliveries[id] = append(b.deliveries[id], resource.Resource().Attributes().AsRaw())
		}
	}
}

func (b *exportBackend) waitForTraces(t *testing.T, traceCount int) (deliveries map[model.TraceID][]map[string]any) {
	harness.WaitUntil(t, func(context.Context) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if deliveries = maps.Clone(b.deliveries); len(deliveries) != traceCount {
			return fmt.Errorf("the backend has %d traces, expected %d", len(deliveries), traceCount)
		}
		return nil
	})
	return deliveries
}

func startExportingCluster(t *testing.T) (*harness.Cluster, *exportBackend) {
	backend := &exportBackend{deliveries: map[model.TraceID][]map[string]any{}}
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	return harness.Start(t, harness.Options{Flags: []string{"--export-endpoint", server.URL}}), backend
}

func TestExportSendsEachStoredTraceOnceIncludingLaterMembers(t *testing.T) {
	t.Parallel()
	cluster, backend := startExportingCluster(t)
	id := harness.NewTraceID
	// Traces 1 and 2 are representatives, and each is a member of the other's group.
	arrival := cluster.Nodes[0].SendSpans(harness.Span{Trace: id(1), Name: "publish"},
		harness.Span{Trace: id(2), Name: "consume", Links: []model.TraceID{id(1)}},
		harness.Span{Trace: id(3), Name: "list"}, harness.Span{Trace: id(4), Name: "list"})
	records := cluster.ReadSealedRecords(arrival, arrival)
	backend.waitForTraces(t, 3)
	// One of traces 5 and 6 is a repeat that joins three groups.
	arrival = cluster.Nodes[0].SendSpans(harness.Span{Trace: id(5), Name: "audit", Links: []model.TraceID{id(1)}},
		harness.Span{Trace: id(6), Name: "audit", Links: []model.TraceID{id(1)}})
	cluster.WaitUntilSealed(arrival.Add(cluster.Bucket))

	deliveries := backend.waitForTraces(t, 5)
	for traceID, resources := range deliveries {
		require.Len(t, resources, 1, traceID)
	}
	for _, record := range records {
		require.Equal(t, map[string]any{
			"service.name": "service", "flowdedup.role": "representative",
			"flowdedup.fingerprint": record.Fingerprint.String(), "flowdedup.bucket": api.FormatTime(record.Bucket),
			"flowdedup.window_start": api.FormatTime(record.WindowStart),
		}, deliveries[record.TraceID][0])
	}
	require.ElementsMatch(t, []any{"representative", "linked"},
		[]any{deliveries[id(5)][0]["flowdedup.role"], deliveries[id(6)][0]["flowdedup.role"]})
}

func TestExportResumesAfterBackendOutageAndLeaderFailure(t *testing.T) {
	t.Parallel()
	cluster, backend := startExportingCluster(t)
	const flowCount = 100
	sendFlows := func(first int) {
		var spans []harness.Span
		for number := first; number < first+flowCount; number++ {
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Name: strconv.Itoa(number)})
		}
		require.EqualValues(t, flowCount, cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...)).FlowCount)
	}
	sendFlows(0)
	backend.waitForTraces(t, flowCount)

	backend.isDown.Store(true)
	sendFlows(flowCount)
	harness.WaitUntil(t, func(context.Context) error {
		for _, node := range cluster.Nodes {
			metrics := requestAPI(t, node, http.MethodGet, "/metrics", "", nil).body
			if regexp.MustCompile(`\nflowdedup_export_lag_seconds [1-9]`).MatchString(metrics) {
				node.Kill()
				return nil
			}
		}
		return errors.New("no node reports an export lag")
	})
	backend.isDown.Store(false)
	for traceID, resources := range backend.waitForTraces(t, 2*flowCount) {
		require.Len(t, resources, 1, traceID)
	}
}

func TestStatusNamesNodeWithoutExportEndpoint(t *testing.T) {
	t.Parallel()
	cluster, _ := startExportingCluster(t)
	node := cluster.Nodes[1]
	node.Argv = append(node.Argv, "--export-endpoint=")
	node.Restart()
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := cluster.Nodes[0].Client.GetStatus(ctx)
		expected := regexp.MustCompile(`^degraded \[\{[^{]*` + string(node.ID) + `[^{]*--export-endpoint[^{]*$`)
		if err == nil && !expected.MatchString(fmt.Sprint(status.Health, " ", status.Problems)) {
			return fmt.Errorf("the health is %s, with problems %v", status.Health, status.Problems)
		}
		return err
	})
	// The next step of a rolling restart that adds the flag must not wait for the export.
	require.Zero(t, harness.TryCommand(t, "status", "--wait", "--api", node.API).ExitCode)
}

func TestStatusReportsExportSkipsAfterRestart(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, `{"partialSuccess": {"rejectedSpans": 1}}`)
	}))
	t.Cleanup(server.Close)
	cluster := harness.Start(t, harness.Options{Flags: []string{"--export-endpoint", server.URL}})
	cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "rejected"})
	checkStatus := func(ctx context.Context) error {
		status, err := cluster.Nodes[0].Client.GetStatus(ctx)
		expected := regexp.MustCompile(`^degraded .*through partial success: [1-9]`)
		if err == nil && !expected.MatchString(fmt.Sprint(status.Health, " ", status.Problems)) {
			return fmt.Errorf("the health is %s, with problems %v", status.Health, status.Problems)
		}
		return err
	}
	harness.WaitUntil(t, checkStatus)
	for _, node := range cluster.Nodes {
		node.Restart()
	}
	harness.WaitUntil(t, checkStatus)
}
