//go:build long

package test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/ingest/send"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// captureDirectory holds third-party captures, which are not part of the repository.
const captureDirectory = "../../shared/data"

type shapeCounts struct{ complete, incomplete int }

// The expected counts come from a separate implementation of flow identity.
func TestRealCapturesGiveTheReferenceCounts(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(captureDirectory); err != nil {
		t.Skipf("the captures are absent: %v", err)
	}
	for _, capture := range []struct {
		pattern               string
		spanCount, traceCount int
		withoutTags, withTags shapeCounts
	}{
		{"elastic-otel-demo.jsonl", 10_070, 1_981, shapeCounts{188, 108}, shapeCounts{188, 108}},
		{"astronomy-oteltraces.zst", 64_151, 13_211, shapeCounts{43, 63}, shapeCounts{44, 65}},
		{"jaeger-captures/*.json", 134, 5, shapeCounts{4, 0}, shapeCounts{4, 0}},
	} {
		paths, err := filepath.Glob(filepath.Join(captureDirectory, capture.pattern))
		require.NoError(t, err)
		t.Run(capture.pattern+" without tag keys", func(t *testing.T) {
			t.Parallel()
			require.Equal(t, capture.withoutTags, replayCapture(t, paths, capture.spanCount, capture.traceCount, "--tag-keys="))
		})
		t.Run(capture.pattern+" with default tag keys", func(t *testing.T) {
			t.Parallel()
			require.Equal(t, capture.withTags, replayCapture(t, paths, capture.spanCount, capture.traceCount))
		})
	}
}

// replayCapture sends paths to a new cluster, and checks the totals and the spans of every stored trace.
func replayCapture(t *testing.T, paths []string, spanCount, traceCount int, flags ...string) (counts shapeCounts) {
	cluster := harness.Start(t, harness.Options{Window: 8 * time.Second, Bucket: 8 * time.Second, Flags: flags})
	first := cluster.Nodes[0].SendSpans()
	harness.RunCommand(t, append([]string{"send", "--endpoint", cluster.Nodes[0].OTLPGRPC}, paths...)...)
	last := cluster.Nodes[0].SendSpans()
	sentSpans := otlptest.ListSpans(t, decodeCapture(t, paths)...)

	records := cluster.ReadSealedRecords(first, last)
	require.Zero(t, cluster.GetStats().SpansLate, "sending took %s, and the window is %s", last.Sub(first), cluster.Window)

	// The capture may cross a bucket boundary, so a fingerprint may have two records.
	fingerprints := map[model.Fingerprint]bool{}
	occurrenceCount := 0
	for _, record := range records {
		fingerprints[record.Fingerprint] = record.IsComplete
		occurrenceCount += int(record.OccurrenceCount)
		stored := cluster.DecodeTraces(record.Traces)
		storedSpans, expectedSpanCount := otlptest.ListSpans(t, stored), 0
		for _, id := range record.TraceIDs {
			require.Equal(t, sentSpans[id], storedSpans[id])
			expectedSpanCount += len(sentSpans[id])
		}
		require.Equal(t, expectedSpanCount, stored.SpanCount())
	}
	require.Equal(t, traceCount, occurrenceCount)
	require.EqualValues(t, spanCount, cluster.GetStats().SpansAccepted)
	for _, isComplete := range fingerprints {
		if isComplete {
			counts.complete++
		} else {
			counts.incomplete++
		}
	}
	return counts
}

// decodeCapture decodes with pdata, so that the expected spans do not depend on the product's decoders.
func decodeCapture(t *testing.T, paths []string) (requests []ptrace.Traces) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if filepath.Ext(path) == ".zst" {
			require.NoError(t, send.ReadRequests(bytes.NewReader(content), func(record []byte, _ string) error {
				request, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(record)
				requests = append(requests, request)
				return err
			}))
			continue
		}
		for decoder := json.NewDecoder(bytes.NewReader(content)); decoder.More(); {
			var document json.RawMessage
			require.NoError(t, decoder.Decode(&document))
			request, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
			require.NoError(t, err)
			requests = append(requests, request)
		}
	}
	return requests
}
