package otlp_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/test/knownissues"
)

func scanSharedResource(traceCount uint64, resourceSize int) error {
	var spans [][]byte
	for number := range traceCount {
		spans = append(spans, EncodeSpan(number+1, 1))
	}
	resource := EncodeResource("shop", EncodeAttribute(1, "large", EncodeString(1, strings.Repeat("x", resourceSize))))
	_, err := new(otlp.Scanner).Scan(EncodeField(1, resource, EncodeField(2, spans...)), newRules(), new(summary.Batch))
	return err
}

func TestLargeResourceOfManyTracesIsAccepted(t *testing.T) {
	require.NoError(t, scanSharedResource(512, 1<<20))
	require.NoError(t, scanSharedResource(8192, 256<<10))
}

func TestResourceOfManyMebibytesAndTracesIsAccepted(t *testing.T) {
	err := scanSharedResource(256, 16<<20)
	if err != nil {
		require.ErrorIs(t, err, otlp.ErrContextTooLarge)
	}
	knownissues.ExpectFailure(t, err)
}
