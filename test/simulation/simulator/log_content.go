//go:build simulation

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
	"flowdedup/internal/testkit/loadgen"
)

// The sizes in docs/formats/streams.md.
const (
	blockAlignment   = 4096
	blockHeaderSize  = 17
	recordHeaderSize = 11
)

// requestContent is the spans of a request, by trace.
type requestContent struct {
	ids       []model.TraceID
	fragments [][]byte
	// spanTraceIDs has the trace ID of each span, in order.
	spanTraceIDs []model.TraceID
}

func decompressBody(body []byte) []byte {
	for _, compression := range []otlp.Compression{otlp.Gzip, otlp.Snappy} {
		if request, _, err := otlp.Decompress(compression, body); err == nil {
			return request
		}
	}
	return body
}

// removeFlood returns what a node saves of body while it limits the flooding service.
func removeFlood(body []byte) (request []byte) {
	otlp.VisitResources(decompressBody(body), func(serviceName, field []byte) {
		if string(serviceName) != loadgen.FloodService {
			request = append(request, field...)
		}
	})
	return request
}

func newRequestContent(body []byte) (content requestContent) {
	request := decompressBody(body)
	var batch summary.Batch
	_, err := new(otlp.Scanner).Scan(request, model.EpochRules{Current: new(model.IdentityRules)}, &batch)
	for _, run := range batch.IterateRuns() {
		content.ids = append(content.ids, *run.GetTraceID())
		for range run.GetSpanCount() {
			content.spanTraceIDs = append(content.spanTraceIDs, *run.GetTraceID())
		}
	}
	if err == nil {
		content.fragments, err = new(otlp.Extractor).ExtractTraces(request, content.ids)
	}
	if err != nil {
		failRun("the generator sent an invalid request: %v", err)
	}
	return content
}

// cutLog returns the blocks that a node would read from the file at filePath, which is nothing unless that is a log.
// The earlier content of a reused file follows them. If isDamaged, any block may be invalid, so it returns all content.
func cutLog(filePath string, content []byte, isDamaged bool) []byte {
	var key epochlog.Key
	if _, err := fmt.Sscanf(path.Base(filePath), "%d-%d.log", &key.Stream, &key.Epoch); err != nil {
		return nil
	}
	if isDamaged {
		return content
	}
	var size int64
	for size+blockAlignment <= int64(len(content)) {
		block := cutBlock(content[size:])
		if block.Verify(key, size) != nil {
			break
		}
		size += block.GetPaddedSize()
	}
	return content[:min(size, int64(len(content)))]
}

func cutBlock(log []byte) epochlog.Block {
	return log[:min(int(binary.LittleEndian.Uint32(log[4:])), len(log))]
}

// isInColumns reports whether one record of log, with the definitions in that log, has every span unchanged. If the
// log is damaged, an earlier block may have lost a definition, so a record with the spans' trace IDs counts too.
func (c requestContent) isInColumns(log []byte, isDamaged bool) bool {
	type entryKey struct {
		generation uint32
		id         columns.EntryID
	}
	entries := map[entryKey][]byte{}
	// The log's own definitions precede, and so replace, a reused file's earlier ones, which a damaged log includes.
	for _, payload := range slices.Backward(listPayloads(log, otlp.Definitions)) {
		listing, _, _ := columns.CutListing(payload)
		decoded, _ := columns.DecodeDefinitions(new([]byte), payload) // A damaged record defines nothing.
		for index, entry := range decoded {
			entries[entryKey{listing.GetGeneration(), listing.GetID(index)}] = entry
		}
	}
	readDefinition := func(generation uint32, id columns.EntryID) ([]byte, error) {
		if entry, isDefined := entries[entryKey{generation, id}]; isDefined {
			return entry, nil
		}
		return nil, fmt.Errorf("entry %d is not defined", id)
	}
	return slices.ContainsFunc(listPayloads(log, otlp.Columns), func(record []byte) bool {
		fragments, err := new(otlp.Extractor).ExtractFromColumns(record, readDefinition, c.ids)
		return err == nil && slices.EqualFunc(fragments, c.fragments, bytes.Equal) ||
			isDamaged && slices.Equal(listTraceIDs(record), c.spanTraceIDs)
	})
}

// isCompressedByAgent reports whether log has request as an agent sends it before it can send frames.
func isCompressedByAgent(log, request []byte) bool {
	return slices.ContainsFunc(listPayloads(log, otlp.Snappy), func(payload []byte) bool {
		return bytes.Equal(decompressBody(payload), request)
	})
}

func listTraceIDs(record []byte) (ids []model.TraceID) {
	var reader columns.Reader
	if reader.DecodeRecord(record) != nil {
		return nil
	}
	for _, span := range reader.Spans {
		ids = append(ids, reader.TraceIDs[span.TraceIndex])
	}
	return ids
}

// listPayloads tries a block at every aligned offset, so that a damaged size hides no later block.
func listPayloads(log []byte, compression otlp.Compression) (payloads [][]byte) {
	for ; len(log) >= blockAlignment; log = log[blockAlignment:] {
		block := cutBlock(log)
		for start := blockHeaderSize; start+recordHeaderSize <= len(block); {
			end := start + recordHeaderSize + int(binary.LittleEndian.Uint32(block[start+4:]))
			if end <= len(block) && otlp.Compression(block[start+recordHeaderSize-1]) == compression {
				payloads = append(payloads, block[start+recordHeaderSize:end])
			}
			start = end
		}
	}
	return payloads
}
