package model

// MixBits is the finalizer of SplitMix64: a bijection in which every output bit depends on every input bit.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
