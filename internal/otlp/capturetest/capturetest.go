// Package capturetest runs benchmarks on real captures as well as on generated requests.
package capturetest

import (
	"os"
	"path/filepath"
	"testing"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/testkit/loadgen"
)

// captureDirectory holds third-party captures, which are not part of the repository. It is relative
// to a package in internal.
const captureDirectory = "../../../shared/data"

// RunOnEachLoad runs benchmark on requestCount requests of the default profile, and of the replayed captures if they
// are present, in each field order.
func RunOnEachLoad(b *testing.B, requestCount int, benchmark func(b *testing.B, requests [][]byte)) {
	for _, profile := range []string{loadgen.ProfileFinchline, loadgen.ProfileCapture} {
		for _, encoder := range []string{loadgen.EncoderGo, loadgen.EncoderCollector, loadgen.EncoderJavaScript} {
			b.Run(profile+"/"+encoder, func(b *testing.B) {
				config := loadgen.Config{Profile: profile, Encoder: encoder}
				if profile == loadgen.ProfileCapture {
					config.Captures = listCaptures(b)
				}
				benchmark(b, otlptest.GenerateRequests(b, config, requestCount))
			})
		}
	}
}

func listCaptures(b *testing.B) (paths []string) {
	for _, name := range []string{"astronomy-oteltraces.zst", "elastic-otel-demo.jsonl"} {
		path := filepath.Join(captureDirectory, name)
		if _, err := os.Stat(path); err != nil {
			b.Skipf("a capture is absent: %v", err)
		}
		paths = append(paths, path)
	}
	return paths
}
