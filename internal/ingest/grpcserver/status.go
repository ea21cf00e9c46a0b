package grpcserver

import (
	"encoding/base64"
	"errors"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// maxStatusMessageSize keeps a status within one frame and within the header limits of clients.
const maxStatusMessageSize = 1024

var errNotGRPC = status.Error(codes.InvalidArgument, "this port serves gRPC: expected a POST of "+grpcContentType)

// statusEncoder encodes the errors of all connections. It caches the last one, which an overloaded server repeats.
type statusEncoder struct {
	acceptEncoding string
	last           atomic.Pointer[encodedStatus]
}

type encodedStatus struct {
	text   string
	fields []hpack.HeaderField
}

// encodeError returns the header fields for err, which the caller must not modify.
func (e *statusEncoder) encodeError(err error) []hpack.HeaderField {
	text := err.Error()
	if last := e.last.Load(); last != nil && last.text == text {
		return last.fields
	}
	fields := e.buildErrorFields(err)
	e.last.Store(&encodedStatus{text: text, fields: fields})
	return fields
}

func (e *statusEncoder) buildErrorFields(err error) []hpack.HeaderField {
	result := status.Convert(err).Proto()
	result.Message = strings.ToValidUTF8(result.Message[:min(len(result.Message), maxStatusMessageSize)], "?")
	fields := []hpack.HeaderField{
		{Name: ":status", Value: "200"},
		{Name: "content-type", Value: grpcContentType},
		{Name: "grpc-accept-encoding", Value: e.acceptEncoding},
		{Name: "grpc-status", Value: strconv.Itoa(int(result.Code))},
		{Name: "grpc-message", Value: strings.ReplaceAll(url.PathEscape(result.Message), "%20", " ")},
	}
	if errors.Is(err, errNotGRPC) {
		// A client that is not a gRPC client would take 200 for an acknowledgement.
		fields[0].Value = "415"
	}
	if len(result.Details) > 0 {
		details, _ := proto.Marshal(result) // fails only for invalid UTF-8
		encoded := base64.RawStdEncoding.EncodeToString(details)
		fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: encoded})
	}
	return fields
}
