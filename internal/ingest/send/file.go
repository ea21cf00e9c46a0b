package send

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
)

const (
	gzipMagic = "\x1f\x8b\x08"
	zstdMagic = "\x28\xb5\x2f\xfd"
	// protobufFirstByte is the tag of resource_spans. It is also a line feed.
	protobufFirstByte = 0x0a
	// protobufMarker is the tag of attribute values, scope_spans and spans. JSON never contains it.
	protobufMarker = 0x12
	// detectionSize is the length of the prefix from which a file's format is determined.
	detectionSize = 64 << 10
	// lengthPrefixSize is the size of the length that precedes a record.
	lengthPrefixSize = 4
)

// jsonStart matches the start of a JSON object, also in an array.
var jsonStart = regexp.MustCompile(`^\x{feff}?\s*(\[\s*)?\{\s*"[a-z]`)

// ReadRequests calls handleRequest with each request of an OTLP file, as protobuf in a buffer of its own, and with
// its location in the file. The file is JSON, JSON Lines, one protobuf request, or records: requests that each follow
// a 4-byte big-endian length. The file may be compressed with gzip or zstd, and each record with zstd.
func ReadRequests(file io.Reader, handleRequest func(request []byte, location string) error) error {
	return readFile(file, true, handleRequest)
}

func readFile(file io.Reader, mayBeCompressed bool, handleRequest func([]byte, string) error) error {
	input := bufio.NewReaderSize(file, detectionSize)
	if nulCount, isAmbiguous := skipLeadingNULs(input); isAmbiguous {
		if err := readRecords(input, handleRequest); err != nil {
			return fmt.Errorf("the file starts with %d NUL bytes, which may hide where its first record starts: %w",
				nulCount, err)
		}
		return nil
	}
	magic, _ := input.Peek(len(zstdMagic)) // an error recurs on the next read
	switch {
	case !mayBeCompressed:
	case bytes.HasPrefix(magic, []byte(gzipMagic)):
		decoder, err := gzip.NewReader(input)
		if err != nil {
			return err
		}
		return readFile(decoder, false, handleRequest)
	case string(magic) == zstdMagic:
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return err
		}
		defer decoder.Close()
		return readFile(decoder, false, handleRequest)
	}
	return readUncompressed(input, handleRequest)
}

// skipLeadingNULs skips the hole that a writer leaves when its file is truncated for rotation. A record's length starts
// with NUL bytes too, so before records it skips whole empty records, and isAmbiguous is true.
func skipLeadingNULs(input *bufio.Reader) (nulCount int, isAmbiguous bool) {
	for skippedCount := 0; ; {
		prefix, _ := input.Peek(detectionSize) // an error recurs on the next read
		content := bytes.TrimLeft(prefix, "\x00")
		count := len(prefix) - len(content)
		switch nulCount = skippedCount + count; {
		case nulCount < lengthPrefixSize && !isJSONAfterNULs(content, nulCount):
			return nulCount, false
		case count > detectionSize/2:
			skipped, _ := input.Discard(detectionSize / 2) // The bytes are buffered.
			skippedCount += skipped
		case len(content) == 0, isJSONAfterNULs(content, nulCount), isCompressed(content):
			_, _ = input.Discard(count) // The bytes are buffered.
			return nulCount, false
		default:
			return nulCount, true
		}
	}
}

// isJSONAfterNULs excludes a JSON record whose length prefix ends with the bytes of whitespace or of a bracket.
func isJSONAfterNULs(content []byte, nulCount int) bool {
	offset := nulCount % lengthPrefixSize
	return jsonStart.Match(content) && (offset == 0 || !bytes.HasPrefix(content[lengthPrefixSize-offset:], []byte("{")))
}

func isCompressed(content []byte) bool {
	return bytes.HasPrefix(content, []byte(gzipMagic)) || bytes.HasPrefix(content, []byte(zstdMagic))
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
		if size == 0 {
			continue
		}
		record := make([]byte, size)
		if count, err := io.ReadFull(input, record); err != nil {
			return fmt.Errorf("%s: read %d of %d bytes: %w", location, count, size, err)
		}
		request, err := decodeRecord(record)
		if err != nil {
			return fmt.Errorf("%s: %w", location, err)
		}
		if err := handleRequest(request, location); err != nil {
			return err
		}
	}
}

// decodeRecord returns the request of a record, which is protobuf or JSON, as such or as one zstd frame.
func decodeRecord(record []byte) ([]byte, error) {
	if bytes.HasPrefix(record, []byte(zstdMagic)) {
		decompressed, release, err := otlp.Decompress(otlp.Zstd, record)
		if err != nil {
			return nil, err
		}
		record = bytes.Clone(decompressed)
		release()
	}
	if bytes.HasPrefix(record, []byte("{")) {
		return transcodeDocument(record)
	}
	return record, nil
}

func transcodeDocument(document []byte) ([]byte, error) {
	document, err := convertDownload(document)
	if err != nil {
		return nil, err
	}
	return otlpjson.TranscodeJSON(nil, document)
}

// lineCounter is an io.Writer that counts line feeds.
type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(countLineFeeds(text))
	return len(text), nil
}

func countLineFeeds(text []byte) int { return bytes.Count(text, []byte{'\n'}) }

// readDocument returns the next value at the top level, or in an array at the top level.
func readDocument(decoder *jsontext.Decoder) (jsontext.Value, error) {
	for {
		if kind := decoder.PeekKind(); kind != ']' && (kind != '[' || decoder.StackDepth() > 0) {
			return decoder.ReadValue()
		}
		if _, err := decoder.ReadToken(); err != nil {
			return nil, err
		}
	}
}

func readJSON(input io.Reader, handleRequest func([]byte, string) error) error {
	var linesRead lineCounter
	limited := &io.LimitedReader{R: io.TeeReader(input, &linesRead)}
	decoder := jsontext.NewDecoder(limited, jsonOptions)
	for {
		limited.N = otlp.MaxRequestSize + 1
		document, err := readDocument(decoder)
		unread := decoder.UnreadBuffer()
		if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			unread = unread[min(max(syntaxError.ByteOffset-decoder.InputOffset(), 0), int64(len(unread))):]
			err = fmt.Errorf("invalid OTLP/JSON: %w", syntaxError.Err)
		}
		location := fmt.Sprintf("line %d", 1+int(linesRead)-countLineFeeds(unread)-countLineFeeds(document))
		var request []byte
		switch {
		case err == nil:
			request, err = transcodeDocument(document)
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
