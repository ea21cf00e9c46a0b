package grpcserver

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const grpcContentType = "application/grpc"

// responseStream is a stream whose response is not completely queued.
type responseStream struct {
	// windowDelta is the stream's send window minus initialStreamWindow.
	windowDelta int64
	// blockedData is the part of the response message that waits for a window.
	blockedData []byte
}

// openStream reports whether the server accepts a new stream. Otherwise the client may safely repeat the request.
func (w *responseWriter) openStream(streamID uint32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDraining || len(w.streams) >= maxConcurrentStreams {
		_ = w.framer.WriteRSTStream(streamID, http2.ErrCodeRefusedStream)
		return false
	}
	w.streams[streamID], w.lastStreamID = responseStream{}, streamID
	return true
}

func (w *responseWriter) isStreamOpen(streamID uint32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, isOpen := w.streams[streamID]
	return isOpen && !w.isClosed
}

func (w *responseWriter) cancelStream(streamID uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closeStreamLocked(streamID)
}

func (w *responseWriter) closeStreamLocked(streamID uint32) {
	delete(w.streams, streamID)
	if w.isDraining && len(w.streams) == 0 {
		w.scheduleCloseLocked(lingerTimeout)
	}
}

func (w *responseWriter) queueResponse(streamID uint32, response Response) {
	data := append(make([]byte, prefixSize), response.Message...)
	binary.BigEndian.PutUint32(data[1:], uint32(len(response.Message)))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stream, isOpen := w.streams[streamID]
	if !isOpen {
		return
	}
	fields := append(make([]hpack.HeaderField, 0, 4),
		hpack.HeaderField{Name: ":status", Value: "200"},
		hpack.HeaderField{Name: "content-type", Value: grpcContentType})
	w.queueHeadersLocked(streamID, false, append(fields, response.Metadata...)...)
	stream.blockedData = data
	w.queueDataLocked(streamID, stream)
}

// queueDataLocked queues as much of the stream's blockedData as the windows allow, and the trailers after its end.
func (w *responseWriter) queueDataLocked(streamID uint32, stream responseStream) {
	for len(stream.blockedData) > 0 {
		window := min(w.connectionWindow, w.initialStreamWindow+stream.windowDelta)
		if window <= 0 {
			w.streams[streamID], w.hasBlockedStreams = stream, true
			return
		}
		size := min(int64(len(stream.blockedData)), window, maxFrameSize)
		_ = w.framer.WriteData(streamID, false, stream.blockedData[:size])
		stream.blockedData = stream.blockedData[size:]
		stream.windowDelta -= size
		w.connectionWindow -= size
	}
	w.queueHeadersLocked(streamID, true, hpack.HeaderField{Name: "grpc-status", Value: "0"})
	w.closeStreamLocked(streamID)
}

// queueError queues a trailers-only response. If the client is still sending, it also asks the client to stop.
func (w *responseWriter) queueError(streamID uint32, fields []hpack.HeaderField, hasRequestEnded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isOpen := w.streams[streamID]; !isOpen {
		return
	}
	w.queueHeadersLocked(streamID, true, fields...)
	if !hasRequestEnded {
		_ = w.framer.WriteRSTStream(streamID, http2.ErrCodeNo)
	}
	w.closeStreamLocked(streamID)
}

func (w *responseWriter) queueHeadersLocked(streamID uint32, endsStream bool, fields ...hpack.HeaderField) {
	// Literals without indexing (RFC 7541, section 6.2.2) need no table lookups and no Huffman coding.
	const literalField, zeroTableSize = 0x00, 0x20
	block := make([]byte, 0, 1024)
	if !w.hasSentHeaders {
		block, w.hasSentHeaders = append(block, zeroTableSize), true
	}
	for _, field := range fields {
		block = appendHeaderString(appendHeaderString(append(block, literalField), field.Name), field.Value)
	}
	_ = w.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block, EndHeaders: true, EndStream: endsStream,
	})
}

// appendHeaderString appends a string literal of RFC 7541, section 5.2.
func appendHeaderString(block []byte, text string) []byte {
	const maxPrefix = 1<<7 - 1
	if block = append(block, byte(min(len(text), maxPrefix))); len(text) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefix))
	}
	return append(block, text...)
}

// growWindow applies a WINDOW_UPDATE frame.
func (w *responseWriter) growWindow(streamID, increment uint32) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stream, isOpen := w.streams[streamID]
	if streamID == 0 {
		w.connectionWindow += int64(increment)
	} else if isOpen {
		stream.windowDelta += int64(increment)
		w.streams[streamID] = stream
	}
	if max(w.connectionWindow, w.initialStreamWindow+stream.windowDelta) > math.MaxInt32 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	w.resumeStreamsLocked()
	return nil
}

// acknowledgeSettings applies a SETTINGS frame. initialStreamWindow is negative if the frame does not change it.
func (w *responseWriter) acknowledgeSettings(initialStreamWindow int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.framer.WriteSettingsAck()
	if initialStreamWindow >= 0 {
		w.initialStreamWindow = initialStreamWindow
		w.resumeStreamsLocked()
	}
}

func (w *responseWriter) resumeStreamsLocked() {
	if !w.hasBlockedStreams {
		return
	}
	w.hasBlockedStreams = false
	for _, streamID := range slices.Sorted(maps.Keys(w.streams)) {
		if stream := w.streams[streamID]; len(stream.blockedData) > 0 {
			w.queueDataLocked(streamID, stream)
		}
	}
}
