package pebblefs

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"flowdedup/internal/platform/host"
)

// A record of Pebble's MANIFEST starts with these optional fields, in this order: a string and a varint.
const (
	manifestComparerTag  = 1
	manifestLogNumberTag = 2
)

// readMinUnflushedLogNumber returns a file number below which Pebble replays no write-ahead log. After a read error,
// the result is a lower bound.
func (d *Disk) readMinUnflushedLogNumber() (logNumber uint64) {
	description, err := pebble.Peek(d.directory, d.FS)
	if err != nil || !description.Exists {
		return 0
	}
	content, err := host.ReadFile(d.FS, description.ManifestFilename)
	if err != nil {
		return 0
	}
	for records := record.NewReader(bytes.NewReader(content), 0); ; {
		next, err := records.Next()
		if err != nil {
			return logNumber
		}
		edit, err := io.ReadAll(next)
		if err != nil {
			return logNumber
		}
		logNumber = max(logNumber, decodeLogNumber(edit))
	}
}

// decodeLogNumber returns the minimum unflushed log number that the MANIFEST record edit sets, or 0.
func decodeLogNumber(edit []byte) (logNumber uint64) {
	if field, hasComparer := bytes.CutPrefix(edit, []byte{manifestComparerTag}); hasComparer {
		nameSize, prefixSize := binary.Uvarint(field)
		if prefixSize <= 0 || nameSize > uint64(len(field)-prefixSize) {
			return 0
		}
		edit = field[prefixSize+int(nameSize):]
	}
	if field, hasLogNumber := bytes.CutPrefix(edit, []byte{manifestLogNumberTag}); hasLogNumber {
		logNumber, _ = binary.Uvarint(field)
	}
	return logNumber
}
