package otlp

import (
	"math"
	"regexp"
	"strconv"

	"flowdedup/internal/otlp/wire"
)

// thresholdPattern matches the sub-key th of OpenTelemetry's entry in a W3C tracestate.
var thresholdPattern = regexp.MustCompile(`(?:^|,)[ \t]*ot=(?:[^,]*;)?th:([0-9a-f]{1,14})[ \t]*(?:[;,]|$)`)

// GetSamplingProbability returns the probability with which a sampler has kept the spans of data, a part of a
// Trace. It is that of the first span with a threshold, or 1.
func GetSamplingProbability(data []byte) (float64, error) {
	iterator := wire.NewSpanIterator(data)
	for iterator.ReadSpan() {
		if match := thresholdPattern.FindSubmatch(wire.FindLastValue(iterator.GetSpan(), wire.TagTraceState)); match != nil {
			// The digits are the leading ones of the rejected fraction.
			threshold, err := strconv.ParseUint(string(match[1]), 16, 64)
			return 1 - math.Ldexp(float64(threshold), -4*len(match[1])), err
		}
	}
	return 1, iterator.GetError()
}
