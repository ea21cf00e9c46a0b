package otlpjson

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonReader reads the frequent tokens of a JSON document itself, several times faster than jsontext
// (journal/otlp-scanner.md). It leaves all other values, and the description of errors, to jsontext.
type jsonReader struct {
	input  []byte
	offset int

	decoder jsontext.Decoder
	source  bytes.Buffer
	// textBuffer holds the last string that had escape sequences.
	textBuffer []byte
}

// peekByte skips white space and returns the next byte, or zero at the end of the input.
func (r *jsonReader) peekByte() byte {
	for ; r.offset < len(r.input); r.offset++ {
		if next := r.input[r.offset]; next > ' ' || next != ' ' && next != '\n' && next != '\t' && next != '\r' {
			return next
		}
	}
	return 0
}

// skipByte consumes the next token if it is delimiter.
func (r *jsonReader) skipByte(delimiter byte) bool {
	if r.peekByte() != delimiter {
		return false
	}
	r.offset++
	return true
}

// readText reads a value. It returns a string's content, or the source text of any other value.
func (r *jsonReader) readText() (text []byte, isString bool, err error) {
	first := r.peekByte()
	rest := r.input[r.offset:]
	if first == '"' {
		if end := 1 + measurePlainText(rest[1:]); end < len(rest) && rest[end] == '"' {
			r.offset += end + 1
			return rest[1:end], true, nil
		}
	} else if size := measurePlainInteger(rest); size > 0 {
		r.offset += size
		return rest[:size], false, nil
	}
	value, err := r.resetDecoder(rest).ReadValue()
	if err != nil {
		return nil, false, r.newSyntaxError()
	}
	if r.offset += len(value); first != '"' {
		return value, false, nil
	}
	// The syntax is valid, so an error only reports that invalid UTF-8 was replaced with U+FFFD.
	r.textBuffer, _ = jsontext.AppendUnquote(r.textBuffer[:0], value)
	return r.textBuffer, true, nil
}

// measurePlainText returns the number of bytes before the first quote, backslash or control character.
func measurePlainText(text []byte) (size int) {
	for ; size+8 <= len(text); size += 8 {
		word := binary.LittleEndian.Uint64(text[size : size+8])
		// Clearing the bits of word removes the marks of non-ASCII bytes.
		if found := markSpecialBytes(word) &^ word; found != 0 {
			return size + bits.TrailingZeros64(found)/8
		}
	}
	for size < len(text) && text[size] >= ' ' && text[size] != '"' && text[size] != '\\' {
		size++
	}
	return size
}

// measurePlainInteger returns the length of an unsigned integer that ends a member, or zero for any other text.
func measurePlainInteger(text []byte) (size int) {
	for size < len(text) && text[size]-'0' < 10 {
		size++
	}
	if size == len(text) || text[size] != ',' && text[size] != '}' || size > 1 && text[0] == '0' {
		return 0
	}
	return size
}

func (r *jsonReader) resetDecoder(input []byte) *jsontext.Decoder {
	// The decoder reads a bytes.Buffer in place.
	r.source = *bytes.NewBuffer(input)
	r.decoder.Reset(&r.source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return &r.decoder
}

// newSyntaxError describes the first syntax error of a document that has one.
func (r *jsonReader) newSyntaxError() error {
	err := r.resetDecoder(r.input).SkipValue()
	// The path has the client's keys. The offset locates the error without it.
	if syntaxError, hasPath := errors.AsType[*jsontext.SyntacticError](err); hasPath &&
		countDigits(string(syntaxError.JSONPointer)) >= minCardDigitCount {
		syntaxError.JSONPointer = ""
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("unexpected data after the request, which ends at offset %d", r.decoder.InputOffset())
}

// newValueError returns an error with message and the path of the token that ends at or after end.
func (r *jsonReader) newValueError(end int, message string) error {
	for r.resetDecoder(r.input); r.decoder.InputOffset() < int64(end); {
		if _, err := r.decoder.ReadToken(); err != nil {
			return err
		}
	}
	return fmt.Errorf("%.200q: %s", r.decoder.StackPointer(), message)
}
