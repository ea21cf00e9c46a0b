package otlpjson

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/wire"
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

func TestParseIntegerAgreesWithStrconvAtEachLimit(t *testing.T) {
	for _, limit := range []uint64{1, 1 << 31, 1 << 32, 1e18, 1 << 63} {
		for _, text := range []string{"", fmt.Sprint(limit - 1), fmt.Sprint(limit), fmt.Sprint("0", limit)} {
			for _, bitSize := range []int{32, 64} {
				for _, isSigned := range []bool{false, true} {
					expected, isExpectedValid := parseDigits(text, isSigned, bitSize)
					actual, isValid := parseInteger([]byte(text), isSigned, bitSize)
					require.Equal(t, isExpectedValid, isValid, "%q in %d bits", text, bitSize)
					require.True(t, !isValid || actual == expected, "%q gives %d", text, actual)
				}
			}
		}
	}
}

func TestEveryJSONFieldHasItsOwnHint(t *testing.T) {
	for message, fields := range wire.Schema {
		require.Zero(t, findJSONField(wire.MessageType(message), nil))
		require.LessOrEqual(t, len(fields), maxFieldCount)
		for number, field := range fields {
			if field.Name != "" {
				require.EqualValues(t, number, jsonFieldHints[message][hashJSONKey([]byte(field.Name))], field.Name)
			}
		}
	}
}
