package state

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// A file holds a versioned CBOR map whose last entry is a checksum of all preceding bytes. A build of format version 3
// ignores that entry, and writes none.
const (
	// checksumPrefix is the text string "Checksum", and the header of a byte string of checksumSize.
	checksumPrefix = "\x68Checksum\x48"
	checksumSize   = 8
)

// EncodeFile encodes value, a struct with fewer than 23 fields, whose number is then part of the map's first byte.
func EncodeFile(version model.FormatVersion, value any) []byte {
	encoded := append(codec.Encode(value), checksumPrefix...)
	encoded[0]++
	return compressVersioned(version, binary.BigEndian.AppendUint64(encoded, xxh3.Hash(encoded)))
}

// DecodeFile reverses EncodeFile, and verifies the checksum, which only a file of format version 3 may lack.
func DecodeFile(data []byte, destination any) error {
	encoded, err := decompressVersioned(data)
	if err != nil {
		return err
	}
	content := encoded[:max(len(encoded)-checksumSize, 0)]
	hasChecksum := bytes.HasSuffix(content, []byte(checksumPrefix))
	if !hasChecksum && decodeVersionByte(data[0]) > model.FormatVersion3 {
		return errors.New("the checksum is missing")
	}
	if hasChecksum && binary.BigEndian.Uint64(encoded[len(content):]) != xxh3.Hash(content) {
		return errors.New("the checksum does not match the content")
	}
	return codec.Decode(encoded, destination)
}
