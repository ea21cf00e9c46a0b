package summary

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// TimeDigest is a hash of a span's start and end times.
type TimeDigest uint64

// NewTimeDigest returns the digest of two times in Unix nanoseconds.
func NewTimeDigest(start, end uint64) TimeDigest {
	var times [16]byte
	binary.LittleEndian.PutUint64(times[:], start)
	binary.LittleEndian.PutUint64(times[8:], end)
	return TimeDigest(xxh3.Hash(times[:]))
}
