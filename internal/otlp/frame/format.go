// Package frame encodes a request where it originates, so that a node can log it without scanning it.
//
// A frame is a record of package columns, and the definitions of some of its templates, resources and scopes. Each
// other one has the ID that the node has returned for its definition in an earlier receipt. So a node keeps nothing for
// a connection, and frames can be reordered, repeated and lost.
// docs/formats/frames.md has the format.
//
// Invariants:
//   - A frame means the request that Decoder.RebuildRequest returns. Decoder.Summarize either has the result of that
//     request's scan, or declines. So a node trusts no byte of a frame, and only the scan rejects content.
//   - A dictionary has only validated entries, and an ID in it never changes its meaning.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"

	"flowdedup/internal/otlp/columns"
)

// Version is that of the format. It must rise if the encoder builds templates that an earlier one does not.
const Version = 1

const (
	// MaxRequestSize is the limit on the request that a frame stands for, and on the frame's definitions.
	MaxRequestSize = 4 << 20
	maxEntryCount  = 8192

	idSize           = 2
	dictionaryIDSize = 12
	// The header has the version, the ID of the node's process, the request's size and the definitions' size.
	processOffset         = 1
	requestSizeOffset     = processOffset + 8
	definitionsSizeOffset = requestSizeOffset + 4
	headerSize            = definitionsSizeOffset + 4
)

// ErrUnknownDictionary means that the sender must discard its IDs, and send the frame with all definitions.
var ErrUnknownDictionary = errors.New("the frame refers to a dictionary that this node does not use")

func newFormatError(format string, arguments ...any) error {
	return fmt.Errorf("malformed frame: "+format, arguments...)
}

// role is the use of an entry.
type role uint8

const (
	templateRole role = 1 + iota
	resourceRole
	scopeRole
)

// dictionaryID names a node's dictionary. The zero value names none.
type dictionaryID struct {
	// process is random, and not zero.
	process    uint64
	generation uint32
}

func (d dictionaryID) appendTo(output []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(output, d.process), d.generation)
}

func decodeDictionaryID(data []byte) dictionaryID {
	return dictionaryID{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint32(data[8:])}
}

func decodeEntryID(ids []byte, index int) columns.EntryID {
	return columns.EntryID(binary.LittleEndian.Uint16(ids[index*idSize:]))
}
