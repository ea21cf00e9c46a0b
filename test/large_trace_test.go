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
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/api"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/test/harness"
)

var (
	largeSpanCount = flag.Int("large-span-count", 24_000, "spans of the trace in TestTraceLargerThanMemory")
	largeSpanSize  = flag.Int("large-span-size", 32<<10, "attribute size of each of those spans")
	largeBudget    = flag.Int("large-memory-budget", 192<<20, "memory budget of each node in that test")
	largeWindow    = flag.Duration("large-window", 15*time.Second, "window in that test")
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

// sendLargeTrace sends a root with many children, and one request twice. It returns the spans in the window.
func sendLargeTrace(t *testing.T, cluster *harness.Cluster) (start time.Time, expected *spanTally) {
	const requestSize = 2 << 20
	padding, rootID := strings.Repeat("x", *largeSpanSize), otlptest.EncodeString(4, "\x00\x00\x00\x00\x00\x00\x00\x01")
	expected = newSpanTally()
	for number, requestIndex := 0, 0; number < *largeSpanCount; requestIndex++ {
		if requestIndex == 1 {
			number, expected = 0, newSpanTally()
		}
		var spans []byte
		for ; len(spans) < requestSize && number < *largeSpanCount; number++ {
			value := otlptest.EncodeString(1, fmt.Sprintf("%s%0*d%s", spanMarker, spanNumberSize, number, padding))
			spans = append(spans, otlptest.EncodeSpan(1, uint64(number+1), bytes.Repeat(rootID, min(number, 1)),
				otlptest.EncodeAttribute(9, "value", value))...)
		}
		client := listOTLPClients(cluster.Nodes[requestIndex%len(cluster.Nodes)])[1]
		response := sendUntilAdmitted(t, client, "snappy", otlptest.Compress(t, "snappy", otlptest.EncodeRequest(spans)))
		response.RequireStatus(t, codes.OK, 200, "")
		if requestIndex == 0 {
			start = response.Arrival
		}
		if response.Arrival.Sub(start) < cluster.Window {
			_, err := expected.Write(spans)
			require.NoError(t, err)
		}
	}
	t.Logf("%d spans are in the window, sent in %s", bytes.Count(expected.counts, []byte{1}), time.Since(start))
	return start, expected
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
		// The budget omits the program's code, and a collector that is short of CPU time exceeds it.
		require.Less(t, peakSize, 2**largeBudget, node.ID)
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
	exported := newSpanTally()
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		_, _ = io.Copy(exported, request.Body) // The exporter repeats a request that fails.
	}))
	t.Cleanup(backend.Close)
	cluster := harness.Start(t, harness.Options{Window: *largeWindow, IsCPUIntensive: true, Flags: []string{
		fmt.Sprint("--memory-budget=", *largeBudget), "--export-endpoint", backend.URL,
	}})
	start, expected := sendLargeTrace(t, cluster)
	storingNode := findStoringNode(t, cluster)
	requireBoundedMemory(t, storingNode)
	storingNode.Restart()
	cluster.WaitUntilSealed(start)
	t.Logf("sealed %s after the window closed", time.Since(start)-cluster.Window)

	id, bucket := otlptest.NewTraceID(1).String(), "/api/v1/buckets/"+api.FormatTime(cluster.GetBucketStart(start))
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
