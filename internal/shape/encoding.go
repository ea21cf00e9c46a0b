package shape

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unsafe"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

const (
	// A shape has plainVersion unless it has a IgnoredCount or a DurationThreshold, which format version 3 cannot cause.
	plainVersion    = 1
	encodingVersion = 2
	// truncatedVersion is that of a truncated shape from model.FormatVersion5 on. It lists the omitted services.
	truncatedVersion = 3
	// topLevelVersion is that of a shape with a topLevel, from model.FormatVersion6 on.
	topLevelVersion = 4
	// labelKeysVersion is that of a shape with a LabelKey.Variant, from model.FormatVersion6 on.
	labelKeysVersion = 5
	// maxEncodedSize is the size from which AppendEncoding adds no further node.
	maxEncodedSize = 16 << 10
	// maxStringSize limits each service name, span name, tag key and tag value.
	maxStringSize = 1 << 10
	// cutMarker ends a string that exceeded maxStringSize.
	cutMarker = "…"
)

var errMalformed = errors.New("malformed shape")

// AppendEncoding appends the stored form of s. It omits the nodes that start after maxEncodedSize bytes.
func (s *Shape) AppendEncoding(output []byte) []byte {
	return s.appendVersion(output, labelKeysVersion)
}

// appendVersion is AppendEncoding for readers of at most maxVersion, which is at least encodingVersion.
func (s *Shape) appendVersion(output []byte, maxVersion byte) []byte {
	start, version := len(output), byte(encodingVersion)
	if s.IgnoredCount == 0 && s.DurationThreshold == 0 {
		version = plainVersion
	}
	output = s.appendHeader(output, version)
	headerEnd := len(output)
	output, nodeCount := s.appendNodes(output, start+maxEncodedSize)
	var omitted omittedServices
	isTruncated := nodeCount+s.IgnoredCount < s.SpanCount
	if isTruncated {
		omitted = s.listOmittedServices(nodeCount)
	}
	var variants []uint32
	if maxVersion >= labelKeysVersion {
		variants = s.computeVariants(nodeCount)
	}
	switch {
	case variants != nil:
		header := s.top.appendEncoding(omitted.appendEncoding(s.appendHeader(nil, labelKeysVersion)))
		return slices.Replace(output, start, headerEnd, appendVariants(header, variants)...)
	case maxVersion >= topLevelVersion && !s.top.isZero():
		header := s.top.appendEncoding(omitted.appendEncoding(s.appendHeader(nil, topLevelVersion)))
		return slices.Replace(output, start, headerEnd, header...)
	case maxVersion >= truncatedVersion && isTruncated:
		return slices.Replace(output, start, headerEnd, omitted.appendEncoding(s.appendHeader(nil, truncatedVersion))...)
	}
	return output
}

func (o omittedServices) appendEncoding(output []byte) []byte {
	output = binary.AppendUvarint(output, uint64(len(o)))
	for _, service := range slices.Sorted(maps.Keys(o)) {
		var rootFlag byte
		if o[service] {
			rootFlag = 1
		}
		output = append(appendNewString(output, service), rootFlag)
	}
	return output
}

func (s *Shape) appendHeader(output []byte, version byte) []byte {
	output = binary.AppendUvarint(append(output, version), uint64(s.SpanCount))
	if version == plainVersion {
		return output
	}
	output = binary.AppendUvarint(output, uint64(s.IgnoredCount))
	return binary.AppendUvarint(output, uint64(model.EncodeDuration(s.DurationThreshold)))
}

func appendNewString(output []byte, text string) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))<<1), text...)
}

// appendNodes appends nodes while output is shorter than sizeLimit.
func (s *Shape) appendNodes(output []byte, sizeLimit int) (_ []byte, nodeCount int) {
	// A search is faster than a map for the usual few strings, and maxEncodedSize bounds their number.
	known := make([]string, 0, 64)
	appendString := func(text string) {
		if index := slices.Index(known, text); index >= 0 {
			output = binary.AppendUvarint(output, uint64(index)<<1|1)
			return
		}
		known = append(known, text)
		output = appendNewString(output, cutString(text))
	}
	labelCount := 0
	for _, node := range s.Nodes {
		if len(output) >= sizeLimit {
			break
		}
		nodeCount++
		output = binary.AppendUvarint(output, uint64(node.Parent-OrphanParent))
		output = binary.AppendUvarint(output, uint64(node.Label))
		if node.Label < labelCount {
			continue
		}
		labelCount++
		label := s.Labels[node.Label]
		appendString(label.Service)
		appendString(label.Name)
		output = binary.AppendUvarint(output, uint64(len(label.Tags)))
		for _, tag := range label.Tags {
			appendString(tag.Key)
			appendString(tag.Value)
		}
	}
	return output, nodeCount
}

// Decoder decodes shapes with one allocation each. The zero value is ready to use.
type Decoder struct {
	shape    Shape
	strings  []string
	tags     []otlp.Tag
	variants []uint32
	// unread is the rest of the input, and text is the whole input.
	unread      []byte
	text        string
	isMalformed bool
}

// Decode parses the result of AppendEncoding. The shape's slices are valid until the next call; its strings
// stay valid.
func (d *Decoder) Decode(encoded []byte) (*Shape, error) {
	return d.DecodeInPlace(slices.Clone(encoded))
}

// DecodeInPlace is Decode without its allocation. The shape's strings are valid only while encoded is unchanged.
func (d *Decoder) DecodeInPlace(encoded []byte) (*Shape, error) {
	result, err := d.decodeNodes(encoded, math.MaxInt)
	if err == nil && result.HasVariants() && len(result.variants) != len(result.Labels) {
		return nil, errMalformed
	}
	return result, err
}

// HashRootOperation returns a hash of the service and the name of Shape.GetRoot. It decodes only that label.
func (d *Decoder) HashRootOperation(encoded []byte) (uint64, error) {
	top, err := d.decodeNodes(encoded, 1)
	if err != nil {
		return 0, err
	}
	root := top.GetRoot()
	return root.hashOperation(), nil
}

func (d *Decoder) decodeNodes(encoded []byte, maxNodeCount int) (*Shape, error) {
	d.unread, d.text, d.isMalformed = encoded, unsafe.String(unsafe.SliceData(encoded), len(encoded)), false
	d.strings, d.tags = d.strings[:0], d.tags[:0]
	version := d.readNumber()
	if version < plainVersion || version > labelKeysVersion {
		return nil, fmt.Errorf("shape has format version %d, and this release reads version %d", version, labelKeysVersion)
	}
	result := &d.shape
	*result = Shape{Labels: result.Labels[:0], Nodes: result.Nodes[:0], SpanCount: d.readNumber()}
	if version >= encodingVersion {
		result.IgnoredCount = d.readNumber()
		threshold := model.DurationCode(d.readNumber())
		if threshold == model.NoDuration || threshold > model.EncodeDuration(math.MaxInt64) {
			return nil, errMalformed
		}
		result.DurationThreshold = threshold.GetDuration()
	}
	if version >= truncatedVersion {
		result.omitted = d.readOmittedServices()
	}
	if version >= topLevelVersion {
		result.top = d.readTopLevel()
	}
	if version >= labelKeysVersion {
		result.variants = d.readVariants()
	}
	for len(d.unread) > 0 && !d.isMalformed && len(result.Nodes) < maxNodeCount {
		node := Node{Parent: d.readNumber() + OrphanParent, Label: d.readNumber()}
		if node.Parent >= len(result.Nodes) || node.Label > len(result.Labels) {
			return nil, errMalformed
		}
		if node.Label == len(result.Labels) {
			result.Labels = append(result.Labels, d.readLabel())
		}
		result.Nodes = append(result.Nodes, node)
	}
	if d.isMalformed {
		return nil, errMalformed
	}
	return result, nil
}

func (d *Decoder) readOmittedServices() omittedServices {
	remaining := d.readNumber()
	if remaining == 0 {
		return nil
	}
	omitted := omittedServices{}
	for ; remaining > 0 && !d.isMalformed; remaining-- {
		service := d.readString()
		omitted[service] = d.readNumber() != 0
	}
	d.strings = d.strings[:0] // The labels refer only to their own strings.
	return omitted
}

func (d *Decoder) readLabel() Label {
	label := Label{Service: d.readString(), Name: d.readString()}
	start := len(d.tags)
	for remaining := d.readNumber(); remaining > 0 && !d.isMalformed; remaining-- {
		d.tags = append(d.tags, otlp.Tag{Key: d.readString(), Value: d.readString()})
		label.Tags = d.tags[start:]
	}
	return label
}

func (d *Decoder) readString() string {
	header := d.readNumber()
	switch number := header >> 1; {
	case header&1 == 1 && number < len(d.strings):
		return d.strings[number]
	case header&1 == 0 && number <= len(d.unread):
		text := d.text[len(d.text)-len(d.unread):][:number]
		d.unread, d.strings = d.unread[number:], append(d.strings, text)
		return text
	}
	d.isMalformed = true
	return ""
}

func (d *Decoder) readNumber() int {
	if unread := d.unread; len(unread) > 0 && unread[0] < 0x80 {
		d.unread = unread[1:]
		return int(unread[0])
	}
	number, size := binary.Uvarint(d.unread)
	if size <= 0 || number >= 1<<31 {
		d.isMalformed = true
		return 0
	}
	d.unread = d.unread[size:]
	return int(number)
}

func cutString(text string) string {
	if len(text) > maxStringSize {
		return strings.ToValidUTF8(text[:maxStringSize], "") + cutMarker
	}
	return text
}

// CutStrings cuts the strings of s as the encoding does. Its labels then share no memory with their spans.
func (s *Shape) CutStrings() {
	copyString := func(text string) string { return strings.Clone(cutString(text)) }
	for index, label := range s.Labels {
		label.Service, label.Name, label.Tags = copyString(label.Service), copyString(label.Name), slices.Clone(label.Tags)
		for position, tag := range label.Tags {
			label.Tags[position] = otlp.Tag{Key: copyString(tag.Key), Value: copyString(tag.Value)}
		}
		s.Labels[index] = label
	}
}
