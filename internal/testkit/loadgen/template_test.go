package loadgen

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomIDIsNeverADecimalNumber(t *testing.T) {
	for _, digitCount := range []int{10, 16, 18, 32} {
		var fields template
		fields.addAttributes(fieldSpanAttributes, []attribute{{"id", randomText{"", digitCount}}})
		for key := range randomKey(50_000) {
			instance := fields.appendInstance(nil, key)
			if id := instance[len(instance)-digitCount:]; !bytes.ContainsAny(id[:min(digitCount, 16)], "abcdef") {
				require.Failf(t, "an ID starts with a decimal number", "%s", id)
			}
		}
	}
}
