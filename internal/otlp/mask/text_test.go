package mask

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// cardSpellings holds the networks' test numbers. The value is the masked form if it differs from replacing each digit.
var cardSpellings = map[string]string{
	"4111111111111111": "", "378282246310005": "", "4222222222222": "", "6205500000000000004": "", "2223003122003222": "",
	"3566002020360505": "", "2200000000000004": "", "6759649826438453": "", "4111 1111 1111 1111": "",
	"4111+1111+1111+1111": "", "4222 2222 2222 2": "", "3056 9309 0259 04": "", "3782-822463-10005": "",
	"6011_0009_9013_9424": "", "4222 222 222 222": "", "620550 0000000000004": "", "41111111 11111111": "",
	"4111 - 1111 - 1111 - 1111": "", "4111  1111  1111  1111": "", "4111\u00a01111\u00a01111\u00a01111": "",
	"4111\u20131111\u20131111\u20131111": "", "4111-1111 1111-1111": "", "4111.1111.1111.1111": "",
	"4111\t1111\t1111\t1111": "", "4111\u20121111\u20141111\u22121111": "", "4111\u30001111\uff0d1111\u20071111": "",
	"4111%201111%201111%201111": "****%20****%20****%20****", "4111%2D1111%2D1111%2D1111": "****%2D****%2D****%2D****",
}

func replaceDigits(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= '0' && character <= '9' {
			return '*'
		}
		return character
	}, text)
}

func maskText(text string) string {
	if masked := ReplaceCardNumbers([]byte(text)); masked != nil {
		return string(masked)
	}
	return text
}

func TestCardNumbersAreMaskedInEverySpellingAndContext(t *testing.T) {
	for _, context := range []string{
		"#", "card_#", "card#", "cc#", "cache:#_token", "PAN#", "#exp", "%3Fpan%3D#", "pan%253D#", "%22#%22", "%2522#%2522",
		`\n#`, `pan\u003d#`, `\u0022#\u0022`, "%B#^DOE/J^2912", ";#=2912201?", "#D29122010000", "#D291220100000000F", "v1.#",
		"cards.#.json", "#,#,#", "#_x_#x#", `0200\x1c#`, `\x02#`, `\f#`, `\u2028#`, "LIKE '%#%'", "1,#", "/cards/#/charge",
		"10.0.0.1.#", "Declined.#", "ACC#", "\x00\xff#\xff", "Kartennummer \u00e4#\u00f6", "card%20#", "a%20b%20#%20c",
	} {
		for card, masked := range cardSpellings {
			if masked == "" {
				masked = replaceDigits(card)
			}
			text := strings.ReplaceAll(context, "#", card)
			assert.Equal(t, strings.ReplaceAll(context, "#", masked), maskText(text), "%q", text)
		}
	}
}

func TestAdjacentDigitsHideNoCardNumber(t *testing.T) {
	for text, expected := range map[string]string{
		"4111 1111 1111 1111 737 12 29":         "**** **** **** **** 737 12 29",
		"2027-01-10 4111 1111 1111 1111":        "2027-01-10 **** **** **** ****",
		"1234 4111111111111111 1229":            "1234 **************** 1229",
		"4111111111111111 378282246310005":      "**************** ***************",
		"4111111111111111.378282246310005":      "****************.***************",
		"4111111111111111.0":                    "****************.0",
		"12.50 4111 1111 1111 1111":             "12.50 **** **** **** ****",
		"4 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1":       "* * * * * * * * * * * * * * * *",
		"41 11 11 11 11 11 11 11":               "** ** ** ** ** ** ** **",
		"4111 1111 1111 1111 3782 822463 10005": "**** **** **** **** **** ****** *****",
	} {
		assert.Equal(t, expected, maskText(text))
	}
}

func TestOtherNumbersAreKept(t *testing.T) {
	for _, text := range []string{
		"4111111111111112", "4111 1111 1111 1112", "411111111117", "41111111111111111115", "1111111111111117",
		"1767225600000000002", "0.4111111111111111", "took 13.4111111111111111 s", "-1.4111111111111111e-7",
		"4111.111111111111", "4111.1111 1111.1111", "t%3D0.4111111111111111", "09:00:00.4111111111111111",
		"0af7c4111111111111111bd3e8f0a1c2", "4111111111111111bd3e8f0a1c20af7c", "0AF7CBD3E8F0A1CE4111111111111111",
		"4222222222222abc", "0xa378282246310005", "ab4111111111111111cd", "trace0af7c4111111111111111bd3e8f0a1c2",
		"00-0af7c4111111111111111bd3e8f0a1c2-a378282246310005-01", "41111111-1111-1111-a111-111111111111",
		"abcd4111-1111-1111-1111-a11111111111", "id=aaaaaaaa-bbbb-4ccc-4111-111111111111;",
		"refund-317-677770-8673d170f3", "txn_22ce30569309025904", "ff4111111111111111", "4111111111111111dc",
		"7 4 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1 7 7 7", "42.222.222.222.22", "2027-01-10 09:15:00",
	} {
		assert.Nil(t, ReplaceCardNumbers([]byte(text)), text)
	}
}

// hasValidCheckDigit is a plain form of the Luhn check.
func hasValidCheckDigit(number string) bool {
	sum := 0
	for index, digit := range number {
		value := int(digit-'0') * (2 - (len(number)-index)%2)
		sum += value/10 + value%10
	}
	return sum%10 == 0
}

func TestOnlyTheValidCheckDigitIsMaskedAtEveryOffset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		number := "4"
		for range 10 + random.IntN(11) {
			number += strconv.Itoa(random.IntN(10))
		}
		expected := number
		if len(number) >= 13 && len(number) <= 19 && hasValidCheckDigit(number) {
			expected = replaceDigits(number)
		}
		// These bytes are next to the digits in ASCII, or equal a digit apart from the high bit.
		prefix, suffix := strings.Repeat("/", random.IntN(20)), strings.Repeat(":\xb4", random.IntN(10))
		require.Equal(t, prefix+expected+suffix, maskText(prefix+number+suffix))
	}
}

func TestRandomIDsAndFractionsAreKept(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200_000 {
		id := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
		uuid := id[:8] + "-" + id[8:12] + "-" + id[12:16] + "-" + id[16:20] + "-" + id[20:]
		texts := []string{id, uuid, fmt.Sprint(random.Float64() * 100)}
		shortID := id[:14+random.IntN(10)]
		if strings.ContainsAny(strings.TrimPrefix(strings.TrimPrefix(shortID, "acc"), "cc"), "abcdef") {
			texts = append(texts, "txn_"+shortID, "00-"+id+"-"+shortID+"-01")
		}
		for _, text := range texts {
			require.Nil(t, ReplaceCardNumbers([]byte(text)), text)
		}
	}
}

func TestFiltersChangeNoResultOfTheSearch(t *testing.T) {
	pieces := []string{"4111", "1111", "1111", "1111", "4222", "22222", "1", " ", "-", "+", "_", ".", "x", ":", "%"}
	pieces = append(pieces, longSeparators[:]...)
	random, maskedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 300_000 {
		text := []byte("prefix: "[:random.IntN(9)])
		for range 4 + random.IntN(3) {
			text = append(text, pieces[random.IntN(7)]+pieces[random.IntN(len(pieces))]...)
		}
		expected := searchText(text)
		if !bytes.Equal(expected, ReplaceCardNumbers(text)) {
			t.Fatalf("the filters reject %q", text)
		}
		maskedCount += min(len(expected), 1)
	}
	assert.Greater(t, maskedCount, 1000)
}

func FuzzOnlyDigitsAreReplaced(f *testing.F) {
	for card := range cardSpellings {
		f.Add([]byte("%22" + card + `D2912201 \u0020`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		original := string(text)
		masked := maskText(original)
		require.Equal(t, replaceDigitBytes(original), replaceDigitBytes(masked))
	})
}

func replaceDigitBytes(text string) []byte {
	result := []byte(text)
	for index, character := range result {
		if isDigit(character) {
			result[index] = '*'
		}
	}
	return result
}

func BenchmarkReplaceCardNumbers(b *testing.B) {
	for name, unit := range map[string]string{
		"prose": "The payment of 2027-01-10 09:15 was declined. ", "digits": "4", "groups": "4111 ", "singles": "4 ",
		"cards": "4111111111111111,", "hex": "a4111111111111111", "escapes": "%22",
	} {
		text := []byte(strings.Repeat(unit, 1<<20/len(unit)))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				ReplaceCardNumbers(text)
			}
		})
	}
}
