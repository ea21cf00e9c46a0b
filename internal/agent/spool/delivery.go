package spool

import (
	"slices"
	"time"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/wire"
)

// maxPieceSize bounds the spans of one replayed request, unless that has only one. It fits nginx's default limit, and
// the arrival deadline at 2 Mbit/s.
const maxPieceSize = 512 << 10

// delivery sends the spans of one file in pieces. A piece is a list of ascending indexes of spans.
type delivery struct {
	request []byte
	// isDelivered has an element for each span once listPieces has returned.
	isDelivered []bool
	// failureDuration and lastError describe the attempts with the outcome Failed.
	failureDuration time.Duration
	lastError       error
}

// listPieces divides the undelivered spans of the passes up to lastPass.
func (d *delivery) listPieces(lastPass int) (pieces [][]int, err error) {
	spans, pieceSize := wire.NewSpanIterator(d.request), 0
	for index := 0; spans.ReadSpan(); index++ {
		if index == len(d.isDelivered) {
			d.isDelivered = append(d.isDelivered, false)
		}
		span := spans.GetSpan()
		if d.isDelivered[index] || agentapi.GetReplayPass(wire.FindLastValue(span, wire.TagTraceID)) > lastPass {
			continue
		}
		if pieceSize += len(span); len(pieces) == 0 || pieceSize > maxPieceSize {
			pieces, pieceSize = append(pieces, nil), len(span)
		}
		pieces[len(pieces)-1] = append(pieces[len(pieces)-1], index)
	}
	return pieces, spans.GetError()
}

// deliverPieces stops at the first piece that is Deferred or Postponed. It halves one that has Failed, down to single
// spans.
func (d *delivery) deliverPieces(pieces [][]int, deliver func([]byte) (ReplayOutcome, error)) (total ReplayOutcome) {
	for len(pieces) > 0 {
		piece, start := pieces[0], time.Now()
		pieces = pieces[1:]
		outcome, err := deliver(d.buildRequest(piece))
		switch outcome {
		case Delivered:
			for _, index := range piece {
				d.isDelivered[index] = true
			}
		case Deferred, Postponed:
			return outcome
		case Failed:
			d.failureDuration, d.lastError = d.failureDuration+time.Since(start), err
			if half := len(piece) / 2; half > 0 {
				pieces = slices.Insert(pieces, 0, piece[:half], piece[half:])
			} else {
				total = Failed
			}
		}
	}
	return total
}

func (d *delivery) buildRequest(piece []int) []byte {
	if len(piece) == len(d.isDelivered) {
		return d.request
	}
	var builder wire.TraceBuilder
	spans := wire.NewSpanIterator(d.request)
	for index := 0; len(piece) > 0 && spans.ReadSpan(); index++ {
		if index == piece[0] {
			builder.AddSpan(spans.GetContext(), spans.GetSpan())
			piece = piece[1:]
		}
	}
	return builder.CloseContainers()
}

// buildRemainder returns the request of the undelivered spans.
func (d *delivery) buildRemainder() []byte {
	var piece []int
	for index, isDelivered := range d.isDelivered {
		if !isDelivered {
			piece = append(piece, index)
		}
	}
	return d.buildRequest(piece)
}
