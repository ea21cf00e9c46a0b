package filter

import (
	"encoding/hex"

	"flowdedup/internal/otlp/wire"
)

// probe excludes a filter by one byte of template.Values.Packed. The filter requires an equality with a string that has
// digits there, as a rule for one customer or payment does, and such an ID is in a large part of all spans.
type probe struct {
	filter       Mask
	packedOffset int
	expected     byte
}

// listProbes takes the comparisons that may be satisfied by a span of the template with variables, and those that its
// constant fields satisfy.
func (s *Set) listProbes(variables []variable, possible outcome, constant *outcome) (probes []probe) {
	s.addComparisons(&possible, Duration)
	for _, v := range variables {
		for _, c := range v.readers {
			isRequired := constant[c.filter]&c.bit == 0 && !s.filters[c.filter].root.evaluate(possible[c.filter]&^c.bit)
			if isRequired && c.operator == equal && len(v.digits) > 0 && countReads(variables, c) == 1 {
				probes = appendProbe(probes, &v, c)
			}
		}
	}
	return probes
}

// countReads returns the number of variables that may be the attribute of c.
func countReads(variables []variable, c *member) (count int) {
	for _, v := range variables {
		if v.tag == wire.TagSpanAttribute && v.filters&(1<<c.filter) != 0 && (v.readers == nil || v.readers[0].key == c.key) {
			count++
		}
	}
	return count
}

// appendProbe uses the last whole byte of the digits of v, because IDs differ most at their end.
func appendProbe(probes []probe, v *variable, c *member) []probe {
	actual, _ := decodeAnyValue(v.example)
	run := v.digits[len(v.digits)-1]
	byteIndex := run.count/2 - 1
	start := run.offset + 2*byteIndex - (len(v.example) - len(actual.text))
	var expected [1]byte
	if byteIndex < 0 || start < 0 || start+2 > len(c.literal.text) {
		return probes
	}
	// If the literal has no digits there, no span equals it, and any value of expected is right.
	_, _ = hex.Decode(expected[:], c.literal.text[start:start+2])
	return append(probes, probe{1 << c.filter, run.packedOffset + byteIndex, expected[0]})
}

// applyProbes returns filters without those that packed excludes.
func (t *Template) applyProbes(filters Mask, packed []byte) Mask {
	for _, p := range t.probes {
		if p.packedOffset < len(packed) && packed[p.packedOffset] != p.expected {
			filters &^= p.filter
		}
	}
	return filters
}
