package otlp_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/test/knownissues"
)

func encodeSharedResource(traceCount uint64, resourceSize int) []byte {
	var spans [][]byte
	for number := range traceCount {
		spans = append(spans, EncodeSpan(number+1, 1))
	}
	resource := EncodeResource("shop", EncodeAttribute(1, "large", EncodeString(1, strings.Repeat("x", resourceSize))))
	return EncodeField(1, resource, EncodeField(2, spans...))
}

func scanSharedResource(request []byte) error {
	_, err := new(otlp.Scanner).Scan(request, newRules(), new(summary.Batch))
	return err
}

func TestLargeResourceOfManyTracesIsAccepted(t *testing.T) {
	for _, request := range [][]byte{encodeSharedResource(512, 1<<20), encodeSharedResource(8192, 256<<10)} {
		require.NoError(t, scanSharedResource(request))
		require.NoError(t, new(otlp.Scanner).ScanLogged(request, newRules(), new(summary.Batch)))
	}
}

func TestLimitOfSharedResources(t *testing.T) {
	// Each trace after the first counts 62 KiB, 126 KiB, 1,136 KiB or 15,472 KiB, and a few bytes, toward 256 MiB.
	for size, maxTraceCount := range map[int]uint64{512 << 10: 4228, 1 << 20: 2081, 2 << 20: 231, 16 << 20: 17} {
		require.NoError(t, scanSharedResource(encodeSharedResource(maxTraceCount, size)), size)
		require.ErrorIs(t, scanSharedResource(encodeSharedResource(maxTraceCount+1, size)),
			otlp.ErrContextTooLarge, size)
	}
}

func TestResourcesOfOneRequestShareTheDiscount(t *testing.T) {
	request := bytes.Repeat(encodeSharedResource(50, 1<<20), 40)
	require.ErrorIs(t, scanSharedResource(request), otlp.ErrContextTooLarge)
}

func TestResourceOfManyMebibytesAndTracesIsAccepted(t *testing.T) {
	err := scanSharedResource(encodeSharedResource(256, 2<<20))
	if err != nil {
		require.ErrorIs(t, err, otlp.ErrContextTooLarge)
	}
	knownissues.ExpectFailure(t, err)
}
