package fingerprint

import "math/bits"

// hashWords is 128-bit XXH3, with seed 0, of four little-endian words. It keeps them in registers, which the library's
// function for any length cannot.
func hashWords(first, second uint64, sum digest) digest {
	const (
		length                 = 32
		prime1, prime2, prime4 = 0x9e3779b185ebca87, 0xc2b2ae3d27d4eb4f, 0x85ebca77c2b2ae63
		// These are the first words of the default secret.
		secret0, secret1, secret2, secret3 = 0xbe4ba423396cfeb8, 0x1cad21f72c81017c, 0xdb979083e96dd4de, 0x1f67b3b7a4a44072
	)
	low := (length*prime1%(1<<64) + foldProduct(first^secret0, second^secret1)) ^ (sum.low + sum.high)
	high := foldProduct(sum.low^secret2, sum.high^secret3) ^ (first + second)
	return digest{low: mixBits(low + high), high: -mixBits(low*prime1 + high*prime4 + length*prime2%(1<<64))}
}

func foldProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func mixBits(word uint64) uint64 {
	word = (word ^ word>>37) * 0x165667919e3779f9
	return word ^ word>>32
}
