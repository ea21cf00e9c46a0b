package filter

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

// reader iterates over the fields of a message, up to its end or to a malformed field.
type reader struct {
	rest []byte
	tag  uint64
	// value excludes a length prefix.
	value []byte
}

func (r *reader) readField() bool {
	data := r.rest
	if len(data) < 2 {
		return false
	}
	// Nearly all fields have a tag of one byte, and a length or a varint of at most two.
	start, end := 0, 0
	switch wireType := protowire.Type(data[0] & 0x87); {
	case wireType == protowire.BytesType && data[1] < 0x80:
		start, end = 2, 2+int(data[1])
	case data[0] < 1<<3:
	case wireType == protowire.BytesType && len(data) > 2 && data[2] < 0x80:
		start, end = 3, 3+int(data[1]&0x7f)+int(data[2])<<7
	case wireType == protowire.Fixed64Type:
		start, end = 1, 9
	case wireType == protowire.VarintType && data[1] < 0x80:
		start, end = 1, 2
	}
	if start > 0 && end <= len(data) {
		r.tag, r.value, r.rest = uint64(data[0]), data[start:end], data[end:]
		return true
	}
	number, wireType, tagSize := protowire.ConsumeTag(data)
	size := protowire.ConsumeFieldValue(number, wireType, data[max(tagSize, 0):])
	if tagSize < 0 || size < 0 {
		return false
	}
	r.tag, r.value, r.rest = protowire.EncodeTag(number, wireType), data[tagSize:tagSize+size], data[tagSize+size:]
	if wireType == protowire.BytesType {
		r.value, _ = protowire.ConsumeBytes(r.value)
	}
	return true
}

func (r *reader) findField(tag uint64) bool {
	for r.readField() {
		if r.tag == tag {
			return true
		}
	}
	return false
}

func decodeVarint(data []byte) uint64 {
	number, _ := binary.Uvarint(data)
	return number
}

// splitAttribute returns the key and the AnyValue of a KeyValue. It allocates only if the value occurs several times.
func splitAttribute(attribute []byte) (key, anyValue []byte) {
	// Encoders write one key and one value, whose lengths usually have one byte. The Collector writes the value first.
	if len(attribute) >= 2 && attribute[1] < 0x80 {
		end := 2 + int(attribute[1])
		if size := len(attribute) - end - 2; size >= 0 && size < 0x80 && int(attribute[end+1]) == size {
			switch [...]byte{attribute[0], attribute[end]} {
			case [...]byte{wire.TagKey, wire.TagValue}:
				return attribute[2:end], attribute[end+2:]
			case [...]byte{wire.TagValue, wire.TagKey}:
				return attribute[end+2:], attribute[2:end:end]
			}
		}
	}
	for fields := (reader{rest: attribute}); fields.readField(); {
		switch {
		case fields.tag == wire.TagKey:
			key = fields.value
		case fields.tag == wire.TagValue && anyValue == nil:
			anyValue = slices.Clip(fields.value)
		case fields.tag == wire.TagValue:
			anyValue = append(anyValue, fields.value...)
		}
	}
	return key, anyValue
}
