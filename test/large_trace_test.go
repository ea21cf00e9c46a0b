//go:build long

package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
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
	largeSpanCount = flag.Int("large-span-count", 12_000, "spans in the LargerThanMemory tests")
	largeSpanSize  = flag.Int("large-span-size", 32<<10, "attribute size of each of those spans")
	largeBudget    = flag.Int("large-memory-budget", 256<<20, "memory budget of each node in those tests")
	largeWindow    = flag.Duration("large-window", 10*time.Second, "window in those tests")
)

// spanMarker starts the attribute value of each large span. The span's number follows it.
const (
	spanMarker     = "span#"
	spanNumberSize = 8
)

// spanTally counts the occurrences of each span in the bytes that are written to it, in any encoding.
type spanTally struct {
	counts []uint8
	tail   []byte
}

func newSpanTally() *spanTally { return &spanTally{counts: make([]uint8, *largeSpanCount)} }

func (s *spanTally) Write(data []byte) (int, error) {
	s.tail = append(s.tail, data...)
	text := s.tail
	for {
		_, rest, isFound := bytes.Cut(text, []byte(spanMarker))
		if !isFound || len(rest) < spanNumberSize {
			break
		}
		number, err := strconv.Atoi(string(rest[:spanNumberSize]))
		if err != nil {
			return 0, err
		}
		s.counts[number]++
		text = rest
	}
	s.tail = append(s.tail[:0], text[max(len(text)-len(spanMarker)-spanNumberSize, 0):]...)
	return len(data), nil
}

// encodeLargeSpan returns a span of a root with many children. The roots link to the first trace.
func encodeLargeSpan(number, spansPerTrace int) []byte {
	firstID, spanID := otlptest.NewTraceID(1), uint64(1+number%spansPerTrace)
	relation := otlptest.EncodeString(4, "\x00\x00\x00\x00\x00\x00\x00\x01")
	if spanID == 1 {
		relation = otlptest.EncodeField(13, otlptest.EncodeField(1, firstID[:]))
	}
	value := otlptest.EncodeField(1, fmt.Appendf(nil, "%s%0*d", spanMarker, spanNumberSize, number),
		bytes.Repeat([]byte("x"), *largeSpanSize))
	return otlptest.EncodeSpan(uint64(1+number/spansPerTrace), spanID, relation, otlptest.EncodeAttribute(9, "v", value))
}

// sendLargeTraces divides the spans among traceCount traces, and sends the first request of each twice. It returns
// the start of each window and the spans in the windows.
func sendLargeTraces(t *testing.T, cluster *harness.Cluster, traceCount int) (starts []time.Time, expected *spanTally) {
	const requestSize = 2 << 20
	spansPerTrace, requestCount := *largeSpanCount/traceCount, 0
	sendSpans := func(spans []byte) time.Time {
		requestCount++
		client := listOTLPClients(cluster.Nodes[requestCount%len(cluster.Nodes)])[1]
		response := sendUntilAdmitted(t, client, "snappy", otlptest.Compress(t, "snappy", otlptest.EncodeRequest(spans)))
		response.RequireStatus(t, codes.OK, 200, "")
		return response.Arrival
	}
	expected = newSpanTally()
	var spans []byte
	for number := range traceCount * spansPerTrace {
		spans = append(spans, encodeLargeSpan(number, spansPerTrace)...)
		if len(spans) < requestSize && (number+1)%spansPerTrace != 0 {
			continue
		}
		if number/spansPerTrace == len(starts) {
			starts = append(starts, sendSpans(spans))
		}
		if sendSpans(spans).Sub(starts[len(starts)-1]) < cluster.Window {
			_, err := expected.Write(spans)
			require.NoError(t, err)
		}
		spans = spans[:0]
	}
	t.Logf("%d spans are in their windows, sent in %s", bytes.Count(expected.counts, []byte{1}), time.Since(starts[0]))
	return starts, expected
}

func formatBucketPath(cluster *harness.Cluster, arrival time.Time) string {
	return "/api/v1/buckets/" + api.FormatTime(cluster.GetBucketStart(arrival))
}

// findNumber returns the first group of pattern in text, or zero.
func findNumber(pattern, text string) (number float64) {
	if match := regexp.MustCompile(pattern).FindStringSubmatch(text); match != nil {
		number, _ = strconv.ParseFloat(match[1], 64) // The result of an error is zero.
	}
	return number
}

// findStoringNode waits until a node has fetched a part of the trace.
func findStoringNode(t *testing.T, cluster *harness.Cluster) (node *harness.Node) {
	const minFetchedSize = 1 << 20
	harness.WaitUntil(t, func(ctx context.Context) error {
		for _, node = range cluster.Nodes {
			_, metrics := node.TryGet(ctx, "/metrics")
			if findNumber(`\nflowdedup_materialize_fetched_bytes_total (\S+)`, metrics) >= minFetchedSize {
				return nil
			}
		}
		return fmt.Errorf("no node has fetched %d bytes", minFetchedSize)
	})
	return node
}

// requireBoundedMemory checks the peak resident size of node, on systems that report it.
func requireBoundedMemory(t *testing.T, node *harness.Node) {
	require.True(t, node.IsRunning(), node.ID)
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)); err == nil {
		peakSize := int(findNumber(`VmHWM:\s+(\d+) kB`, string(status))) << 10
		t.Logf("%s: peak resident size %d MiB", node.ID, peakSize>>20)
		require.Less(t, peakSize, *largeBudget, node.ID)
	}
}

func requireSpansInResponse(t *testing.T, node *harness.Node, path string, expected *spanTally) {
	var actual *spanTally
	defer func(start time.Time) { t.Logf("%s: %s", path, time.Since(start)) }(time.Now())
	harness.WaitUntil(t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.API+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if actual = newSpanTally(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", path, response.Status)
		}
		_, err = io.Copy(actual, response.Body)
		return err
	})
	require.True(t, bytes.Equal(expected.counts, actual.counts), "%s does not have each span once", path)
}

func TestTraceLargerThanMemory(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	exported, requestCount := newSpanTally(), 0
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		// An export that restarted the trace after a failure would never end.
		if requestCount++; requestCount%50 == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = io.Copy(exported, request.Body) // The exporter repeats a request that fails.
	}))
	t.Cleanup(backend.Close)
	cluster := harness.Start(t, harness.Options{Window: *largeWindow, IsCPUIntensive: true, Flags: []string{
		fmt.Sprint("--memory-budget=", *largeBudget), "--export-endpoint", backend.URL,
	}})
	starts, expected := sendLargeTraces(t, cluster, 1)
	storingNode := findStoringNode(t, cluster)
	requireBoundedMemory(t, storingNode)
	storingNode.Restart()
	cluster.WaitUntilSealed(starts[0])
	t.Logf("sealed %s after the window closed", time.Since(starts[0])-cluster.Window)

	id, bucket := otlptest.NewTraceID(1).String(), formatBucketPath(cluster, starts[0])
	for index, path := range []string{
		"/api/v1/traces/" + id, bucket + "/representatives", bucket + "/traces", "/api/traces/" + id,
		"/api/traces?service=shop",
	} {
		requireSpansInResponse(t, cluster.Nodes[index%len(cluster.Nodes)], path, expected)
	}
	harness.WaitUntil(t, func(context.Context) error {
		mutex.Lock()
		defer mutex.Unlock()
		for number, count := range exported.counts {
			if min(count, 1) != expected.counts[number] {
				return fmt.Errorf("span %d was exported %d times", number, count)
			}
		}
		return nil
	})
	for _, node := range cluster.Nodes {
		requireBoundedMemory(t, node)
	}
}

func TestGroupLargerThanMemory(t *testing.T) {
	t.Parallel()
	const traceCount = 40
	cluster := harness.Start(t, harness.Options{
		Lookback: harness.Timeout, IsCPUIntensive: true, Flags: []string{fmt.Sprint("--memory-budget=", *largeBudget)},
	})
	starts, expected := sendLargeTraces(t, cluster, traceCount)
	cluster.WaitUntilSealed(starts[traceCount-1])
	requireSpansInResponse(t, cluster.Nodes[0], formatBucketPath(cluster, starts[0])+"/representatives?limit=1", expected)
	for _, node := range cluster.Nodes {
		requireBoundedMemory(t, node)
	}
}
