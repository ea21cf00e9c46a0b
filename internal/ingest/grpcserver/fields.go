package grpcserver

import (
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/ingest/agentapi"
)

// requestFields has the last value of each field in a header block that the server needs.
type requestFields struct {
	method, path, contentType, encoding, deadline, replay, authorization string
	timeout                                                              time.Duration
	mask                                                                 string
	hasOnLimit                                                           bool
	// size is that of SETTINGS_MAX_HEADER_LIST_SIZE.
	size int
}

func (r *requestFields) addField(field hpack.HeaderField) {
	r.size += int(field.Size())
	switch field.Name {
	case ":method":
		r.method = field.Value
	case ":path":
		r.path = field.Value
	case "content-type":
		r.contentType = field.Value
	case "grpc-encoding":
		r.encoding = field.Value
	case "grpc-timeout":
		r.timeout = parseTimeout(field.Value)
	case "authorization":
		r.authorization = field.Value
	case agentapi.DeadlineHeader:
		r.deadline = field.Value
	case agentapi.ReplayHeader:
		r.replay = field.Value
	case "flowdedup-mask":
		r.mask = field.Value
	case "flowdedup-on-limit":
		r.hasOnLimit = true
	}
}

func (r *requestFields) isGRPC() bool {
	contentType, _, _ := strings.Cut(r.contentType, ";")
	return r.method == "POST" && (contentType == grpcContentType || contentType == grpcContentType+"+proto")
}

// fieldDecoder decodes the header blocks of one connection. The zero value is ready, and must not be copied.
type fieldDecoder struct {
	decoder *hpack.Decoder
	fields  requestFields
}

// decodeBlock takes a complete header block.
func (d *fieldDecoder) decodeBlock(block []byte) (fields requestFields, err error) {
	if d.decoder == nil {
		d.decoder = hpack.NewDecoder(headerTableSize, d.fields.addField)
	}
	_, err = d.decoder.Write(block)
	fields, d.fields = d.fields, requestFields{}
	if err != nil || d.decoder.Close() != nil {
		return fields, http2.ConnectionError(http2.ErrCodeCompression)
	}
	return fields, nil
}
