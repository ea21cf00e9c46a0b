package mask

import (
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var (
	valueCount = flag.Int("value-count", 10_000, "the number of values of each kind for the error rates")
	valueSeed  = flag.Uint64("value-seed", 1, "the seed of those values")
)

func drawCharacters(random *rand.Rand, alphabet string, count int) string {
	characters := make([]byte, count)
	for index := range characters {
		characters[index] = alphabet[random.IntN(len(alphabet))]
	}
	return string(characters)
}

func drawDigits(random *rand.Rand, count int) string {
	return drawCharacters(random, "0123456789", count)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawHexID(random *rand.Rand, length int) string {
	for {
		if id := drawCharacters(random, "0123456789abcdef", length); strings.ContainsAny(id, "abcdef") {
			return id
		}
	}
}

// drawCardGroups returns a valid number in the groups of its issuer.
func drawCardGroups(random *rand.Rand) (groups []string) {
	pattern := drawElement(random, "4### #### #### ####", "4### #### #### #### ###", "4### #### #### #",
		"53## #### #### ####", "25## #### #### ####", "37## ###### #####", "36## ###### ####", "6011 #### #### ####",
		"62## #### #### #### ###", "354# #### #### ####", "2200 #### #### ####", "6759 #### #### #### ##")
	for {
		number := strings.Map(func(character rune) rune {
			if character == '#' {
				return '0' + random.Int32N(10)
			}
			return character
		}, pattern)
		if groups = strings.Split(number, " "); hasValidCheckDigit(strings.Join(groups, "")) {
			return groups
		}
	}
}

func TestNoRandomCardNumberLeaks(t *testing.T) {
	random, leakCount := rand.New(rand.NewPCG(*valueSeed, 1)), 0
	for range *valueCount {
		groups := drawCardGroups(random)
		card := strings.Join(groups, drawElement(random, "", "", "", " ", "-", ".", "/", ",", "\n", "\u00a0", "\u200b"))
		zero := drawElement(random, '0', '0', '0', '0', '\uff10', '\u0660', '\u0966')
		card = strings.Map(func(character rune) rune {
			if character >= '0' && character <= '9' {
				return zero + character - '0'
			}
			return character
		}, card)
		context := drawElement(random,
			"#", "card #.", `{"pan":"#","n":1}`, "/cards/#/charge", "pan=#&exp=1229", "12.50 EUR #", "# 12/29 737")
		text := strings.Replace(context, "#", card, 1)
		text = drawElement(random, strings.Clone, strings.Clone, url.QueryEscape, strconv.QuoteToASCII)(text)
		if strings.Count(maskText(text), "*") < len(strings.Join(groups, "")) {
			leakCount++
			t.Errorf("%q becomes %q", text, maskText(text))
		}
	}
	t.Logf("%d of %d card numbers leak", leakCount, *valueCount)
}

func drawIBAN(random *rand.Rand, separator string) string {
	country := drawElement(random, "DE18", "FR23", "ES20", "AT16", "BE12", "PL24", "CH17", "FI14", "NO11", "SE20")
	length, _ := strconv.Atoi(country[2:])
	account := drawDigits(random, length)
	number, _ := new(big.Int).SetString(fmt.Sprintf("%s%d%d00", account, country[0]-'A'+10, country[1]-'A'+10), 10)
	iban := fmt.Sprintf("%s%02d%s", country[:2], 98-number.Mod(number, big.NewInt(97)).Int64(), account)
	var groups []string
	for ; len(iban) > 4; iban = iban[4:] {
		groups = append(groups, iban[:4])
	}
	return strings.Join(append(groups, iban), separator)
}

func drawTime(random *rand.Rand) time.Time {
	return time.Unix(1e9+random.Int64N(1e9), random.Int64N(1e9)).UTC()
}

// otherValues lists kinds of value without a card number, and the share of each that may be valid as one.
var otherValues = []struct {
	name     string
	maxShare float64
	draw     func(*rand.Rand) string
}{
	{"hexadecimal ID", 0, func(r *rand.Rand) string {
		id := drawElement(r, strings.ToLower, strings.ToUpper)(drawHexID(r, drawElement(r, 16, 24, 32, 16+r.IntN(49))))
		return drawElement(r, "", "", "txn_", "0x", "id%3D", `\n`) + id
	}},
	{"UUID", 0, func(r *rand.Rand) string {
		id := drawHexID(r, 32)
		return id[:8] + "-" + id[8:12] + "-" + id[12:16] + "-" + id[16:20] + "-" + id[20:]
	}},
	{"amount", 0, func(r *rand.Rand) string {
		return drawElement(r, "", "EUR", "$", "score_", "total=") + fmt.Sprint(r.Float64()*math.Pow10(r.IntN(7)))
	}},
	{"date", 0, func(r *rand.Rand) string {
		layout := drawElement(r, time.RFC3339Nano, "02-01-2006 15-04-05", "02/01/2006", "02.01.2006", "20060102150405")
		return drawTime(r).Format(layout) + drawElement(r, "", " - "+drawTime(r).Format(layout))
	}},
	{"Unix time", 0, func(r *rand.Rand) string {
		return strconv.FormatInt((1.5e18+r.Int64N(5e17))/drawElement[int64](r, 1, 1e3, 1e6), 10)
	}},
	{"list of 20 four-digit IDs", 0, func(r *rand.Rand) string {
		ids := make([]string, 20)
		for index := range ids {
			ids[index] = strconv.Itoa(1000 + r.IntN(9000))
		}
		return strings.Join(ids, drawElement(r, ",", ", ", "\n"))
	}},
	{"list of four four-digit IDs", 0.06, func(r *rand.Rand) string {
		return fmt.Sprintf("%d,%d,%d,%d", 1000+r.IntN(9000), 1000+r.IntN(9000), 1000+r.IntN(9000), 1000+r.IntN(9000))
	}},
	{"grouped IBAN", 0, func(r *rand.Rand) string { return drawIBAN(r, " ") }},
	{"ungrouped IBAN", 0.02, func(r *rand.Rand) string { return drawIBAN(r, "") }},
	{"grouped phone number", 0, func(r *rand.Rand) string {
		return drawElement(r, "+49 ", "+44 ", "+1 ", "+55 ", "0049 ") + drawDigits(r, 3) + " " + drawDigits(r, 4) + " " +
			drawDigits(r, 3+r.IntN(2))
	}},
	{"ungrouped phone number", 0.03, func(r *rand.Rand) string {
		return drawElement(r, "+49", "+44", "+1", "+55", "0049") + drawDigits(r, 10+r.IntN(2))
	}},
	{"numeric ID of 16 digits", 0.06, func(r *rand.Rand) string { return drawDigits(r, 16) }},
	{"numeric ID of 63 bits", 0.05, func(r *rand.Rand) string { return strconv.FormatInt(r.Int64(), 10) }},
	{"numeric ID of 24 digits", 0.02, func(r *rand.Rand) string { return drawDigits(r, 24) }},
}

func TestFewOtherRandomValuesChange(t *testing.T) {
	for index, kind := range otherValues {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			random, changedCount, example := rand.New(rand.NewPCG(*valueSeed, uint64(index))), 0, ""
			for range *valueCount {
				if value := kind.draw(random); ReplaceCardNumbers([]byte(value)) != nil {
					changedCount, example = changedCount+1, value
				}
			}
			t.Logf("%d of %d values change, such as %q", changedCount, *valueCount, example)
			assert.LessOrEqual(t, float64(changedCount)/float64(*valueCount), kind.maxShare)
		})
	}
}

// Plain sampling cannot show so low a rate. Each exception needs one layout of decimal digits, so the test draws only
// IDs of those layouts, and weights them by their probability.
func TestExceptionsChangeUnderOneHexadecimalIDInABillion(t *testing.T) {
	random := rand.New(rand.NewPCG(*valueSeed, 2))
	// In a layout, # is a decimal digit, m a month, and other characters are constant.
	measureLayout := func(layout string, sampleCount int) float64 {
		weight, changedCount := 1.0, 0
		for _, character := range layout {
			weight *= map[rune]float64{'#': 10.0 / 16, 'm': 12.0 / 256}[character] +
				float64(strings.Count("0123456789ADF", string(character)))/16
		}
		for range sampleCount {
			var id []byte
			for _, character := range []byte(layout) {
				switch character {
				case '#':
					id = append(id, byte('0'+random.IntN(10)))
				case 'm':
					id = fmt.Appendf(id, "%02d", 1+random.IntN(12))
				default:
					id = append(id, character)
				}
			}
			changedCount += min(len(ReplaceCardNumbers(id)), 1)
		}
		return weight * float64(changedCount) / float64(sampleCount)
	}
	for _, length := range []int{16, 18, 21, 22, 23, 24, 25, 32, 40, 64, 128} {
		rate := 0.0
		for digitCount := minDigitCount; digitCount <= maxDigitCount; digitCount++ {
			number := strings.Repeat("#", digitCount)
			for _, padding := range []string{"", "F"} {
				if restLength := length - digitCount - len("DYYMMSSS") - len(padding); restLength >= 0 {
					rate += measureLayout(number+"D##m###"+strings.Repeat("#", restLength)+padding, 2**valueCount)
				}
			}
			field := strconv.Itoa(digitCount) + number
			if length == len(field)+1 {
				rate += measureLayout(field+"F", 2**valueCount)
			}
			if field += "######00##########"; length > len(field) {
				rate += float64(length-len(field)+1) * measureLayout(field+"A", *valueCount/10) * 16
			}
		}
		t.Logf("%.2g of the IDs of length %d change", rate, length)
		assert.Less(t, rate, 1e-9, length)
	}
}
