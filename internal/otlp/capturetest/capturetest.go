// Package capturetest runs benchmarks on real captures as well as on generated requests.
package capturetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/ingest/send"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/testkit/loadgen"
)

// captureDirectory holds third-party captures, which are not part of the repository. It is relative
// to a package in internal.
const captureDirectory = "../../../shared/data"

// RunOnEachLoad runs benchmark on generatedCount generated requests, and on each capture that is present.
func RunOnEachLoad(b *testing.B, generatedCount int, benchmark func(b *testing.B, requests [][]byte)) {
	b.Run("generated", func(b *testing.B) {
		benchmark(b, otlptest.GenerateRequests(b, loadgen.Config{}, generatedCount))
	})
	for _, name := range []string{"astronomy-oteltraces.zst", "elastic-otel-demo.jsonl"} {
		b.Run(name, func(b *testing.B) { benchmark(b, readCapture(b, name)) })
	}
}

func readCapture(b *testing.B, name string) (requests [][]byte) {
	file, err := os.Open(filepath.Join(captureDirectory, name))
	if err != nil {
		b.Skipf("the capture is absent: %v", err)
	}
	defer file.Close()
	require.NoError(b, send.ReadRequests(file, func(request []byte, _ string) error {
		requests = append(requests, request)
		return nil
	}))
	return requests
}
