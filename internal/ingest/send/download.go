package send

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// idSizes has the size in bytes of each ID field, by key.
var idSizes = map[string]int{
	"traceId": 16, "spanId": 8, "parentSpanId": 8, "trace_id": 16, "span_id": 8, "parent_span_id": 8,
}

var errJaegerFormat = errors.New("this is Jaeger's JSON format, not OTLP; " +
	"download the trace from Jaeger's /api/v3/traces or from a Tempo data source")

// jsonOptions accepts what the transcoder does.
var jsonOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// convertDownload returns a JSON document that Tempo or Grafana has written as OTLP/JSON. OTLP/JSON is returned
// unchanged. The differences are these:
//   - Tempo's /api/traces and Grafana have the key "batches" for "resourceSpans".
//   - Tempo's /api/v2/traces has the request under "trace", and Jaeger's /api/v3/traces under "result".
//   - Tempo writes IDs in base64. Grafana omits the leading zeros of some.
func convertDownload(document []byte) ([]byte, error) {
	document, err := unwrapRequest(document)
	if err != nil {
		return nil, err
	}
	c := converter{document: document, decoder: jsontext.NewDecoder(bytes.NewBuffer(document), jsonOptions)}
	for {
		if err := c.convertNext(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("invalid OTLP/JSON: %w", err)
		}
	}
	if c.output == nil {
		return document, nil
	}
	return append(c.output, document[c.copiedSize:]...), nil
}

// converter replaces some tokens of document. output has the converted form of its first copiedSize bytes.
type converter struct {
	document, output []byte
	copiedSize       int
	decoder          *jsontext.Decoder
	hasBatches       bool
}

// convertNext reads one token, and the value too if the token is the key of an ID.
func (c *converter) convertNext() error {
	depth := c.decoder.StackDepth()
	if parent, index := c.decoder.StackIndex(depth); parent != '{' || index%2 != 0 || c.decoder.PeekKind() != '"' {
		_, err := c.decoder.ReadToken()
		return err
	}
	value, err := c.decoder.ReadValue()
	if err != nil {
		return err
	}
	key := string(value[1 : len(value)-1])
	switch size := idSizes[key]; {
	case key == "batches" && depth == 1:
		c.replaceLast(value, "resourceSpans")
		c.hasBatches = true
	case size > 0 && c.decoder.PeekKind() == '"':
		if value, err = c.decoder.ReadValue(); err != nil {
			return err
		}
		if id, isChanged := convertID(value, size, c.hasBatches); isChanged {
			c.replaceLast(value, id)
		}
	}
	return nil
}

// replaceLast replaces value, which the decoder has just read, with a string of plain ASCII.
func (c *converter) replaceLast(value jsontext.Value, text string) {
	end := int(c.decoder.InputOffset())
	c.output = fmt.Appendf(c.output, "%s%q", c.document[c.copiedSize:end-len(value)], text)
	c.copiedSize = end
}

// unwrapRequest returns the request that document has under the key "trace" or "result", or else document.
func unwrapRequest(document []byte) ([]byte, error) {
	var members map[string]jsontext.Value
	if json.Unmarshal(document, &members, jsonOptions) != nil {
		return document, nil // The transcoder locates the error.
	}
	switch {
	case members["resourceSpans"] != nil || members["resource_spans"] != nil || members["batches"] != nil:
	case members["trace"].Kind() == '{':
		return members["trace"], nil
	case members["result"].Kind() == '{':
		return members["result"], nil
	case bytes.Contains(members["data"], []byte(`"traceID"`)):
		return nil, errJaegerFormat
	}
	return document, nil
}

// convertID returns the hex digits of an ID of size bytes, if value has it in base64 or, with mayLackZeros, as
// fewer hex digits. Base64 of these sizes ends with "=", so it is never valid hex.
func convertID(value jsontext.Value, size int, mayLackZeros bool) (id string, isChanged bool) {
	text, _ := jsontext.AppendUnquote(nil, value) // Invalid UTF-8 makes an invalid ID, which the node rejects.
	if decoded, err := base64.StdEncoding.AppendDecode(nil, text); err == nil && len(decoded) == size {
		return fmt.Sprintf("%x", decoded), true
	}
	isShortHex := len(text) > 0 && len(text) < 2*size && len(bytes.Trim(text, "0123456789abcdefABCDEF")) == 0
	if !mayLackZeros || !isShortHex {
		return "", false
	}
	return strings.Repeat("0", 2*size-len(text)) + string(text), true
}
