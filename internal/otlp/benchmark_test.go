package otlp_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/capturetest"
	"flowdedup/internal/otlp/otlpjson"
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
func measurePerSpan(b *testing.B, requests [][]byte, process func(index int) error) (spanCount int) {
	byteCount := 0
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
	return spanCount
}

func BenchmarkScan(b *testing.B) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		measureScan(b, requests, newDefaultRules())
	})
}

// encodeRequests returns the records of requests, encoded with a dictionary that has already seen them.
func encodeRequests(b *testing.B, requests [][]byte, rules model.EpochRules) (log *columnLog, records [][]byte) {
	log = newColumnLog(rules)
	for _, request := range slices.Concat(requests, requests) {
		_, record, err := log.scanner.ScanAndEncode(
			request, log.rules, new(summary.Batch), log.dictionary, make([]byte, 2*len(request)))
		require.NoError(b, err)
		records = append(records, record)
	}
	for _, record := range records[len(requests):] {
		log.addRecord(b, record)
	}
	return log, records[len(requests):]
}

// BenchmarkScanAndEncode reports the bytes of a log that has each request once, with the definitions.
func BenchmarkScanAndEncode(b *testing.B) { measureEncoding(b, newDefaultRules()) }

func BenchmarkScanAndEncodeWithKeepRules(b *testing.B) {
	measureEncoding(b, AddBenchmarkKeepRules(newDefaultRules()))
}

func measureEncoding(b *testing.B, rules model.EpochRules) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		var batch summary.Batch
		log, _ := encodeRequests(b, requests, rules)
		var request []byte
		output := make([]byte, otlp.MaxRequestSize)
		spanCount := measurePerSpan(b, requests, func(index int) error {
			request = append(request[:0], requests[index]...) // A node's request is in the CPU's cache too.
			_, _, err := log.scanner.ScanAndEncode(request, log.rules, &batch, log.dictionary, output)
			return err
		})
		b.ReportMetric(float64(log.size)/float64(spanCount), "logged-B/span")
	})
}

func BenchmarkScanColumns(b *testing.B) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		var batch summary.Batch
		var scanner *otlp.ColumnScanner
		log, records := encodeRequests(b, requests, newDefaultRules())
		measurePerSpan(b, requests, func(index int) error {
			if index == 0 {
				scanner, _ = otlp.NewColumnScanner(log.rules, log.readDefinition)
			}
			return scanner.ScanRecord(records[index], &batch)
		})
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

func BenchmarkAppendJSON(b *testing.B) {
	requests := GenerateRequests(b, loadgen.Config{}, benchmarkRequestCount)
	var output []byte
	measurePerSpan(b, requests, func(index int) (err error) {
		output, err = otlpjson.AppendJSON(output[:0], requests[index])
		return err
	})
}

func BenchmarkTranscodeJSON(b *testing.B) {
	runOnEachLoad(b, measureTranscoding)
}

func measureTranscoding(b *testing.B, requests [][]byte) {
	var documents [][]byte
	for _, request := range requests {
		document, err := otlpjson.AppendJSON(nil, request)
		require.NoError(b, err)
		documents = append(documents, document)
	}
	var output []byte
	measurePerSpan(b, requests, func(index int) (err error) {
		output, err = otlpjson.TranscodeJSON(output[:0], documents[index])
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
