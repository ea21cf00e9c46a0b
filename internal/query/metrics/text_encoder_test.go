package metrics

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// The phrases have every length and distance that DEFLATE can encode, and longer ones.
func TestStandardReaderDecodesTheCompressedText(t *testing.T) {
	for seed := range uint64(200) {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, encoder := rand.New(source), newTextEncoder(true)
		phrases := make([]phrase, 1+random.IntN(1<<random.IntN(10)))
		for index := range phrases {
			phrases[index].text = make([]byte, random.IntN(1<<random.IntN(11)))
			_, _ = source.Read(phrases[index].text)
		}
		expected, output := []byte{}, []byte{}
		for range random.IntN(3000) {
			chosen, start := &phrases[random.IntN(len(phrases))], len(encoder.text)
			expected = append(expected, chosen.text...)
			if random.IntN(10) == 0 {
				encoder.appendText(string(chosen.text))
				encoder.capturePhrase(&phrases[random.IntN(len(phrases))], start)
				output = encoder.takeOutput(output, false)
			} else {
				encoder.appendPhrase(chosen)
			}
		}
		reader, err := gzip.NewReader(bytes.NewReader(encoder.takeOutput(output, true)))
		require.NoError(t, err)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestGzipIsUsedOnlyIfItIsAccepted(t *testing.T) {
	for value, expected := range map[string]bool{
		"": false, "zstd": false, "gzip;q=0": false, "gzip": true, "br, GZIP ; q=0.5": true,
	} {
		require.Equal(t, expected, acceptsGzip(http.Header{"Accept-Encoding": {value}}), value)
	}
}
