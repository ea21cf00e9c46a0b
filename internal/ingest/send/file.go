package send

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"flowdedup/internal/otlp"
)

const (
	gzipMagic = "\x1f\x8b"
	zstdMagic = "\x28\xb5\x2f\xfd"
	// protobufFirstByte is the tag of resource_spans. It is also a line feed.
	protobufFirstByte = 0x0a
	// protobufMarker is the tag of attribute values, scope_spans and spans. JSON never contains it.
	protobufMarker = 0x12
	// detectionSize is the length of the prefix from which a file's format is determined.
	detectionSize = 64 << 10
)

// ReadRequests calls handleRequest with each request of an OTLP file, as protobuf in a buffer of its own, and with
// its location in the file. The file is JSON, JSON Lines, one protobuf request, or protobuf requests that each follow
// a 4-byte big-endian length. It may be compressed with gzip or zstd.
func ReadRequests(file io.Reader, handleRequest func(request []byte, location string) error) error {
	input := bufio.NewReader(file)
	magic, _ := input.Peek(len(zstdMagic)) // an error recurs on the next read
	switch {
	case bytes.HasPrefix(magic, []byte(gzipMagic)):
		decoder, err := gzip.NewReader(input)
		if err != nil {
			return err
		}
		return readUncompressed(decoder, handleRequest)
	case string(magic) == zstdMagic:
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return err
		}
		defer decoder.Close()
		return readUncompressed(decoder, handleRequest)
	}
	return readUncompressed(input, handleRequest)
}

func readUncompressed(file io.Reader, handleRequest func([]byte, string) error) error {
	input := bufio.NewReaderSize(file, detectionSize)
	prefix, err := input.Peek(detectionSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case len(prefix) == 0:
		return nil
	case prefix[0] <= otlp.MaxRequestSize>>24:
		return readRecords(input, handleRequest)
	case prefix[0] == protobufFirstByte && bytes.IndexByte(prefix, protobufMarker) >= 0:
		request, err := io.ReadAll(io.LimitReader(input, otlp.MaxRequestSize+1))
		if err != nil {
			return err
		}
		return handleRequest(request, "protobuf request")
	}
	return readJSON(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), handleRequest)
}

func readRecords(input io.Reader, handleRequest func([]byte, string) error) error {
	for number := 1; ; number++ {
		location := fmt.Sprintf("record %d", number)
		var size uint32
		if err := binary.Read(input, binary.BigEndian, &size); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: read the length prefix: %w", location, err)
		}
		if size > otlp.MaxRequestSize {
			return fmt.Errorf("%s: %w", location, otlp.ErrTooLarge)
		}
		request := make([]byte, size)
		if count, err := io.ReadFull(input, request); err != nil {
			return fmt.Errorf("%s: read %d of %d bytes: %w", location, count, size, err)
		}
		if err := handleRequest(request, location); err != nil {
			return err
		}
	}
}

// lineCounter is an io.Writer that counts line feeds.
type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(countLineFeeds(text))
	return len(text), nil
}

func countLineFeeds(text []byte) int { return bytes.Count(text, []byte{'\n'}) }

func readJSON(input io.Reader, handleRequest func([]byte, string) error) error {
	var linesRead lineCounter
	limited := &io.LimitedReader{R: io.TeeReader(input, &linesRead)}
	decoder := jsontext.NewDecoder(limited, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for {
		limited.N = otlp.MaxRequestSize + 1
		document, err := decoder.ReadValue()
		unread := decoder.UnreadBuffer()
		if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			unread = unread[min(max(syntaxError.ByteOffset-decoder.InputOffset(), 0), int64(len(unread))):]
			err = fmt.Errorf("invalid OTLP/JSON: %w", syntaxError.Err)
		}
		location := fmt.Sprintf("line %d", 1+int(linesRead)-countLineFeeds(unread)-countLineFeeds(document))
		var request []byte
		switch {
		case err == nil:
			request, err = otlp.TranscodeJSON(nil, document)
		case limited.N == 0:
			err = otlp.ErrTooLarge
		case errors.Is(err, io.EOF):
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", location, err)
		}
		if err := handleRequest(request, location); err != nil {
			return err
		}
	}
}
