package summary

import (
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Indexes of versions 1 and 2 have short digests: the low bits of a TimeDigest.
const (
	shortDigestSize = 4
	shortDigestBits = 30
	shortDigestMask = 1<<shortDigestBits - 1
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

// Matches reports whether d and other stand for the same times. One of them is short if a span was
// sent before an upgrade and retried after it.
func (d TimeDigest) Matches(other TimeDigest) bool {
	return d == other || min(d, other) == max(d, other)&shortDigestMask
}

// Compare orders digests so that matching ones are adjacent.
func (d TimeDigest) Compare(other TimeDigest) int {
	return cmp.Compare(bits.RotateLeft64(uint64(d), -shortDigestBits), bits.RotateLeft64(uint64(other), -shortDigestBits))
}
