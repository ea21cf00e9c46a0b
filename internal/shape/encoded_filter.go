package shape

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"
)

// An encoding has each string of its labels verbatim. So searching its bytes excludes most shapes in a tenth of the
// time that decoding them takes.

// The only characters outside ASCII whose lower case is in it.
const kelvinSign, capitalIWithDot = "\u212a", "\u0130"

func containsText(encoded []byte, text string) bool { return bytes.Contains(encoded, []byte(text)) }

// MayMatchEncoded is false only if MatchesShape and MayOmitLabels are false for the result of decoding encoded.
func (f *Filter) MayMatchEncoded(encoded []byte, hasIgnoreRule bool) bool {
	if mayOmitNodes(encoded, hasIgnoreRule) {
		return true
	}
	lacksKey := func(tag string) bool {
		key, _, _ := strings.Cut(tag, "=")
		return !containsText(encoded, key)
	}
	mayMatch := containsText(encoded, f.Service) && containsText(encoded, f.Operation) &&
		!slices.ContainsFunc(f.Tags, lacksKey) && f.mayHaveWords(encoded)
	return mayMatch || len(encoded) >= maxStringSize && containsText(encoded, cutMarker)
}

// mayOmitNodes reads only the header of encoded. Before truncatedVersion, only their size tells truncated shapes apart.
func mayOmitNodes(encoded []byte, hasIgnoreRule bool) bool {
	header := Decoder{unread: encoded}
	version, spanCount := header.readNumber(), header.readNumber()
	ignoredCount, omittedServiceCount := 0, 0
	if version >= encodingVersion {
		ignoredCount, _ = header.readNumber(), header.readNumber()
	}
	if version >= truncatedVersion {
		omittedServiceCount = header.readNumber()
	}
	return header.isMalformed || version == truncatedVersion || omittedServiceCount > 0 ||
		max(len(encoded), spanCount) >= maxEncodedSize || hasIgnoreRule && ignoredCount > 0
}

func (f *Filter) mayHaveWords(encoded []byte) bool {
	if len(f.Words) == 0 {
		return true
	}
	text := appendASCIILowerCase(f.text, encoded)
	f.text = text[:0]
	isAbsent := func(word string) bool {
		return !containsText(text, word) && !strings.ContainsFunc(word, func(r rune) bool { return r >= utf8.RuneSelf })
	}
	return !slices.ContainsFunc(f.Words, isAbsent) || containsText(text, kelvinSign) || containsText(text, capitalIWithDot)
}

// appendASCIILowerCase converts eight bytes at a time, and pads the result with up to eight zeros.
func appendASCIILowerCase(output, data []byte) []byte {
	const wordSize, ones, highBits = 8, 0x0101010101010101, 0x8080808080808080
	start := len(output)
	output = append(append(output, data...), make([]byte, wordSize-len(data)%wordSize)...)
	for rest := output[start:]; len(rest) >= wordSize; rest = rest[wordSize:] {
		word := binary.LittleEndian.Uint64(rest)
		low := word &^ highBits
		isUpper := (low + (0x80-'A')*ones) &^ (low + (0x7f-'Z')*ones) &^ word & highBits
		binary.LittleEndian.PutUint64(rest, word|isUpper>>2)
	}
	return output
}

// MayBeRelated is false only if MeasureDistance finds the result of decoding encoded unrelated.
func (m *DistanceMeter) MayBeRelated(encoded []byte) bool {
	for _, service := range m.services {
		if bytes.Contains(encoded, service.name) &&
			slices.ContainsFunc(service.spanNames, func(name []byte) bool { return bytes.Contains(encoded, name) }) {
			return true
		}
	}
	return false
}

// serviceNames has the span names of one service of a shape.
type serviceNames struct {
	name      []byte
	spanNames [][]byte
}

func listServiceNames(s *Shape) (services []serviceNames) {
	indexes := map[string]int{}
	for _, label := range s.Labels {
		index, isListed := indexes[label.Service]
		if !isListed {
			index, services = len(services), append(services, serviceNames{name: []byte(label.Service)})
			indexes[label.Service] = index
		}
		services[index].spanNames = append(services[index].spanNames, []byte(label.Name))
	}
	return services
}
