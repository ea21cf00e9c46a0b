package send

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/otlptest"
)

func encodeSample(t *testing.T) (request []byte, line, record string) {
	request = otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1), otlptest.EncodeSpan(1, 2))
	document, err := otlpjson.AppendJSON(nil, request)
	require.NoError(t, err)
	return request, string(document), encodeRecord(request)
}

func encodeRecord(content []byte) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(len(content)))) + string(content)
}

func readAllRequests(file []byte) (requests [][]byte, err error) {
	err = ReadRequests(bytes.NewReader(file), func(request []byte, _ string) error {
		requests = append(requests, request)
		return nil
	})
	return requests, err
}

func TestEveryFileFormatGivesTheSameRequests(t *testing.T) {
	request, line, record := encodeSample(t)
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, []byte(line), "", "\t"))
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(line + "\r\n" + line)
	require.NoError(t, err)
	for name, file := range map[string]string{
		"JSON Lines":           line + "\n" + line + "\n",
		"CRLF and blank lines": "\n\r\n" + line + "\r\n\r\n" + line,
		"byte order mark":      otlpjson.ByteOrderMark + line + "\n" + line,
		"indented":             indented.String() + indented.String(),
		"array":                "[\n" + line + ",\n" + line + "\n]\n",
		"UTF-16":               utf16,
		"records":              record + record,
		"JSON records":         strings.Repeat(encodeRecord([]byte(line)), 2),
		"zstd records":         strings.Repeat(encodeRecord(otlptest.Compress(t, "zstd", request)), 2),
		"zstd JSON records":    strings.Repeat(encodeRecord(otlptest.Compress(t, "zstd", []byte(line))), 2),
	} {
		for _, encoding := range []string{"identity", "gzip", "zstd"} {
			requests, err := readAllRequests(otlptest.Compress(t, encoding, []byte(file)))
			require.NoError(t, err, "%s, %s", name, encoding)
			require.Equal(t, [][]byte{request, request}, requests, "%s, %s", name, encoding)
		}
	}
}

func TestLeadingNULBytesAreSkipped(t *testing.T) {
	request, line, record := encodeSample(t)
	for _, count := range []int{4, 5, 4096, detectionSize - 1, detectionSize, 3*detectionSize + 2} {
		hole := strings.Repeat("\x00", count)
		for _, encoding := range []string{"identity", "gzip", "zstd"} {
			requests, err := readAllRequests(append([]byte(hole), otlptest.Compress(t, encoding, []byte(line))...))
			require.NoError(t, err, "%d, %s", count, encoding)
			require.Equal(t, [][]byte{request}, requests, "%d, %s", count, encoding)
		}
		if result, err := sendText(t, scriptedConnection{}, hole+record); count%lengthPrefixSize == 0 {
			require.NoError(t, err, count)
			require.Equal(t, Result{RequestCount: 1, AcceptedSpans: 2}, result)
		} else {
			require.ErrorContains(t, err, "NUL bytes", count)
		}
	}
}

func TestNULBytesBeforeJSONAreSkippedInsideCompression(t *testing.T) {
	request, line, _ := encodeSample(t)
	// The length prefix of this record is two NUL bytes and JSON whitespace.
	record := encodeRecord([]byte(line + strings.Repeat(" ", 0x0a20-len(line))))
	files := []string{record, "\x00\x00\x00\x00" + record, strings.Repeat("\x00", 8) + "[" + line + "]"}
	for _, count := range []int{1, 2, 3, 4096} {
		files = append(files, strings.Repeat("\x00", count)+line)
	}
	for index, file := range files {
		for _, encoding := range []string{"identity", "gzip", "zstd"} {
			requests, err := readAllRequests(otlptest.Compress(t, encoding, []byte(file)))
			require.NoError(t, err, "file %d, %s", index, encoding)
			require.Equal(t, [][]byte{request}, requests, "file %d, %s", index, encoding)
		}
	}
}

func TestTruncatedCompressionIsAnError(t *testing.T) {
	_, line, record := encodeSample(t)
	for _, file := range []string{line + "\n", record, "\x00\x00\x00\x00" + record} {
		for _, encoding := range []string{"gzip", "zstd"} {
			compressed := otlptest.Compress(t, encoding, []byte(file))
			_, err := readAllRequests(compressed[:len(compressed)-1])
			require.Error(t, err, encoding)
		}
	}
}

func TestProtobufThatStartsLikeJSONIsRecognized(t *testing.T) {
	request := otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, strings.Repeat("x", 63))))
	require.Equal(t, "\n{", string(request[:2]))
	requests, err := readAllRequests(request)
	require.NoError(t, err)
	require.Equal(t, [][]byte{request}, requests)
}

// scriptedConnection fails its first calls with failures, and then rejects rejectedSpans spans of each request.
type scriptedConnection struct {
	grpc.ClientConnInterface
	failures      []codes.Code
	rejectedSpans int64
}

func (c *scriptedConnection) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	if len(c.failures) > 0 {
		defer func() { c.failures = c.failures[1:] }()
		return status.Error(c.failures[0], "cause")
	}
	if c.rejectedSpans == 0 {
		return nil
	}
	response.(*collectorpb.ExportTraceServiceResponse).PartialSuccess = &collectorpb.ExportTracePartialSuccess{
		RejectedSpans: c.rejectedSpans, ErrorMessage: "reason",
	}
	return nil
}

func sendText(t *testing.T, connection scriptedConnection, file string) (Result, error) {
	sender := Sender{Connection: &connection, Timeout: 500 * time.Millisecond}
	return sender.SendFile(t.Context(), strings.NewReader(file))
}

func TestErrorsNameTheLocationAndTheCause(t *testing.T) {
	request, line, record := encodeSample(t)
	for file, expected := range map[string]string{
		line + "\n\n{\n\"a\":\n}\n" + line:            "line 5: invalid OTLP/JSON",
		line + "\n" + line[:50]:                       "line 2: invalid OTLP/JSON: unexpected EOF",
		line + "\n{\"resourceSpans\":\n1}\n\n" + line: `line 2: invalid OTLP/JSON: "/resourceSpans": expected an array`,
		"[\n" + line + ",\n" + line:                   "line 3: invalid OTLP/JSON: unexpected EOF",
		record + record[:10]:                          "record 2: read 6 of",
		string(request[:50]):                          "protobuf request: malformed protobuf",
		`{"data":[{"spans":[]}]}`:                     "no spans found",
		`{"data":[{"traceID":"1"}]}`:                  "line 1: this is Jaeger's JSON format",
		record + encodeRecord([]byte(zstdMagic)):      "record 2: ",
		"":                                            "no spans found",
	} {
		_, err := sendText(t, scriptedConnection{}, file)
		require.ErrorContains(t, err, expected)
	}
}

func TestOnlyRetryableFailuresAreRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, line, _ := encodeSample(t)
		retryable := []codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Unavailable}
		result, err := sendText(t, scriptedConnection{failures: retryable[:2], rejectedSpans: 1}, line)
		require.NoError(t, err)
		require.Equal(t,
			Result{RequestCount: 1, AcceptedSpans: 1, RejectedSpans: 1, RejectionReason: `line 1: "reason"`}, result)
		_, err = sendText(t, scriptedConnection{failures: retryable}, line)
		require.EqualError(t, err, `line 1: not acknowledged within the timeout of 500ms: Unavailable: "cause"`)
		_, err = sendText(t, scriptedConnection{failures: []codes.Code{codes.ResourceExhausted}}, line)
		require.EqualError(t, err, `line 1: ResourceExhausted: "cause"`)
	})
}
