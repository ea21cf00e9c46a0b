package state

import "flowdedup/internal/platform/model"

// version3Byte is the first byte of a metadata value at format version 3. Later versions use their own number.
const version3Byte = 1

func encodeVersionByte(version model.FormatVersion) byte {
	if version <= model.FormatVersion3 {
		return version3Byte
	}
	return byte(version)
}

func decodeVersionByte(encoded byte) model.FormatVersion {
	if encoded == version3Byte {
		return model.FormatVersion3
	}
	return model.FormatVersion(encoded)
}

// ResolveFormat returns the meaning of a format version field, which a build of version 3 omits.
func ResolveFormat(field model.FormatVersion) model.FormatVersion {
	return max(field, model.FormatVersion3)
}
