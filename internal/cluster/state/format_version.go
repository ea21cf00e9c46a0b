package state

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// A process announces the latest format version that it reads in each heartbeat. Every metadata value starts with the
// cluster's format version, so a build that does not read that version can neither join nor lead.

// AllowsFormat reports whether every member reads version, now and from now on.
func (s *State) AllowsFormat(version model.FormatVersion) bool { return s.FormatVersion >= version }

// RequireFormat returns an error that names feature unless the cluster allows version.
func (s *State) RequireFormat(version model.FormatVersion, feature string) error {
	if s.AllowsFormat(version) {
		return nil
	}
	return fmt.Errorf("%s requires format version %d, but the cluster has version %d: upgrade every node first",
		feature, version, s.FormatVersion)
}

// EncodeVersioned returns the byte of version followed by the compressed CBOR encoding of value.
func EncodeVersioned(version model.FormatVersion, value any) []byte {
	return compressVersioned(version, codec.Encode(value))
}

func compressVersioned(version model.FormatVersion, encoded []byte) []byte {
	return append([]byte{encodeVersionByte(version)}, s2.Encode(nil, encoded)...)
}

// DecodeVersioned reverses EncodeVersioned. It fails for a format version that this build does not read.
func DecodeVersioned(data []byte, destination any) error {
	encoded, err := decompressVersioned(data)
	if err != nil {
		return fmt.Errorf("decode %T: %w", destination, err)
	}
	return codec.Decode(encoded, destination)
}

func decompressVersioned(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errors.New("the value is empty")
	}
	if version := decodeVersionByte(data[0]); version < model.OldestFormatVersion || version > model.LatestFormatVersion {
		return nil, fmt.Errorf("unsupported metadata format version %d: this build supports versions %d to %d",
			version, model.OldestFormatVersion, model.LatestFormatVersion)
	}
	return s2.Decode(nil, data[1:])
}
