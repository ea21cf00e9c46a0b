package model

import (
	"math"
	"math/bits"
	"time"
)

// DurationCode is a duration rounded down to DurationDigits significant decimal digits, in DurationCodeBits bits.
// Comparing it with a threshold of at most that many digits is exact.
//
// The codes between NoDuration and firstDecimalCode are coarse bins of format version 3, plus one. From there on,
// codes ascend with their durations: one for each nanosecond below 10^5, and then codesPerDecade for each power of ten.
type DurationCode uint32

// The precision and the size of a DurationCode.
const (
	DurationDigits   = 5
	DurationCodeBits = 21
)

// NoDuration is the code of a trace that has no duration.
const NoDuration DurationCode = 0

const (
	firstDecimalCode = 1 + firstFineBin
	// minMantissa is the least number with DurationDigits digits.
	minMantissa    = 10_000
	codesPerDecade = 9 * minMantissa
)

var powersOfTen = [...]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// EncodeDuration returns the code of duration. Negative durations count as zero.
func EncodeDuration(duration time.Duration) DurationCode {
	return EncodeSpanDuration(max(duration, 0)).GetCode()
}

// SpanDuration is twice a DurationCode, plus one if rounding has shortened the duration. So it also tells whether the
// duration is at most a bound of DurationDigits digits.
type SpanDuration uint32

// SpanDurationBits is the size of a SpanDuration.
const SpanDurationBits = DurationCodeBits + 1

// NewSpanDuration returns the shortest duration that has code.
func NewSpanDuration(code DurationCode) SpanDuration { return SpanDuration(code << 1) }

// GetCode returns the code of the duration.
func (d SpanDuration) GetCode() DurationCode { return DurationCode(d >> 1) }

// GetNanoseconds returns the middle of the durations that have the value d, a result of EncodeSpanDuration. That is
// within 0.005% of each. It returns zero for NoDuration.
func (d SpanDuration) GetNanoseconds() uint64 {
	mantissa, exponent := max(d.GetCode(), firstDecimalCode).splitDecimal()
	unit := uint64(powersOfTen[exponent])
	return uint64(mantissa)*unit + uint64(d&1)*unit/2
}

// EncodeSpanDuration has the code NoDuration for a negative duration.
func EncodeSpanDuration(duration time.Duration) SpanDuration {
	if duration < 0 {
		return NewSpanDuration(NoDuration)
	}
	nanoseconds := int64(duration)
	// 1233/4096 is just below log10(2), so logarithm is the decimal logarithm or exceeds it by one.
	logarithm := bits.Len64(uint64(nanoseconds)) * 1233 >> 12
	// Branches would be unpredictable, and the compiler keeps those that select an index.
	exponent := logarithm + int((nanoseconds-powersOfTen[logarithm])>>63) + 1 - DurationDigits
	exponent &^= exponent >> (bits.UintSize - 1)
	unit := uint64(powersOfTen[exponent])
	code := firstDecimalCode + uint64(exponent)*codesPerDecade + uint64(nanoseconds)/unit
	return SpanDuration(code<<1 | -(uint64(nanoseconds)%unit)>>63)
}

// splitDecimal returns the mantissa and the exponent of a code from firstDecimalCode on.
func (c DurationCode) splitDecimal() (mantissa, exponent uint32) {
	value := uint32(c - firstDecimalCode)
	exponent = (max(value, minMantissa) - minMantissa) / codesPerDecade
	return value - exponent*codesPerDecade, exponent
}

// GetDuration returns the shortest duration that has the code c, which is not NoDuration.
func (c DurationCode) GetDuration() time.Duration {
	if c < firstDecimalCode {
		return getCoarseLowerBound(c.GetBinIndex())
	}
	mantissa, exponent := c.splitDecimal()
	return scaleDuration(int64(mantissa), int(exponent))
}

// GetBinIndex returns the histogram bin of c, which is not NoDuration.
func (c DurationCode) GetBinIndex() BinIndex {
	if c < firstDecimalCode {
		return BinIndex(c - 1)
	}
	switch mantissa, exponent := c.splitDecimal(); {
	case mantissa >= minMantissa:
		return BinIndex(firstFineBin + 1 + (exponent+1)*binsPerDecade + getDecadeBin(mantissa/1000))
	case mantissa >= 1000:
		return BinIndex(firstFineBin + 1 + getDecadeBin(mantissa/100))
	default:
		return firstFineBin
	}
}

// SelectLonger returns the code of the longer duration. Every other code is longer than NoDuration.
func (c DurationCode) SelectLonger(other DurationCode) DurationCode {
	if c == NoDuration || other != NoDuration && other.GetDuration() > c.GetDuration() {
		return other
	}
	return c
}

// scaleDuration returns mantissa * 10^exponent nanoseconds, or the longest time.Duration if that overflows.
func scaleDuration(mantissa int64, exponent int) time.Duration {
	high, low := bits.Mul64(uint64(mantissa), uint64(powersOfTen[exponent]))
	if high > 0 || low > math.MaxInt64 {
		return math.MaxInt64
	}
	return time.Duration(low)
}
