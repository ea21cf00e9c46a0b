package frame

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/mask"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/testkit/loadgen"
)

// maskingCheck compares an agent with mask.Masker.MaskRequest.
type maskingCheck struct {
	agent     *testAgent
	reference *mask.Masker
	// The reports of masked values, and the numbers of requests with and without any.
	reports, expectedReports []string
	maskedCount, keptCount   int
}

func newMaskingCheck() *maskingCheck {
	c := new(maskingCheck)
	newMasker := func(reports *[]string) *mask.Masker {
		onMask := func(service, key string) { *reports = append(*reports, service+" "+key) }
		return mask.New(mask.Config{ExemptKeys: []string{"exempt"}, OnMask: onMask})
	}
	c.agent, c.reference = newTestNode(newDefaultRules(), 0).newAgent(newMasker(&c.reports)), newMasker(&c.expectedReports)
	return c
}

func (c *maskingCheck) checkRequest(t *testing.T, request []byte) {
	c.reports, c.expectedReports = nil, nil
	expected, err := c.reference.MaskRequest(request)
	require.NoError(t, err)
	result, err := c.agent.EncodeRequest(request, new(summary.Batch))
	require.NoError(t, err)
	if bytes.Equal(expected, request) {
		require.Nil(t, result.MaskedRequest)
		c.keptCount++
	} else {
		require.Equal(t, expected, result.MaskedRequest)
		c.maskedCount++
	}
	require.Equal(t, c.expectedReports, c.reports)
	require.NotNil(t, result.Frame)
	message := c.agent.session.BuildMessage(result.Frame)
	received := c.agent.sendFrame(t, result.Frame)
	require.Len(t, received.request, len(expected))
	// The definitions that leave the host have nothing that the masked request lacks.
	for _, definition := range splitMessage(t, message).definitions {
		if bytes.Contains(definition, []byte(testCard)) {
			require.Contains(t, string(expected), testCard)
		}
	}
	masked, err := c.reference.MaskRequest(received.request)
	require.NoError(t, err)
	require.Equal(t, received.request, masked)
}

const testCard = "4111111111111111"

// drawPattern returns a text in which "N" stands for a variable decimal digit and "X" for a hexadecimal one.
func drawPattern(random *rand.Rand) string {
	pieces := []string{
		"4NNN", "NNNN", "NNN", "N", "XXXX", "X", "XX", "4111", "11", "4NNNNNNNNNNNN", "4NNNNNNNNNNNNNNN", "NNNNNNNNNNNN",
		testCard, "411111111111", " ", "-", ".", "_", "+", "%20", "%2B", "%2X", "%XX", "%2520", "\u00a0", "\u2013", " - ",
		`\x2X`, `\u00XX`, "%XX2B", `\n`, ",", "\uff11", "%3N", "\x10", "16",
		"/", "id=", "d", "D", "^", "#", "0x", `\u`, "XXXXXXXX-XXXX-XXXX-XXXX-",
	}
	var pattern strings.Builder
	if random.IntN(2) == 0 {
		separator := pieces[14+random.IntN(19)]
		pattern.WriteString(pieces[random.IntN(len(pieces))] + "4NNN")
		for range 3 {
			pattern.WriteString(separator + pieces[[]int{1, 1, 2, 4, 7}[random.IntN(5)]])
		}
	}
	for range random.IntN(5) {
		pattern.WriteString(pieces[random.IntN(len(pieces))])
	}
	return pattern.String()
}

func fillPattern(random *rand.Rand, pattern string) string {
	hexDigits := []string{"0123456789abcdef", "0123456789", "20bd"}[random.IntN(3)]
	return strings.Map(func(character rune) rune {
		switch character {
		case 'N':
			return '0' + random.Int32N(10)
		case 'X':
			return rune(hexDigits[random.IntN(len(hexDigits))])
		}
		return character
	}, pattern)
}

// encodeWithText puts text, or the number that its digits form, in the position with that index.
func encodeWithText(position int, text string) []byte {
	number, _ := strconv.ParseInt(strings.Trim(text, "abcdef -_/"), 10, 64)
	value := EncodeString(1, text)
	fields := [][]byte{
		EncodeAttribute(9, "key", value), EncodeAttribute(9, "key", value), EncodeAttribute(9, "exempt", value),
		EncodeAttribute(9, "key", EncodeString(1, text+strings.Repeat("y", 200))), EncodeAttribute(9, text, value),
		EncodeAttribute(9, "key", EncodeString(7, text)), EncodeAttribute(9, "key", EncodeVarint(3, uint64(number))),
		EncodeAttribute(9, "key", EncodeFixed64(4, math.Float64bits(float64(number)))),
		EncodeAttribute(9, "key", EncodeField(6, EncodeAttribute(1, "exempt", value), EncodeAttribute(1, "inner", value))),
		EncodeString(5, text), EncodeString(3, text), EncodeString(99, text), EncodeField(15, EncodeString(2, text)),
		EncodeField(11, EncodeFixed64(1, 5), EncodeAttribute(3, "key", value)), EncodeField(13, EncodeString(3, text)),
		EncodeAttribute(1, "key", value), EncodeField(1, EncodeString(1, text)),
	}
	var resourceField, scopeField, spanField []byte
	switch position %= len(fields); position {
	case len(fields) - 2:
		resourceField = fields[position]
	case len(fields) - 1:
		scopeField = fields[position]
	default:
		spanField = fields[position]
	}
	span := EncodeSpan(1, 1, EncodeFixed64(7, 1), EncodeFixed64(8, 2),
		EncodeAttribute(9, "first", EncodeString(1, fmt.Sprintf("%03x", len(text)+int(number&0xff)))), spanField)
	return EncodeField(1, EncodeResource("shop", resourceField), EncodeField(2, scopeField, span))
}

func checkPatterns(t *testing.T, seed uint64) (maskedCount, keptCount int) {
	random := rand.New(rand.NewPCG(seed, 5))
	for range 20 {
		check, pattern, position := newMaskingCheck(), drawPattern(random), max(0, random.IntN(34)-17)
		isReversed := random.IntN(2) == 0
		for range 60 {
			request := encodeWithText(position, fillPattern(random, pattern))
			if isReversed {
				request = ReverseIfValid(t, request)
			}
			check.checkRequest(t, request)
		}
		maskedCount, keptCount = maskedCount+check.maskedCount, keptCount+check.keptCount
	}
	return maskedCount, keptCount
}

func FuzzMaskingEqualsMaskRequest(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) { checkPatterns(t, seed) })
}

func TestMaskingOfVaryingTextsEqualsMaskRequest(t *testing.T) {
	var maskedTotal, keptTotal int
	for seed := range uint64(30) {
		maskedCount, keptCount := checkPatterns(t, seed)
		maskedTotal, keptTotal = maskedTotal+maskedCount, keptTotal+keptCount
	}
	require.Greater(t, min(maskedTotal, keptTotal), 1000)
}

func TestMaskingOfTheShortestNumbersAtEveryAlignmentEqualsMaskRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	for _, pattern := range []string{
		"40NNNNNNNNNNN", "zX4NNNNNNNNNNNNXz", "zXX4NNNNNNNNNNNNXz", "z4111 NNNN NNNNNXz", "zX4NNN-1111-NNNNNXz",
		"4NNN%2XNNNN%2XNNNN%2XNNNN", "4NNN%2BNNNN%2BNNNN%2BNNNN", "4NNN\u00a0NNNN\u00a0NNNN\u00a0NNNN",
	} {
		for _, position := range []int{0, 6} {
			check := newMaskingCheck()
			for range 1500 {
				check.checkRequest(t, encodeWithText(position, fillPattern(random, pattern)))
			}
			require.True(t, position > 0 || check.maskedCount > 0, pattern)
		}
	}
}

func TestMaskingOfSomeSpansAmongManyEqualsMaskRequest(t *testing.T) {
	check, random := newMaskingCheck(), rand.New(rand.NewPCG(1, 7))
	for range 200 {
		var request []byte
		for range 1 + random.IntN(20) {
			text := []string{testCard, "4111111111111112", "text", "text"}[random.IntN(4)]
			request = append(request, encodeWithText(random.IntN(17), text)...)
		}
		check.checkRequest(t, request)
	}
	require.Positive(t, min(check.maskedCount, check.keptCount))
}

func TestMaskingOfGeneratedRequestsEqualsMaskRequest(t *testing.T) {
	check := newMaskingCheck()
	for _, request := range GenerateRequests(t, loadgen.Config{Encoder: loadgen.EncoderGo, Flows: 30}, 100) {
		check.checkRequest(t, request)
	}
	require.Positive(t, check.keptCount)
}
