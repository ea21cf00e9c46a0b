package mask

const (
	minDigitCount = 13
	maxDigitCount = 19
)

// lengthSet has the bit 1<<length for each of its lengths.
type lengthSet uint32

const (
	only16     lengthSet = 1 << 16
	from16To19 lengthSet = 1<<20 - 1<<16
	from14To19 lengthSet = 1<<20 - 1<<14
	from13To19 lengthSet = 1<<20 - 1<<13
)

// issuerRanges lists the first four digits of the numbers that card networks assign, as ascending inclusive ranges.
// Dates that start with their year, and Unix times before 2039 in any unit, are outside them.
var issuerRanges = [...]struct {
	first, last int
	lengths     lengthSet
}{
	{2200, 2205, from16To19},             // Mir, BORICA
	{2221, 2720, only16},                 // Mastercard
	{3000, 3099, from14To19},             // Diners Club, JCB
	{3100, 3199, only16 | 1<<19},         // JCB, China T-Union
	{3337, 3349, only16},                 // JCB
	{3400, 3499, 1 << 15},                // American Express
	{3500, 3599, from16To19},             // JCB
	{3600, 3699, from14To19},             // Diners Club
	{3700, 3799, 1 << 15},                // American Express
	{3800, 3999, from14To19},             // Diners Club
	{4000, 4999, 1<<13 | only16 | 1<<19}, // Visa
	{5000, 5099, from13To19},             // Maestro, Verve, RuPay
	{5100, 5599, only16},                 // Mastercard
	{5600, 5899, from13To19},             // Maestro
	{6000, 6299, from16To19},             // Discover, UnionPay, RuPay
	{6300, 6399, from13To19},             // Maestro
	{6400, 6699, from16To19},             // Discover, RuPay
	{6700, 6799, from13To19},             // Maestro
	{6800, 6999, from16To19},             // Maestro
	{8100, 8299, from16To19},             // UnionPay, RuPay
	{8600, 8600, only16},                 // Uzcard
	{9704, 9704, only16 | 1<<19},         // Napas
	{9792, 9792, only16},                 // Troy
	{9860, 9860, only16},                 // Humo
}

// isCardNumber reports whether digits, which are ASCII, have an issuer's prefix and length, and a valid check digit.
func isCardNumber(digits []byte) bool {
	return len(digits) >= minDigitCount && len(digits) <= maxDigitCount &&
		findIssuerLengths(digits)>>len(digits)&1 != 0 && passesLuhnCheck(digits)
}

func findIssuerLengths(digits []byte) lengthSet {
	prefix := 0
	for _, digit := range digits[:4] {
		prefix = prefix*10 + int(digit-'0')
	}
	for index := 0; index < len(issuerRanges) && prefix >= issuerRanges[index].first; index++ {
		if prefix <= issuerRanges[index].last {
			return issuerRanges[index].lengths
		}
	}
	return 0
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
