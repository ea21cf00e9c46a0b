package shape

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// ServiceMask selects the bits of LabelKey.Text that depend only on the service.
	ServiceMask = 1<<24 - 1
	variantSize = 4
)

// LabelKey identifies a label for the subset rule. It is stored, so its definition is part of the encoding.
type LabelKey struct {
	// Text is a hash of the display text.
	Text uint64
	// Variant distinguishes labels of equal Text by the types of their tags and the ends of their cut strings. It is
	// zero for a label that has neither, and in an encoding before labelKeysVersion.
	Variant uint32
}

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

// computeKey returns the key of a label whose strings are not cut yet.
func (l *Label) computeKey() LabelKey {
	return LabelKey{Text: l.hashText(cutString), Variant: l.computeVariant()}
}

// GetLabelKey returns the key of the label at index of a decoded shape.
func (s *Shape) GetLabelKey(index int) LabelKey {
	key := LabelKey{Text: s.Labels[index].hashText(func(text string) string { return text })}
	if s.HasVariants() {
		key.Variant = s.variants[index]
	}
	return key
}

// HasVariants reports whether a label of a decoded shape has a LabelKey.Variant. Then all have one that need it.
func (s *Shape) HasVariants() bool { return s.variants != nil }

// computeVariants returns the LabelKey.Variant of each label of the first nodeCount nodes of s, or nil if all are zero.
func (s *Shape) computeVariants(nodeCount int) (variants []uint32) {
	labelCount := 0
	for _, node := range s.Nodes[:nodeCount] {
		labelCount = max(labelCount, node.Label+1)
	}
	for index := range labelCount {
		variant := s.Labels[index].computeVariant()
		if variant == 0 {
			continue
		}
		if variants == nil {
			variants = make([]uint32, labelCount)
		}
		variants[index] = variant
	}
	return variants
}

// appendVariants appends one byte for a variant of zero, which no other variant starts with because those are odd.
func appendVariants(output []byte, variants []uint32) []byte {
	output = binary.AppendUvarint(output, uint64(len(variants)))
	for _, variant := range variants {
		if variant == 0 {
			output = append(output, 0)
		} else {
			output = binary.LittleEndian.AppendUint32(output, variant)
		}
	}
	return output
}

// readVariants returns nil for an empty list.
func (d *Decoder) readVariants() (variants []uint32) {
	d.variants = d.variants[:0]
	for remaining := d.readNumber(); remaining > 0 && !d.isMalformed; remaining-- {
		d.variants = append(d.variants, d.readVariant())
		variants = d.variants
	}
	return variants
}

func (d *Decoder) readVariant() (variant uint32) {
	switch {
	case len(d.unread) > 0 && d.unread[0] == 0:
		d.unread = d.unread[1:]
	case len(d.unread) >= variantSize:
		variant, d.unread = binary.LittleEndian.Uint32(d.unread), d.unread[variantSize:]
	default:
		d.isMalformed = true
	}
	return variant
}
