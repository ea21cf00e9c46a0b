package loadgen

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// readCapture returns the resources of all requests in a file of the Collector's file exporter: OTLP/JSON with one
// request a line, or protobuf requests that each follow a 4-byte big-endian length. A .zst file is decompressed first.
func readCapture(path string) ([]*tracepb.ResourceSpans, error) {
	content, err := os.ReadFile(path)
	if err == nil && filepath.Ext(path) == ".zst" {
		content, err = zstd.DecodeTo(nil, content)
	}
	var resources []*tracepb.ResourceSpans
	for content = bytes.TrimPrefix(content, []byte("\ufeff")); err == nil && len(bytes.TrimSpace(content)) > 0; {
		var request []byte
		if request, content, err = cutRequest(content); err == nil {
			var traces tracepb.TracesData
			err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(request, &traces)
			resources = append(resources, traces.ResourceSpans...)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read capture %s: %w", path, err)
	}
	return resources, nil
}

// cutRequest returns the first request of content as protobuf, and the content after it.
func cutRequest(content []byte) (request, rest []byte, err error) {
	const lengthSize = 4
	// The first byte of a length below 128 MiB is less than any character of JSON.
	if content[0] < '\b' {
		if len(content) < lengthSize || int(binary.BigEndian.Uint32(content)) > len(content)-lengthSize {
			return nil, nil, errors.New("the last request is truncated")
		}
		end := lengthSize + int(binary.BigEndian.Uint32(content))
		return content[lengthSize:end], content[end:], nil
	}
	line, rest, _ := bytes.Cut(bytes.TrimSpace(content), []byte("\n"))
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
	if err != nil {
		return nil, nil, err
	}
	request, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	return request, rest, err
}
