package otlp_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/capturetest"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// benchmarkRequestCount is high enough that the branch predictor cannot learn the requests.
const benchmarkRequestCount = 256

func runOnEachLoad(b *testing.B, benchmark func(b *testing.B, requests [][]byte)) {
	capturetest.RunOnEachLoad(b, benchmarkRequestCount, benchmark)
}

// measurePerSpan calls process with the index of each of requests, and reports the time per span: the mean,
// and that of the fastest pass, which other load on the machine affects less.
func measurePerSpan(b *testing.B, requests [][]byte, process func(index int) error) {
	var spanCount, byteCount int
	for _, request := range requests {
		spanCount += len(scanSpans(b, request, newDefaultRules()))
		byteCount += len(request)
	}
	b.ReportAllocs()
	fastestPass := time.Duration(math.MaxInt64)
	for b.Loop() {
		start := time.Now()
		for index := range requests {
			if err := process(index); err != nil {
				b.Fatal(err)
			}
		}
		fastestPass = min(fastestPass, time.Since(start))
	}
	b.ReportMetric(float64(fastestPass.Nanoseconds())/float64(spanCount), "min-ns/span")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*spanCount), "ns/span")
	b.ReportMetric(float64(byteCount)/float64(spanCount), "B/span")
}

func BenchmarkScan(b *testing.B) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		measureScan(b, requests, newDefaultRules())
	})
}

func BenchmarkScanAndCompress(b *testing.B) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		var scanner otlp.Scanner
		var batch summary.Batch
		rules, output := newDefaultRules(), make([]byte, otlp.MaxRequestSize)
		var inputSize, outputSize int
		measurePerSpan(b, requests, func(index int) error {
			_, compressed, err := scanner.ScanAndCompress(requests[index], rules, &batch, output)
			inputSize, outputSize = inputSize+len(requests[index]), outputSize+cmp.Or(len(compressed), len(requests[index]))
			return err
		})
		b.ReportMetric(100*float64(outputSize)/float64(inputSize), "%size")
	})
}

func BenchmarkScanWithNameRule(b *testing.B) {
	rules := newDefaultRules()
	rules.Current.NameRules = []model.NameRule{{Pattern: `\d+`, Replacement: "N"}}
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) { measureScan(b, requests, rules) })
}

func measureScan(b *testing.B, requests [][]byte, rules model.EpochRules) {
	var scanner otlp.Scanner
	var batch summary.Batch
	measurePerSpan(b, requests, func(index int) error {
		_, err := scanner.Scan(requests[index], rules, &batch)
		return err
	})
}

func BenchmarkExtractTraces(b *testing.B) {
	requests := GenerateRequests(b, loadgen.Config{}, benchmarkRequestCount)
	var ids []model.TraceID
	for _, request := range requests {
		ids = append(ids, scanSpans(b, request, newDefaultRules())[0].traceID)
	}
	var extractor otlp.Extractor
	measurePerSpan(b, requests, func(index int) error {
		_, err := extractor.ExtractTraces(requests[index], ids[index:index+1])
		return err
	})
}

func BenchmarkMergeFragments(b *testing.B) {
	requests := GenerateRequests(b, loadgen.Config{}, benchmarkRequestCount)
	var fragments [][][]byte
	for _, request := range requests {
		ids := map[model.TraceID]bool{}
		for _, span := range scanSpans(b, request, newDefaultRules()) {
			ids[span.traceID] = true
		}
		extracted, err := new(otlp.Extractor).ExtractTraces(request, slices.Collect(maps.Keys(ids)))
		require.NoError(b, err)
		fragments = append(fragments, extracted)
	}
	var merger otlp.Merger
	measurePerSpan(b, requests, func(index int) error {
		for fragment := range slices.Chunk(fragments[index], 1) {
			merger.Reset()
			if _, err := merger.MergeFragments(fragment); err != nil {
				return err
			}
		}
		return nil
	})
}

func BenchmarkAppendJSON(b *testing.B) {
	requests := GenerateRequests(b, loadgen.Config{}, benchmarkRequestCount)
	var output []byte
	measurePerSpan(b, requests, func(index int) (err error) {
		output, err = otlp.AppendJSON(output[:0], requests[index])
		return err
	})
}

func BenchmarkTranscodeJSON(b *testing.B) {
	runOnEachLoad(b, measureTranscoding)
}

func measureTranscoding(b *testing.B, requests [][]byte) {
	var documents [][]byte
	for _, request := range requests {
		document, err := otlp.AppendJSON(nil, request)
		require.NoError(b, err)
		documents = append(documents, document)
	}
	var output []byte
	measurePerSpan(b, requests, func(index int) (err error) {
		output, err = otlp.TranscodeJSON(output[:0], documents[index])
		return err
	})
}

func BenchmarkDecompress(b *testing.B) { runOnEachLoad(b, measureDecompression) }

func measureDecompression(b *testing.B, requests [][]byte) {
	for _, compression := range []otlp.Compression{otlp.Gzip, otlp.Zstd, otlp.Snappy} {
		b.Run(compression.String(), func(b *testing.B) {
			var payloads [][]byte
			for _, request := range requests {
				payloads = append(payloads, Compress(b, compression.String(), request))
			}
			measurePerSpan(b, requests, func(index int) error {
				_, release, err := otlp.Decompress(compression, payloads[index])
				release()
				return err
			})
		})
	}
}
