package mask

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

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
	"4111/1111/1111/1111": "", "4111,1111,1111,1111": "", "4111, 1111, 1111, 1111": "", "3782/822463/10005": "",
	"4111\n1111\r\n1111\n1111": "", "4111\u200b1111\u00ad1111\ufeff1111": "",
	"4111\u200e \u200e1111\u20601111\u20051111": "",
	"4111\xa01111\xa01111\xa01111":              "****\xa0****\xa0****\xa0****",
	`4111\n1111\t1111\\n1111`:                   "", `4111\/1111\/1111\/1111`: "",
	`4111\u00a01111\xa01111\302\2401111`:       `****\u00a0****\xa0****\302\240****`,
	"4111%C2%A01111%e2%80%931111%252F1111":     "****%C2%A0****%e2%80%93****%252F****",
	"\uff14\uff11\uff11\uff11 1111 1111 1111":  "**** **** **** ****",
	strings.Repeat("\u0664\u0662", 8):          "****************",
	strings.Repeat("\U0001d7d2\U0001d7d0", 8):  "****************",
	strings.Repeat("%34%32", 8):                "****************",
	strings.Repeat(`\uff14\x32`, 8):            "****************",
	strings.Repeat(`\ud835\udfd2%EF%BC%92`, 8): "****************",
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
		"#", "card_#", "card#", "cache:#_token", "PAN#", "#exp", "%3Fpan%3D#", "pan%253D#", "%22#%22", "%2522#%2522",
		`\n#`, `pan\u003d#`, `\u0022#\u0022`, "B#^DOE/J^2912", ";#=2912201?", "#D29122010000", "#D291220100000000F", "v1.#",
		"cards.#.json", "#,#,#", "#_x_#x#", `0200\x1c#`, `\x02#`, `\f#`, `\u2028#`, "1,#", "/cards/#/charge",
		`\022\020#\030`, `\U0000000a#`, "%u0022#", `"\"#\""`, "\u5361\u53f7#\u3002",
		"10.0.0.1.#", "Declined.#", "\x00\xff#\xff", "Kartennummer \u00e4#\u00f6", "card%20#", "a%20b%20#%20c",
	} {
		for card, masked := range cardSpellings {
			if context == "#,#,#" && regexp.MustCompile(`\d,\d`).MatchString(card) {
				continue // That is a list of four-digit numbers.
			}
			if masked == "" {
				masked = replaceDigits(card)
			}
			text := strings.ReplaceAll(context, "#", card)
			assert.Equal(t, strings.ReplaceAll(context, "#", masked), maskText(text), "%q", text)
		}
	}
}

func TestNumberThatBeginsInsideAnAmbiguousEscapeIsMasked(t *testing.T) {
	for _, context := range []string{
		"LIKE '%#%'", "%25#%25", "%B#^DOE", "%25B#%5EDOE%2FJ%5E2912", `C:\#\a`, `\0#`,
		`"C:\\cards\\#.json"`, `\\\\#`, `D:\2024\#`, "0200%B#^DOE", "10%#", "q=1%25#", `\x#`, `\u#`,
	} {
		for card, masked := range cardSpellings {
			if matchesLayout([]byte(card), "0000") {
				text := strings.ReplaceAll(context, "#", card)
				assert.Equal(t, strings.ReplaceAll(context, "#", cmp.Or(masked, replaceDigits(card))), maskText(text), "%q", text)
			}
		}
	}
}

func TestNumberAfterItsLengthOrAnEscapeIsMaskedWhateverFollows(t *testing.T) {
	for _, context := range []string{
		"\x2a\x10#0\x0c", "\x2a\x10#2\x0512/29", "\x3a\x10#B\x0512/29", "\x10#bd3e8f0a1c20af7c", `\022\020#0\014`, `\x10#b`,
		"%10#8", "16#", "020016#000000", "0200F23C448108C08A0F16#000000000000010000", "pan%3D#1229", `\x1c#2912`,
	} {
		text := strings.ReplaceAll(context, "#", "4012888888881881")
		assert.Equal(t, strings.ReplaceAll(context, "#", maskedCard), maskText(text), "%q", text)
	}
	assert.Equal(t, "15***************F", maskText("15378282246310005F"))
	assert.Equal(t, "\x13**** **** **** ****8", maskText("\x134012 8888 8888 18818"))
}

func TestReferenceBeforeACardNumberIsNoIBAN(t *testing.T) {
	for number := 100_000; number < 101_000; number++ {
		for _, format := range []string{"PO%d 4111111111111111 x", "SE%d_4111111111111111", "DE%d 4111 1111 1111 1111"} {
			require.NotContains(t, maskText(fmt.Sprintf(format, number)), "1111")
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
		"EUR89.82000000000001", "USD318.3125481471748", "score_0.8139402918641718", "27-03-2026 06-04-28",
		"23-02-2026 - 05-08-2026", "5715278700727d8470207148727579", "cc4111111111111111", "ACC4111111111111111",
		"4111111111111111d2913201", "4111111111111111d2912231", "a4111111111111111^", "164012888888881881ab",
		"%3D4111111111111111bd3e8f0a1c20af7c", `\na378282246310005`, `\u0022a378282246310005`, "1640128888888818810",
		"4,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1", "41111111,11111111",
		"IN (4111, 1111, 1111, 1111)", "(3782, 822463, 10005)", "[901,4111,1111,1111,1111]", "4111\n1111\n1111\n1111\n5000",
		"4,222,222,222,222", "55555555555559", "3782822463100052",
		"\uff10\uff0e4111111111111111", "DE95 4111 1111 1111 1111 00",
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
			number += drawCharacters(random, "023456789", 1) // A 1 can begin a length.
		}
		expected := number
		if slices.Contains([]int{13, 16, 19}, len(number)) && hasValidCheckDigit(number) {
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
		if strings.ContainsAny(shortID, "abcdef") {
			texts = append(texts, "txn_"+shortID, "00-"+id+"-"+shortID+"-01")
		}
		for _, text := range texts {
			require.Nil(t, ReplaceCardNumbers([]byte(text)), text)
		}
	}
}

// drawText joins parts of card numbers with separators, escapes and framing.
func drawText(random *rand.Rand) []byte {
	digits := []string{
		"4111", "1111", "1111", "1111", "4222", "22222", "1", "16", "4111111111111111", "378282246310005", "\uff11\u0661",
	}
	others := []string{
		" ", "-", "+", "_", ".", ",", "/", "\n", "x", ":", "%", `\`, "%20", "%2B", "%252d", "%31", "%25", "%u00a0", "%C2%A0",
		`\n`, `\\t`, `\x2d`, `\040`, `\u200b`, `\U0000000a`, `\ud835\udfcf`, "\u00a0", "\u2013", "\xa0", "\xe2", "\x10", "d",
		"D2912201", "*", "", "",
	}
	text := []byte("prefix: "[:random.IntN(9)])
	for range 4 + random.IntN(3) {
		text = append(text, digits[random.IntN(7+4*random.IntN(2))]+others[random.IntN(len(others))]...)
	}
	return text
}

func TestMaskingIsIdempotentAndFiltersChangeNoResult(t *testing.T) {
	random, maskedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100_000 {
		text := drawText(random)
		expected := searchText(text)
		if !bytes.Equal(expected, ReplaceCardNumbers(text)) {
			t.Fatalf("the filters reject %q", text)
		}
		if expected != nil && searchText(expected) != nil {
			t.Fatalf("masking %q again changes %q", text, expected)
		}
		maskedCount += min(len(expected), 1)
	}
	assert.Greater(t, maskedCount, 1000)
}

func TestLongChainOfCardNumbersIsMaskedWhole(t *testing.T) {
	assert.Equal(t, strings.Repeat(maskedCard+".", 1000), maskText(strings.Repeat(testCard+".", 1000)))
}

func TestDigitsOfEveryScriptAreMaskedInEveryEncoding(t *testing.T) {
	seriesCount := 0
	for zero := rune(0x80); zero <= unicode.MaxRune; zero++ {
		if !unicode.IsDigit(zero) {
			continue
		}
		card := strings.Map(func(digit rune) rune { return zero + digit - '0' }, "4012888888881881")
		for _, text := range []string{card, url.QueryEscape(card), strings.Trim(strconv.QuoteToASCII(card), `"`)} {
			require.Equal(t, maskedCard, maskText(text), text)
		}
		zero, seriesCount = zero+9, seriesCount+1
	}
	assert.Greater(t, seriesCount, 60)
}

func TestFiltersPassEverySeparator(t *testing.T) {
	for character := range rune(0x20000) {
		if symbol := convertToSymbol(character); separatorKinds[symbol] != 0 {
			text := strings.ReplaceAll("4111 1111 1111 1111", " ", string(character))
			require.Equal(t, replaceDigits(text), maskText(text), "%U", character)
		}
	}
}

func FuzzOnlyDigitsAreReplaced(f *testing.F) {
	for card := range cardSpellings {
		f.Add([]byte("%22" + card + `D2912201 \u0020`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		masked := maskText(string(text))
		require.Equal(t, searchText(text), ReplaceCardNumbers(text))
		require.Equal(t, masked, maskText(masked))
		if !needsDecoding(text) {
			require.Equal(t, replaceDigits(string(text)), replaceDigits(masked))
		}
	})
}

func BenchmarkReplaceCardNumbers(b *testing.B) {
	for name, unit := range map[string]string{
		"prose": "The payment of 2027-01-10 09:15 was declined. ", "digits": "4", "groups": "4111 ", "singles": "4 ",
		"cards": "4111111111111111,", "hex": "a4111111111111111", "escapes": "%22",
		"chinese": "\u652f\u4ed8 2027 \u5931\u8d25\u3002", "url": "https://shop/cart?item=1234%2C56&q=a%20b ",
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
