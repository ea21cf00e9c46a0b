package shape

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// ServiceMask selects the bits of LabelKey.Text that depend only on the service.
	ServiceMask = 1<<24 - 1
	// maxOmittedLabelCount limits the omitted labels of an encoding to about 7 KiB.
	maxOmittedLabelCount = 512
	textHashSize         = 8
	variantSize          = 4
)

// LabelKey identifies a label for the subset rule. It is stored, so its definition is part of the encoding.
type LabelKey struct {
	// Text is a hash of the display text.
	Text uint64
	// Variant distinguishes labels of equal Text by the types of their tags and the ends of their cut strings. It is
	// zero for a label that has neither, and in an encoding before labelKeysVersion.
	Variant uint32
}

// OmittedLabel is a label with the number of its nodes that a truncation has removed, apart from ignored orphans.
type OmittedLabel struct {
	LabelKey
	Count int
}

// labelKeys has the facts about labels that the encoded nodes do not show.
type labelKeys struct {
	// variants is nil, or has the LabelKey.Variant of each encoded label.
	variants []uint32
	omitted  []OmittedLabel
}

func (k *labelKeys) isZero() bool { return k.variants == nil && k.omitted == nil }

// HashService returns the bits of LabelKey.Text that ServiceMask selects.
func HashService(service string) uint64 { return xxh3.HashString(service) & ServiceMask }

// hashText returns LabelKey.Text. It passes each string through convert.
func (l *Label) hashText(convert func(string) string) uint64 {
	service := xxh3.HashString(convert(l.Service))
	hash := xxh3.HashStringSeed(convert(l.Name), service)
	for _, tag := range l.Tags {
		hash += hashPair(convert(tag.Key), convert(tag.Value))
	}
	return model.MixBits(hash)&^ServiceMask | service&ServiceMask
}

// needsVariant reports whether labels of another identity can have the display text of l.
func (l *Label) needsVariant() bool {
	return len(l.Tags) > 0 || max(len(l.Service), len(l.Name)) >= maxStringSize
}

func (l *Label) computeVariant() uint32 {
	if l.Identity == 0 || !l.needsVariant() {
		return 0
	}
	return uint32(l.Identity) | 1
}

// GetLabelKey returns the key of the label at index of a decoded shape.
func (s *Shape) GetLabelKey(index int) LabelKey {
	key := LabelKey{Text: s.Labels[index].hashText(func(text string) string { return text })}
	if s.HasVariants() {
		key.Variant = s.keys.variants[index]
	}
	return key
}

// HasVariants reports whether a label of a decoded shape has a LabelKey.Variant. Then all have one that need it.
func (s *Shape) HasVariants() bool { return s.keys.variants != nil }

// GetOmittedLabels returns up to maxOmittedLabelCount distinct labels that a decoded shape omits.
func (s *Shape) GetOmittedLabels() []OmittedLabel { return s.keys.omitted }

// computeLabelKeys returns the labelKeys of an encoding that has the first nodeCount nodes of s.
func (s *Shape) computeLabelKeys(nodeCount int) labelKeys {
	labelCount := 0
	for _, node := range s.Nodes[:nodeCount] {
		labelCount = max(labelCount, node.Label+1)
	}
	keys := labelKeys{omitted: s.listOmittedLabels(nodeCount)}
	for index := range labelCount {
		variant := s.Labels[index].computeVariant()
		if variant == 0 {
			continue
		}
		if keys.variants == nil {
			keys.variants = make([]uint32, labelCount)
		}
		keys.variants[index] = variant
	}
	return keys
}

// listOmittedLabels returns labels of the nodes from nodeCount on. It takes them from the services in round-robin
// order, so that a service with many labels does not displace the others.
func (s *Shape) listOmittedLabels(nodeCount int) (omitted []OmittedLabel) {
	if nodeCount == len(s.Nodes) {
		return nil
	}
	type rankedLabel struct{ index, rank int }
	var ranked []rankedLabel
	nodeCounts, labelCounts := make([]int, len(s.Labels)), map[string]int{}
	for index := nodeCount; index < len(s.Nodes); index++ {
		if s.IsIgnoredOrphan(index) {
			continue
		}
		label, service := s.Nodes[index].Label, s.getLabel(index).Service
		if nodeCounts[label] == 0 {
			ranked = append(ranked, rankedLabel{index: label, rank: labelCounts[service]})
			labelCounts[service]++
		}
		nodeCounts[label]++
	}
	slices.SortStableFunc(ranked, func(a, b rankedLabel) int { return cmp.Compare(a.rank, b.rank) })
	for _, selected := range ranked[:min(len(ranked), maxOmittedLabelCount)] {
		label := &s.Labels[selected.index]
		key := LabelKey{Text: label.hashText(cutString), Variant: label.computeVariant()}
		omitted = append(omitted, OmittedLabel{LabelKey: key, Count: nodeCounts[selected.index]})
	}
	return omitted
}

// appendVariant appends one byte for zero, which no other variant starts with because those are odd.
func appendVariant(output []byte, variant uint32) []byte {
	if variant == 0 {
		return append(output, 0)
	}
	return binary.LittleEndian.AppendUint32(output, variant)
}

func (k *labelKeys) appendEncoding(output []byte) []byte {
	output = binary.AppendUvarint(output, uint64(len(k.variants)))
	for _, variant := range k.variants {
		output = appendVariant(output, variant)
	}
	output = binary.AppendUvarint(output, uint64(len(k.omitted)))
	for _, label := range k.omitted {
		output = appendVariant(binary.LittleEndian.AppendUint64(output, label.Text), label.Variant)
		output = binary.AppendUvarint(output, uint64(label.Count))
	}
	return output
}

// readBytes returns size zeros after the end of the input.
func (d *Decoder) readBytes(size int) (data []byte) {
	if size > len(d.unread) {
		d.isMalformed = true
		return make([]byte, size)
	}
	data, d.unread = d.unread[:size], d.unread[size:]
	return data
}

func (d *Decoder) readVariant() uint32 {
	if len(d.unread) > 0 && d.unread[0] == 0 {
		d.unread = d.unread[1:]
		return 0
	}
	return binary.LittleEndian.Uint32(d.readBytes(variantSize))
}

func (d *Decoder) readLabelKeys() (keys labelKeys) {
	d.variants = d.variants[:0]
	for remaining := d.readNumber(); remaining > 0 && !d.isMalformed; remaining-- {
		d.variants = append(d.variants, d.readVariant())
		keys.variants = d.variants
	}
	for remaining := d.readNumber(); remaining > 0 && !d.isMalformed; remaining-- {
		key := LabelKey{Text: binary.LittleEndian.Uint64(d.readBytes(textHashSize)), Variant: d.readVariant()}
		keys.omitted = append(keys.omitted, OmittedLabel{LabelKey: key, Count: d.readNumber()})
	}
	return keys
}
