//go:build long

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

var (
	readFlowCount   = flag.Int("read-flow-count", 80_000, "flows in TestConcurrentScansStayWithinTheMemoryBudget")
	readClientCount = flag.Int("read-client-count", 60, "concurrent clients in that test")
	readBudget      = flag.Int("read-memory-budget", 256<<20, "memory budget of each node in that test")
)

// readConcurrently makes clientCount clients get path from the first node, and passes each body to checkBody. A client
// repeats its request while the node lacks memory for it. It requires that the node stays within maxResidentSize bytes.
func readConcurrently(
	t *testing.T, cluster *harness.Cluster, path string, clientCount, maxResidentSize int, checkBody func(string),
) {
	node, startTime := cluster.Nodes[0], time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	bodies, statusCodes := make([]string, clientCount), make([]int, clientCount)
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() {
			for isRefused := true; isRefused && ctx.Err() == nil; {
				statusCodes[index], bodies[index] = node.TryGet(ctx, path)
				isRefused = statusCodes[index] == http.StatusServiceUnavailable
			}
		})
	}
	clients.Wait()
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)); err == nil {
		peakSize := int(findNumber(`VmHWM:\s+(\d+) kB`, string(status))) << 10
		t.Logf("%s: %s, peak resident size %d MiB", path, time.Since(startTime), peakSize>>20)
		require.Less(t, peakSize, maxResidentSize)
	}
	for index, body := range bodies {
		require.Equal(t, http.StatusOK, statusCodes[index], "%.200s", body)
		checkBody(body)
	}
}

func TestConcurrentScansStayWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		IsCPUIntensive: true, Flags: []string{fmt.Sprint("--memory-budget=", *readBudget)},
	})
	const batchSize = 2000
	var first, last time.Time
	for start := 0; start < *readFlowCount; start += batchSize {
		var spans []harness.Span
		for number := start; number < min(start+batchSize, *readFlowCount); number++ {
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Name: strconv.Itoa(number)})
		}
		if last = cluster.Nodes[start/batchSize%len(cluster.Nodes)].SendSpans(spans...); start == 0 {
			first = last
		}
		time.Sleep(100 * time.Millisecond)
	}
	cluster.WaitUntilSealed(last)

	path := "/api/v1/changes?from=" + api.FormatTime(cluster.GetBucketStart(first))
	readConcurrently(t, cluster, path, *readClientCount, *readBudget, func(body string) {
		var changes api.Changes
		require.NoError(t, json.Unmarshal([]byte(body), &changes))
		require.Equal(t, *readFlowCount, changes.NewCount)
	})
}

func TestConcurrentReadsOfALargeSpanStayWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const budget, spanSize, clientCount = 1 << 30, 60 << 20, 6
	cluster := harness.Start(t, harness.Options{
		IsCPUIntensive: true, Flags: []string{fmt.Sprint("--memory-budget=", budget)},
	})
	attribute := otlptest.EncodeAttribute(9, "v", otlptest.EncodeField(1, bytes.Repeat([]byte("#"), spanSize)))
	request := otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, attribute))
	client := listOTLPClients(cluster.Nodes[1])[1]
	response := sendUntilAdmitted(t, client, "snappy", otlptest.Compress(t, "snappy", request))
	response.RequireStatus(t, codes.OK, http.StatusOK, "")
	cluster.WaitUntilSealed(response.Arrival)
	cluster.Nodes[0].Restart() // The peak must not be that of storing the span.

	for _, route := range []string{"/api/v1/traces/", "/api/traces/"} {
		readConcurrently(t, cluster, route+otlptest.NewTraceID(1).String(), clientCount, budget*2/3, func(body string) {
			require.Equal(t, spanSize, strings.Count(body, "#"))
		})
	}
}

func TestStalledDownloadsDoNotBlockOtherReads(t *testing.T) {
	t.Parallel()
	const flowCount, downloadCount = 200, 2
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true, Flags: []string{"--memory-budget=1GiB"}})
	node, spans := cluster.Nodes[0], make([]harness.Span, flowCount)
	// The response must exceed the socket buffers. JSON takes six bytes for each control character.
	attributes := map[string]any{"value": strings.Repeat("\x01", 15_000)}
	for number := range spans {
		spans[number] = harness.Span{Trace: harness.NewTraceID(number), Name: strconv.Itoa(number), Attributes: attributes}
	}
	bucket := cluster.WaitUntilSealed(node.SendSpans(spans...))
	path := "/api/v1/buckets/" + api.FormatTime(bucket.Start) + "/representatives"
	for range downloadCount {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.API+path, nil)
		require.NoError(t, err)
		response, err := node.TryRequest(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	statusCode, body := node.TryGet(t.Context(), path)
	require.Equal(t, http.StatusOK, statusCode)
	require.Equal(t, flowCount, strings.Count(body, "\n"))
}

func TestLargestSpansAreReceivedStoredAndReadWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const budget, spanSize, spanCount = 512 << 20, 63 << 20, 16
	cluster := harness.Start(t, harness.Options{
		Window: 10 * time.Second, IsCPUIntensive: true, Flags: []string{fmt.Sprint("--memory-budget=", budget)},
	})
	attribute := otlptest.EncodeAttribute(9, "v", otlptest.EncodeField(1, bytes.Repeat([]byte("#"), spanSize)))
	var arrival time.Time
	for number := range spanCount {
		span := otlptest.EncodeSpan(uint64(number+1), 1, otlptest.EncodeString(5, fmt.Sprint("flow ", number)), attribute)
		client := listOTLPClients(cluster.Nodes[number%len(cluster.Nodes)])[1]
		response := sendUntilAdmitted(t, client, "snappy", otlptest.Compress(t, "snappy", otlptest.EncodeRequest(span)))
		response.RequireStatus(t, codes.OK, http.StatusOK, "")
		arrival = response.Arrival
	}
	cluster.WaitUntilSealed(arrival)
	readConcurrently(t, cluster, "/api/v1/traces/"+otlptest.NewTraceID(1).String(), 2, budget*5/4, func(body string) {
		require.Equal(t, spanSize, strings.Count(body, "#"))
	})
	for _, node := range cluster.Nodes {
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)); err == nil {
			require.Less(t, int(findNumber(`VmHWM:\s+(\d+) kB`, string(status)))<<10, budget*5/4, node.ID)
		}
	}
}
