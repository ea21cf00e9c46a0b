package model

import "math/bits"

// HashWords is 64-bit XXH3, with seed 0, of two little-endian words. It keeps them in registers, which the library's
// function for any length cannot.
func HashWords(first, second uint64) uint64 {
	const length = 16
	// These are made from the default secret.
	first, second = first^0x6782737bea4239b9, second^0xaf56bc3b0996523a
	high, low := bits.Mul64(first, second)
	hash := length + bits.ReverseBytes64(first) + second + (high ^ low)
	hash = (hash ^ hash>>37) * 0x165667919e3779f9
	return hash ^ hash>>32
}

// MixBits is the finalizer of SplitMix64: a bijection in which every output bit depends on every input bit.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
