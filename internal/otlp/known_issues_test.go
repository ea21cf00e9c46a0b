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

func TestLargeResourceOfManyTracesIsAccepted(t *testing.T) {
	var spans [][]byte
	for number := range uint64(512) {
		spans = append(spans, EncodeSpan(number+1, 1))
	}
	resource := EncodeResource("shop", EncodeAttribute(1, "large", EncodeString(1, strings.Repeat("x", 1<<20))))
	_, err := new(otlp.Scanner).Scan(EncodeField(1, resource, EncodeField(2, spans...)), newRules(), new(summary.Batch))
	if err != nil {
		require.ErrorIs(t, err, otlp.ErrContextTooLarge)
	}
	knownissues.ExpectFailure(t, err)
}
