package otlp_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
)

// countingAllocator records its calls of Allocate, and the bytes that are allocated and not freed.
type countingAllocator struct{ callCount, size, peakSize int }

func (a *countingAllocator) Allocate(size int) ([]byte, error) {
	a.callCount++
	a.size += size
	a.peakSize = max(a.peakSize, a.size)
	return make([]byte, size), nil
}

func (a *countingAllocator) Free(buffer []byte) { a.size -= cap(buffer) }

func runForEachFormat(t *testing.T, check func(*testing.T, otlp.Compression, func([]byte) []byte)) {
	for _, compression := range []otlp.Compression{otlp.Gzip, otlp.Zstd, otlp.Snappy} {
		compress := func(data []byte) []byte { return Compress(t, compression.String(), data) }
		t.Run(compression.String(), func(t *testing.T) { check(t, compression, compress) })
		t.Run(compression.String()+" concatenated", func(t *testing.T) {
			check(t, compression, func(data []byte) []byte {
				return slices.Concat(compress(data[:len(data)/2]), compress(data[len(data)/2:]))
			})
		})
	}
	t.Run("deflate", func(t *testing.T) {
		check(t, otlp.Deflate, func(data []byte) []byte { return Compress(t, "deflate", data) })
	})
	t.Run("snappy block", func(t *testing.T) {
		check(t, otlp.Snappy, func(data []byte) []byte { return snappy.Encode(nil, data) })
	})
	t.Run("zstd with content size", func(t *testing.T) {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		check(t, otlp.Zstd, func(data []byte) []byte { return encoder.EncodeAll(data, nil) })
	})
}

func TestDecompressRestoresDataAndDetectsTruncation(t *testing.T) {
	random := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	runForEachFormat(t, func(t *testing.T, compression otlp.Compression, compress func([]byte) []byte) {
		for _, data := range [][]byte{[]byte("ab"), random, bytes.Repeat(random[:64], 1<<14)} {
			payload := compress(data)
			request, release, err := otlp.Decompress(compression, payload)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, request))
			release()
			_, _, err = otlp.Decompress(compression, payload[:len(payload)-1])
			require.ErrorContains(t, err, "cannot decompress "+compression.String())
		}
	})
}

func TestDecompressEnforcesTheSizeLimitExactly(t *testing.T) {
	zeros := make([]byte, otlp.MaxRequestSize+1)
	runForEachFormat(t, func(t *testing.T, compression otlp.Compression, compress func([]byte) []byte) {
		var allocator countingAllocator
		_, err := otlp.DecompressWithAllocator(compression, compress(zeros), &allocator)
		require.ErrorIs(t, err, otlp.ErrTooLarge)
		require.Zero(t, allocator.size)
		request, err := otlp.DecompressWithAllocator(compression, compress(zeros[1:]), &allocator)
		require.NoError(t, err)
		require.True(t, bytes.Equal(zeros[1:], request))
		require.Equal(t, otlp.MaxRequestSize, allocator.peakSize)
	})
}

func TestZstdStreamWithoutASizeIsDecodedOnce(t *testing.T) {
	var request []byte
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 20_000 {
		request = fmt.Appendf(request, "an attribute that most spans have, with the varying value %d", index*index%97)
		request = append(request, byte(random.Uint32()))
	}
	payload := Compress(t, "zstd", request)
	require.Greater(t, len(request), 16*len(payload))
	var allocator countingAllocator
	actual, err := otlp.DecompressWithAllocator(otlp.Zstd, payload, &allocator)
	require.NoError(t, err)
	require.True(t, bytes.Equal(request, actual))
	require.Equal(t, 1, allocator.callCount)
}

func TestDataAfterAZlibStreamIsRefused(t *testing.T) {
	payload := Compress(t, "deflate", []byte("request"))
	_, _, err := otlp.Decompress(otlp.Deflate, slices.Concat(payload, payload))
	require.ErrorContains(t, err, "follow the zlib stream")
}

func FuzzSnappyStreamAgreesWithTheLibrary(f *testing.F) {
	random := make([]byte, 100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	const header, headerSize = "\xff\x06\x00\x00sNaPpY", 10
	chunks := slices.Concat(Compress(f, "snappy", bytes.Repeat(random[:10], 20))[headerSize:],
		[]byte("\xfe\x02\x00\x00ab\x80\x00\x00\x00\xff\x06\x00\x00S2sTwO"), Compress(f, "snappy", random[:20]))
	f.Add(Compress(f, "snappy", bytes.Repeat(random, 1000))[headerSize:])
	for index := range chunks {
		f.Add(chunks[:index+1])
		for _, mask := range []byte{0x01, 0x02, 0x80} {
			edited := bytes.Clone(chunks)
			edited[index] ^= mask
			f.Add(edited)
		}
	}
	f.Fuzz(func(t *testing.T, chunks []byte) {
		payload := append([]byte(header), chunks...)
		expected, expectedError := io.ReadAll(snappy.NewReader(bytes.NewReader(payload)))
		request, release, err := otlp.Decompress(otlp.Snappy, payload)
		defer release()
		require.Equal(t, expectedError == nil, err == nil, "the library returns %v, and Decompress %v", expectedError, err)
		require.True(t, err != nil || bytes.Equal(expected, request))
	})
}
