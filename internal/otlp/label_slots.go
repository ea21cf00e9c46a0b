package otlp

import (
	"bytes"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
)

// labelSlots lists the slots of a template that hold the name, the status or a tag's value. With them, a template that
// many names share needs no parse.
type labelSlots struct {
	slots []labelSlot
	// kind is the span kind of the template.
	kind int32
}

type labelSlot struct {
	// index counts all slots of the template. fieldTag is that of the span's field.
	index    int
	fieldTag uint64
	// tags has an element for each labeler, if the slot is the value of an attribute.
	tags [2]slotTag
}

// slotTag has the seed of a tag's term, and the term of the example's empty value.
type slotTag struct {
	isUsed          bool
	seed, emptyTerm uint64
}

// findLabelSlots takes a template whose example was parsed last. isSufficient is false if the summary of a span can
// also depend on another variable part.
func (s *scanState) findLabelSlots(definition template.Definition) (found *labelSlots, isSufficient bool, err error) {
	example, slotCount := definition.GetExample(), 0
	var slots []labelSlot
	reader := wire.FieldReader{Data: example}
	for part := range definition.IterateParts {
		for reader.End <= part.Offset {
			if !reader.ReadField() {
				return nil, false, errMalformedTemplate
			}
		}
		slot, key := labelSlot{index: slotCount, fieldTag: reader.Tag}, []byte(nil)
		if part.Kind >= template.ValueSlot {
			slotCount++
		}
		switch {
		case reader.Tag == wire.TagLink, reader.Tag == wire.TagSpanAttribute && part.Kind == template.FieldSlot:
			return nil, false, nil
		case reader.Tag == wire.TagSpanAttribute:
			key = wire.FindLastValue(reader.GetValue(), wire.TagKey)
			if !s.isTagKey(key) {
				continue
			}
			slot.tags = s.describeSlotTags(key)
		case reader.Tag != wire.TagSpanName && reader.Tag != wire.TagStatus:
			continue
		}
		if part.Kind < template.ValueSlot || countFields(example, reader.Tag, key) != 1 {
			return nil, false, nil
		}
		slots = append(slots, slot)
	}
	if slots == nil {
		return nil, true, nil
	}
	return &labelSlots{slots, s.kind}, true, nil
}

func (s *scanState) describeSlotTags(key []byte) (tags [2]slotTag) {
	for index := range s.labelers {
		if tag := s.labelers[index].findTag(key); tag != nil {
			tags[index] = slotTag{true, tag.seed, xxh3.HashSeed(s.getLabelForm(nil), tag.seed)}
		}
	}
	return tags
}

// countFields returns the number of fields of span with tag. An attribute counts only if it has key.
func countFields(span []byte, tag uint64, key []byte) (count int) {
	for reader := (wire.FieldReader{Data: span}); reader.FindField(tag); {
		if tag != wire.TagSpanAttribute || bytes.Equal(wire.FindLastValue(reader.GetValue(), wire.TagKey), key) {
			count++
		}
	}
	return count
}

// getLabelForm is getAttributeValue for a valid AnyValue.
func (p *spanParser) getLabelForm(value []byte) []byte {
	if (findText(value) == 2 || isInteger(value)) && wire.IsNormalScalar(value) {
		return value
	}
	p.valueBuffer = wire.LabelForm.AppendMessage(p.valueBuffer[:0], wire.AnyValueMessage, value)
	return p.valueBuffer
}

// applyLabelSlots returns common with the effect of a span's valid literals. The result is valid until the next call.
func (s *scanState) applyLabelSlots(common *templateSummary, literals []byte) *templateSummary {
	if common.labelSlots == nil {
		return common
	}
	return s.evaluateLabelSlots(common, literals)
}

func (s *scanState) evaluateLabelSlots(common *templateSummary, literals []byte) *templateSummary {
	result, slotCount := &s.slotSummary, 0
	*result = *common
	for index := range common.labelSlots.slots {
		slot, content := &common.labelSlots.slots[index], []byte(nil)
		for ; slotCount <= slot.index; slotCount++ {
			var size int
			content, size = protowire.ConsumeBytes(literals)
			literals = literals[max(size, 0):]
		}
		switch slot.fieldTag {
		case wire.TagSpanName:
			name := wire.RepairUTF8(content)
			term := hashName(name)
			for labeler := range s.labelers {
				result.terms[labeler].name, result.terms[labeler].nameTerm = name, term
			}
		case wire.TagStatus:
			s.statusCode, s.kind = 0, common.labelSlots.kind
			_ = s.parseStatus(content) // It is valid.
			result.class = s.getClass()
			for labeler := range s.labelers {
				result.terms[labeler].sum += s.labelers[labeler].computeStatusTerm(s.statusCode)
			}
		default:
			value := s.getLabelForm(content)
			for labeler, tag := range slot.tags[:len(s.labelers)] {
				if tag.isUsed {
					result.terms[labeler].sum += xxh3.HashSeed(value, tag.seed) - tag.emptyTerm
				}
			}
		}
	}
	return result
}
