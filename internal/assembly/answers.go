package assembly

import (
	"encoding/binary"
	"errors"
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

const (
	idSize           = len(model.TraceID{})
	timeSize         = 8
	lengthSize       = 4
	incomingLinkSize = idSize + timeSize
)

var errMalformedAnswer = errors.New("lookup answer is truncated or malformed")

// lookupResponse answers a prefix of the queries. It ends at the first query whose partition the node has not
// assembled far enough, or at the size limit of a response. The attachment has each answer after its length.
type lookupResponse struct {
	transport.Attachment
	// Next holds, by index, the continuation of each answer that is not the last page.
	Next       map[int]*Continuation `cbor:",omitempty"`
	IsReleased bool
}

// splitAnswers returns the answers in the attachment.
func (r *lookupResponse) splitAnswers(maxCount int) ([][]byte, error) {
	answers := make([][]byte, 0, maxCount)
	for data := r.Data; len(data) > 0; {
		answer, isValid := consumeSizedBytes(&data)
		if !isValid || len(answers) == maxCount {
			return nil, errMalformedAnswer
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// consumeSizedBytes removes a length and that many bytes from the start of data.
func consumeSizedBytes(data *[]byte) (field []byte, isValid bool) {
	if len(*data) < lengthSize || int(binary.LittleEndian.Uint32(*data)) > len(*data)-lengthSize {
		return nil, false
	}
	end := lengthSize + int(binary.LittleEndian.Uint32(*data))
	field, *data = (*data)[lengthSize:end], (*data)[end:]
	return field, true
}

// answerWriter appends the answers to one request to a pooled buffer. The frequent answers are copies of checkpoint
// records, so the owner neither decodes nor allocates.
type answerWriter struct {
	timeRange model.TimeRange
	pageSize  int
	blocks    *checkpoint.BlockCache
	data      []byte
	// next is the continuation of the current answer, or nil.
	next *Continuation
	// answerStart is the offset of the current answer in data.
	answerStart int
	// isInterrupted is true if the current page has room, and its query can continue from next.
	isInterrupted bool
}

func (w *answerWriter) writeBytes(data []byte) { w.data = bufferpool.Append(w.data, data) }

func (w *answerWriter) writeTime(time model.Time) {
	w.writeBytes(binary.LittleEndian.AppendUint64(make([]byte, 0, timeSize), uint64(time)))
}

func (w *answerWriter) writeLength(length int) {
	w.writeBytes(binary.LittleEndian.AppendUint32(make([]byte, 0, lengthSize), uint32(length)))
}

// writeWindow writes the start of a window and a result of appendWindow.
func (w *answerWriter) writeWindow(start model.Time, payload []byte) {
	w.writeTime(start)
	w.writeLength(len(payload))
	w.writeBytes(payload)
}

func (w *answerWriter) writeValue(value any) { w.writeBytes(codec.Encode(value)) }

// decodeValue is the inverse of writeValue.
func decodeValue[Answer any](data []byte, _ *Continuation) (answer Answer, err error) {
	err = codec.Decode(data, &answer)
	return answer, err
}

func decodeTime(data []byte) model.Time { return model.Time(binary.LittleEndian.Uint64(data)) }

// These fields of a window's countAndFlags are above every span count, and are zero in format version 3.
const (
	externalParentFlag = 1 << 34
	durationBandShift  = 35
)

// appendWindow appends the description of a closed window. The epochs of positions are
// relative to the epoch in which the window opened.
func appendWindow(
	payload []byte, shape *fingerprint.Shape, positions []model.Position, linkTargets []model.TraceID,
) []byte {
	payload = append(payload, shape.Fingerprint[:]...)
	countAndFlags := shape.SpanCount<<1 | convertToInt(shape.IsComplete)
	countAndFlags |= externalParentFlag*convertToInt(shape.HasExternalParent) | shape.DurationBand<<durationBandShift
	payload = binary.AppendUvarint(payload, uint64(countAndFlags))
	payload = binary.AppendUvarint(payload, uint64(len(positions)))
	for _, position := range positions {
		payload = binary.AppendUvarint(payload, uint64(position.Epoch))
		payload = binary.AppendUvarint(payload, uint64(position.Stream))
		payload = binary.AppendUvarint(payload, uint64(position.Ordinal))
	}
	return appendIDBytes(payload, linkTargets)
}

// decodeWindow is the inverse of appendWindow. payload must be longer than a fingerprint.
func decodeWindow(settings *model.Settings, start model.Time, payload []byte) Window {
	window, firstEpoch := Window{Start: start, Fingerprint: model.Fingerprint(payload)}, settings.GetEpoch(start)
	payload = payload[len(window.Fingerprint):]
	countAndFlags := checkpoint.ConsumeUvarint(&payload)
	window.SpanCount, window.IsComplete = int(countAndFlags%externalParentFlag>>1), countAndFlags&1 != 0
	window.HasExternalParent = countAndFlags&externalParentFlag != 0
	window.DurationBand = int(countAndFlags >> durationBandShift)
	window.Positions = make([]model.Position, min(checkpoint.ConsumeUvarint(&payload), uint64(len(payload))))
	for index := range window.Positions {
		window.Positions[index] = consumePosition(&payload, firstEpoch)
	}
	window.LinkTargets, _ = decodeTraceIDs(payload, nil)
	return window
}

// consumePosition removes a position, whose epoch is relative to firstEpoch, from the start of data.
func consumePosition(data *[]byte, firstEpoch model.Epoch) model.Position {
	return model.Position{
		Epoch:   firstEpoch + model.Epoch(checkpoint.ConsumeUvarint(data)),
		Stream:  model.StreamID(checkpoint.ConsumeUvarint(data)),
		Ordinal: uint32(checkpoint.ConsumeUvarint(data)),
	}
}

// decodeWindows is the inverse of writeWindows.
func decodeWindows(settings *model.Settings, data []byte) (windows []Window, err error) {
	for len(data) > timeSize {
		start := decodeTime(data)
		data = data[timeSize:]
		payload, _ := consumeSizedBytes(&data)
		if len(payload) <= len(model.Fingerprint{}) {
			return nil, errMalformedAnswer
		}
		windows = append(windows, decodeWindow(settings, start, payload))
	}
	return windows, nil
}

// decodeLinkPage is the inverse of writeIncomingLinks.
func decodeLinkPage(data []byte, next *Continuation) (LinkPage, error) {
	page := LinkPage{Links: slices.Grow([]IncomingLink(nil), len(data)/incomingLinkSize), Next: next}
	for ; len(data) >= incomingLinkSize; data = data[incomingLinkSize:] {
		page.Links = append(page.Links, IncomingLink{Source: model.TraceID(data), Arrival: decodeTime(data[idSize:])})
	}
	return page, nil
}

func appendIDBytes(data []byte, ids []model.TraceID) []byte {
	for index := range ids {
		data = append(data, ids[index][:]...)
	}
	return data
}

// decodeTraceIDs is the inverse of appendIDBytes.
func decodeTraceIDs(data []byte, _ *Continuation) ([]model.TraceID, error) {
	return appendTraceIDs(slices.Grow([]model.TraceID(nil), len(data)/idSize), data, nil), nil
}

// appendTraceIDs appends the IDs in data that satisfy isSelected, or all of them if that is nil.
func appendTraceIDs(ids []model.TraceID, data []byte, isSelected func(model.TraceID) bool) []model.TraceID {
	for ; len(data) >= idSize; data = data[idSize:] {
		if id := model.TraceID(data); isSelected == nil || isSelected(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
