package mask

const (
	minDigitCount = 13
	maxDigitCount = 19
)

// issuerRanges lists the first four digits of the numbers that card networks assign, as inclusive ranges. Dates that
// start with their year, and Unix times before 2039 in any unit, are outside them.
var issuerRanges = [...]struct{ first, last int }{
	{2200, 2205}, // Mir, BORICA
	{2221, 2720}, // Mastercard
	{3000, 3199}, // Diners Club, JCB, China T-Union
	{3337, 3349}, // JCB
	{3400, 3999}, // American Express, JCB, Diners Club
	{4000, 4999}, // Visa
	{5000, 5899}, // Mastercard, Maestro
	{6000, 6999}, // Discover, UnionPay, RuPay, Maestro
	{8100, 8299}, // UnionPay, RuPay
	{8600, 8600}, // Uzcard
	{9704, 9704}, // Napas
	{9792, 9792}, // Troy
	{9860, 9860}, // Humo
}

// isCardNumber reports whether digits, which are ASCII, have a valid length, prefix and check digit.
func isCardNumber(digits []byte) bool {
	hasValidLength := len(digits) >= minDigitCount && len(digits) <= maxDigitCount
	return hasValidLength && hasIssuerPrefix(digits) && passesLuhnCheck(digits)
}

func hasIssuerPrefix(digits []byte) bool {
	prefix := 0
	for _, digit := range digits[:4] {
		prefix = prefix*10 + int(digit-'0')
	}
	for _, issuer := range issuerRanges {
		if prefix <= issuer.last {
			return prefix >= issuer.first
		}
	}
	return false
}

// doubledDigitSums holds the digit sum of twice each digit.
var doubledDigitSums = [10]byte{0, 2, 4, 6, 8, 1, 3, 5, 7, 9}

func passesLuhnCheck(digits []byte) bool {
	sum := 0
	for index := len(digits) - 1; index >= 0; index -= 2 {
		sum += int(digits[index] - '0')
	}
	for index := len(digits) - 2; index >= 0; index -= 2 {
		sum += int(doubledDigitSums[digits[index]-'0'])
	}
	return sum%10 == 0
}
