package otlpjson

import "fmt"

// minCardDigitCount is the length of the shortest card number.
const minCardDigitCount = 13

// quoteInput quotes up to maxLength characters of a client's text for a message, unless text may have a card number.
// Masking never sees an error, and cannot recognize a number that is truncated or escaped in a note.
func quoteInput(text string, maxLength int) string {
	if digitCount := countDigits(text); digitCount >= minCardDigitCount {
		return fmt.Sprintf("<text with %d digits>", digitCount)
	}
	return fmt.Sprintf("%.*q", maxLength, text)
}

func countDigits(text string) (count int) {
	for _, character := range text {
		if character >= '0' && character <= '9' {
			count++
		}
	}
	return count
}
