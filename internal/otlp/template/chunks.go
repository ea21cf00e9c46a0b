package template

import "encoding/binary"

const lowBits = 0x0101010101010101

// byteMasks expands each bit of its index to a byte. It is constant.
var byteMasks = func() (table [256]uint64) {
	for index := range table {
		for bit := range 8 {
			table[index] |= uint64(index>>bit&1) * 0xff << (8 * bit)
		}
	}
	return table
}()

// matchChunksPortably compares the constant bytes of span, which includes its padding, and packs its digits.
func matchChunksPortably(
	m *Matcher, span []byte, shifts *[maxSlots + 1]int32, digits *[maxDigitsSize + Padding]byte,
) bool {
	var difference uint64
	for index := range m.chunks {
		chunk := &m.chunks[index]
		text := (*[Padding]byte)(span[int(chunk.offset)+int(shifts[chunk.segment&maxSlots]):])
		for offset := 0; offset < Padding; offset += 8 {
			difference |= (binary.LittleEndian.Uint64(text[offset:]) ^ binary.LittleEndian.Uint64(chunk.image[offset:])) &
				byteMasks[uint8(chunk.mask>>offset)]
		}
	}
	output := digits[:]
	for _, run := range m.runs[:m.runCount] {
		text := span[int(run.offset)+int(shifts[run.segment&maxSlots]):]
		for offset := 0; offset < int(run.count); offset += 8 {
			mask := byteMasks[uint8((uint64(1)<<run.count-1)>>offset)]
			word := binary.LittleEndian.Uint64(text[offset:])
			values := (word&(15*lowBits) + word>>6&lowBits*9) & (15 * lowBits) & mask
			letters := (values + 6*lowBits) >> 4 & lowBits
			difference |= ((values + '0'*lowBits + letters*('a'-'0'-10)) ^ word) & mask
			values = (values<<4 | values>>8) & 0x00ff00ff00ff00ff
			values = (values | values>>8) & 0x0000ffff0000ffff
			binary.LittleEndian.PutUint32(output[offset/2:], uint32(values|values>>16))
		}
		output = output[(run.count+1)/2:]
	}
	return difference == 0
}
