package subset

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// Every shard receives every candidate, and CBOR's reflection would cost more than the search. So both lists are
// sequences of little-endian words.

const wordSize = 8

var errMalformed = errors.New("list of candidates or matches is truncated")

func appendWords(data []byte, words ...uint64) []byte {
	for _, word := range words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

// wordReader returns zeros after the end of its words.
type wordReader struct {
	words []uint64
	err   error
}

func newWordReader(data []byte) *wordReader {
	r := &wordReader{words: make([]uint64, len(data)/wordSize)}
	for index := range r.words {
		r.words[index] = binary.LittleEndian.Uint64(data[index*wordSize:])
	}
	if len(data)%wordSize != 0 {
		r.err = errMalformed
	}
	return r
}

// readWords returns nil if count is zero.
func (r *wordReader) readWords(count uint64) (words []uint64) {
	if count > uint64(len(r.words)) {
		r.words, r.err = nil, errMalformed
	} else if count > 0 {
		words, r.words = slices.Clip(r.words[:count]), r.words[count:]
	}
	return words
}

func (r *wordReader) readWord() uint64 {
	if words := r.readWords(1); words != nil {
		return words[0]
	}
	return 0
}

func (r *wordReader) readFingerprint() (fingerprint model.Fingerprint) {
	appendWords(fingerprint[:0], r.readWord(), r.readWord())
	return fingerprint
}

// fixedWordCount words precede the tokens of a candidate. The last has their number.
const fixedWordCount = 7

// CandidateList has a packed encoding.
type CandidateList []Candidate

// MarshalBinary implements encoding.BinaryMarshaler.
func (l CandidateList) MarshalBinary() ([]byte, error) {
	wordCount := 0
	for index := range l {
		wordCount += fixedWordCount + len(l[index].Tokens)
	}
	data := make([]byte, 0, wordCount*wordSize)
	for index := range l {
		c := &l[index]
		data = appendWords(append(data, c.Fingerprint[:]...), uint64(c.Start), uint64(c.root.band),
			uint64(c.root.label)<<32|uint64(c.root.variant)<<16|uint64(c.root.kind),
			uint64(c.variantCount)<<32|uint64(uint32(c.minSize)), uint64(len(c.Tokens)))
		data = appendWords(data, c.Tokens...)
	}
	return data, nil
}

// UnmarshalCBOR is UnmarshalBinary without the decoder's copy of the byte string.
func (l *CandidateList) UnmarshalCBOR(data []byte) error {
	var content codec.View
	if err := content.UnmarshalCBOR(data); err != nil {
		return err
	}
	return l.UnmarshalBinary(content)
}

// countCandidates returns the number of candidates that start in words.
func countCandidates(words []uint64) (count int) {
	for ; len(words) >= fixedWordCount; count++ {
		tokenCount := words[fixedWordCount-1]
		words = words[fixedWordCount:]
		words = words[min(tokenCount, uint64(len(words))):]
	}
	return count
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *CandidateList) UnmarshalBinary(data []byte) error {
	r := newWordReader(data)
	for *l = slices.Grow(CandidateList(nil), countCandidates(r.words)); len(r.words) > 0; {
		c := Candidate{Fingerprint: r.readFingerprint(), Start: model.Time(r.readWord())}
		band, rootWord, sizes, tokenCount := r.readWord(), r.readWord(), r.readWord(), r.readWord()
		c.root = root{
			band: time.Duration(band), label: uint32(rootWord >> 32), variant: uint16(rootWord >> 16),
			kind: shape.RootKind(rootWord),
		}
		c.minSize, c.Tokens = int32(sizes), r.readWords(tokenCount)
		c.variantCount = min(int(sizes>>32), len(c.Tokens))
		*l = append(*l, c)
	}
	return r.err
}

// MatchList has a packed encoding, in which the zero Match takes one word.
type MatchList []Match

// MarshalBinary implements encoding.BinaryMarshaler.
func (l MatchList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(l)*wordSize)
	for _, match := range l {
		data = appendWords(data, uint64(match.End))
		if match.IsFound() {
			data = appendWords(append(data, match.Fingerprint[:]...), uint64(match.Size))
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *MatchList) UnmarshalBinary(data []byte) error {
	r := newWordReader(data)
	for *l = make(MatchList, 0, len(r.words)); len(r.words) > 0; {
		match := Match{End: model.Time(r.readWord())}
		if match.IsFound() {
			match.Fingerprint, match.Size = r.readFingerprint(), int32(r.readWord())
		}
		*l = append(*l, match)
	}
	return r.err
}
