// Package gzip compares gzip decoders on generated requests. See journal/gzip-decoder.md.
package gzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"testing"

	klauspost "github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/inflate"
	"flowdedup/internal/loadgen"
	"flowdedup/internal/otlp/otlptest"
)

type streamDecoder interface {
	io.Reader
	Reset(io.Reader) error
}

type decodeFunc func(output, payload []byte) (int, error)

func adaptStream(decoder streamDecoder) decodeFunc {
	return func(output, payload []byte) (int, error) {
		if err := decoder.Reset(bytes.NewReader(payload)); err != nil {
			return 0, err
		}
		size, err := bytes.NewBuffer(output[:0]).ReadFrom(decoder)
		return int(size), err
	}
}

func BenchmarkDecoders(b *testing.B) {
	for _, batchSize := range []int{512, 32} {
		requests := otlptest.GenerateRequests(b, loadgen.Config{BatchSize: batchSize}, 32768/batchSize)
		var payloads [][]byte
		for _, request := range requests {
			var payload bytes.Buffer
			encoder := gzip.NewWriter(&payload) // the encoder of the Collector and the Go SDK
			_, _ = encoder.Write(request)
			require.NoError(b, encoder.Close())
			payloads = append(payloads, payload.Bytes())
		}
		for name, decode := range map[string]decodeFunc{
			"standard":  adaptStream(new(gzip.Reader)),
			"klauspost": adaptStream(new(klauspost.Reader)),
			"product":   new(inflate.Decoder).DecodeGzip,
		} {
			b.Run(fmt.Sprint(batchSize, "/", name), func(b *testing.B) {
				output := make([]byte, 1<<20)
				for b.Loop() {
					for index, payload := range payloads {
						if size, err := decode(output, payload); err != nil || size != len(requests[index]) {
							b.Fatal(size, err)
						}
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(requests)*batchSize), "ns/span")
			})
		}
	}
}
