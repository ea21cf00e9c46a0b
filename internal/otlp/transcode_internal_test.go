package otlp

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseTimestampAgreesWithStrconv(t *testing.T) {
	checkText := func(text []byte) {
		number, isValid := parseTimestamp(text)
		expected, err := strconv.ParseUint(string(text), 10, 64)
		require.Equal(t, err == nil, isValid, "%q", text)
		require.True(t, !isValid || number == expected, "%q gives %d", text, number)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		checkText(fmt.Appendf(nil, "%019d", random.Uint64N(1e19)))
	}
	for _, digits := range []string{"0000000000000000000", "9999999999999999999"} {
		for index := range len(digits) {
			for replacement := range 256 {
				text := []byte(digits)
				text[index] = byte(replacement)
				checkText(text)
			}
		}
	}
}

func TestEveryJSONFieldHasItsOwnHint(t *testing.T) {
	for message, fields := range schema {
		require.Zero(t, messageType(message).findJSONField(nil))
		for number, field := range fields {
			if field.name != "" {
				require.EqualValues(t, number, jsonFieldHints[message][hashJSONKey([]byte(field.name))], field.name)
			}
		}
	}
}
