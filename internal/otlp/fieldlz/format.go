// Package fieldlz is an LZ77 codec that looks for matches only at field boundaries, which a parser reports while it
// reads the input. That takes one table lookup for each field that differs, where a general compressor tries every
// byte (journal/field-compression.md). docs/formats/streams.md has the format.
package fieldlz

// A token has a slot, a match size and a literal size, from its lowest bit on. Its match is the start of the output of
// the previous token with the same slot.
const (
	headerSize  = 4
	tokenSize   = 3
	slotBits    = 11
	matchBits   = 7
	literalBits = 8*tokenSize - slotBits - matchBits

	maxLiteralSize = 1<<literalBits - 1
	// maxMatchSize is a multiple of maxLiteralSize, so that a long field is split alike as literals and as matches.
	maxMatchSize = 1 << matchBits / maxLiteralSize * maxLiteralSize

	chunkSize  = 1 << literalBits
	windowSize = 1<<matchBits + chunkSize
)

// window holds the bytes of any token. An access to an array needs no bounds check.
type window = [windowSize]byte

// chunk is the unit in which matches and literals are copied.
type chunk = [chunkSize]byte

// slotTable has the offset of the last token of each slot.
type slotTable [1 << slotBits]uint32

// copyChunk is a copy of constant size, which the compiler emits without a call or a branch.
func copyChunk(target, source *chunk) {
	*(*[16]byte)(target[:]) = [16]byte(source[:])
	*(*[16]byte)(target[16:]) = [16]byte(source[16:])
	*(*[16]byte)(target[32:]) = [16]byte(source[32:])
	*(*[16]byte)(target[48:]) = [16]byte(source[48:])
}
