package grpcserver

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"
	"unique"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/ingest/agentapi"
)

// fieldKind identifies the names of the header fields that the server needs.
type fieldKind uint8

const (
	otherField fieldKind = iota
	methodField
	pathField
	contentTypeField
	encodingField
	deadlineField
	timeoutField
	onLimitField
	authorizationField
	fieldKindCount
)

// Sizes of RFC 7541, section 4.1 and appendix A.
const (
	fieldOverhead    = 32
	staticFieldCount = 61
)

var errCompression error = http2.ConnectionError(http2.ErrCodeCompression)

// fieldKinds and staticFields are constant.
var (
	fieldKinds = map[string]fieldKind{
		":method": methodField, ":path": pathField, "content-type": contentTypeField, "grpc-encoding": encodingField,
		agentapi.DeadlineHeader: deadlineField, "grpc-timeout": timeoutField, "flowdedup-on-limit": onLimitField,
		"authorization": authorizationField,
	}
	staticFields = buildStaticFields()
)

// field is a header field in the form in which the server uses it.
type field struct {
	// value is empty for otherField and timeoutField.
	value               string
	timeout             time.Duration
	nameSize, valueSize int32
	kind                fieldKind
}

func (f *field) getSize() int { return fieldOverhead + int(f.nameSize+f.valueSize) }

func (f *field) setName(name []byte) { f.kind, f.nameSize = fieldKinds[string(name)], int32(len(name)) }

// setValue interns the values that all connections repeat, so that comparing them does not miss the CPU's cache.
func (f *field) setValue(value []byte) {
	f.valueSize = int32(len(value))
	switch f.kind {
	case otherField:
	case timeoutField:
		f.timeout = parseTimeout(string(value))
	case deadlineField, authorizationField:
		f.value = string(value)
	default:
		f.value = unique.Make(string(value)).Value()
	}
}

func buildStaticFields() (fields [staticFieldCount]field) {
	for index := range fields {
		decoded, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(index+1)})
		fields[index].setName([]byte(decoded[0].Name))
		fields[index].setValue([]byte(decoded[0].Value))
	}
	return fields
}

// requestFields has the last value of each kind in a header block.
type requestFields struct {
	values     [fieldKindCount]string
	timeout    time.Duration
	hasOnLimit bool
	// size is that of SETTINGS_MAX_HEADER_LIST_SIZE.
	size int
}

func (r *requestFields) addField(added *field) {
	r.values[added.kind] = added.value
	r.size += added.getSize()
	r.hasOnLimit = r.hasOnLimit || added.kind == onLimitField
	if added.kind == timeoutField {
		r.timeout = added.timeout
	}
}

func (r *requestFields) isGRPC() bool {
	contentType, _, _ := strings.Cut(r.values[contentTypeField], ";")
	return r.values[methodField] == "POST" && (contentType == grpcContentType || contentType == grpcContentType+"+proto")
}

// fieldDecoder decodes HPACK (RFC 7541). Unlike hpack.Decoder, whose table has strings and two maps, it keeps each
// field classified and parsed, so a repeated one costs an array access (journal/request-loop.md).
type fieldDecoder struct {
	// table is the dynamic table, oldest first.
	table                   []field
	tableSize, maxTableSize int
	text                    bytes.Buffer
}

// decodeBlock takes a complete header block.
func (d *fieldDecoder) decodeBlock(block []byte, fields *requestFields) (err error) {
	for len(block) > 0 && err == nil {
		switch first := block[0]; {
		case first&0x80 != 0:
			block, err = d.readIndexedField(block, fields)
		case first&0x40 != 0:
			block, err = d.readLiteralField(block, 6, fields)
		case first&0x20 != 0:
			block, err = d.readTableSize(block, fields.size == 0)
		default:
			block, err = d.readLiteralField(block, 4, fields)
		}
	}
	if d.text.Cap() > maxRetainedBytes {
		d.text = bytes.Buffer{}
	}
	return err
}

func (d *fieldDecoder) readIndexedField(block []byte, fields *requestFields) ([]byte, error) {
	index, block := readInteger(block, 7)
	indexed := d.getField(index)
	if indexed == nil {
		return nil, errCompression
	}
	fields.addField(indexed)
	return block, nil
}

// readLiteralField adds the field to the table if prefixBits is 6.
func (d *fieldDecoder) readLiteralField(block []byte, prefixBits int, fields *requestFields) ([]byte, error) {
	var literal field
	index, block := readInteger(block, prefixBits)
	if named := d.getField(index); named != nil {
		literal.kind, literal.nameSize = named.kind, named.nameSize
	} else {
		name, rest, err := d.readString(block)
		if index != 0 || err != nil {
			return nil, errCompression
		}
		block = rest
		literal.setName(name)
	}
	value, block, err := d.readString(block)
	if err != nil {
		return nil, errCompression
	}
	literal.setValue(value)
	fields.addField(&literal)
	if prefixBits == 6 {
		d.table = append(d.table, literal)
		d.tableSize += literal.getSize()
		d.evictFields()
	}
	return block, nil
}

func (d *fieldDecoder) readTableSize(block []byte, isAtStart bool) ([]byte, error) {
	size, block := readInteger(block, 5)
	if size < 0 || size > headerTableSize || !isAtStart {
		return nil, errCompression
	}
	d.maxTableSize = size
	d.evictFields()
	return block, nil
}

func (d *fieldDecoder) evictFields() {
	for d.tableSize > d.maxTableSize {
		d.tableSize -= d.table[0].getSize()
		d.table[0], d.table = field{}, d.table[1:]
	}
}

// getField returns nil for an invalid index.
func (d *fieldDecoder) getField(index int) *field {
	switch {
	case index <= 0 || index > staticFieldCount+len(d.table):
		return nil
	case index <= staticFieldCount:
		return &staticFields[index-1]
	}
	return &d.table[len(d.table)+staticFieldCount-index]
}

// readString returns text that is valid until the next call.
func (d *fieldDecoder) readString(block []byte) (text, rest []byte, err error) {
	size, rest := readInteger(block, 7)
	if size < 0 || size > len(rest) {
		return nil, nil, errCompression
	}
	if isHuffman := block[0]&0x80 != 0; !isHuffman {
		return rest[:size], rest[size:], nil
	}
	d.text.Reset()
	_, err = hpack.HuffmanDecode(&d.text, rest[:size])
	return d.text.Bytes(), rest[size:], err
}

// readInteger returns -1 if block does not start with an integer of a plausible size.
func readInteger(block []byte, prefixBits int) (value int, rest []byte) {
	if len(block) == 0 {
		return -1, nil
	}
	maxPrefix := 1<<prefixBits - 1
	value = int(block[0]) & maxPrefix
	if value < maxPrefix {
		return value, block[1:]
	}
	excess, size := binary.Uvarint(block[1:])
	if size <= 0 || excess > maxHeaderBlockSize {
		return -1, nil
	}
	return value + int(excess), block[1+size:]
}
