#include "go_asm.h"
#include "textflag.h"

// The registers hold the variables of encodeTokensPortably, except that output and boundary are pointers.
#define encoder R8
#define input SI
#define output DI
#define offset AX
#define size BX
#define matchSize CX
#define slot DX
#define reference R9
#define boundary R10
#define outputEnd R11
#define inputEnd R12
#define scratch R13
#define firstFactor R14
#define secondFactor R15

// COMPARE_CHUNK sets matchSize to the equal prefix of two chunks, and the carry flag if that is all of them.
#define COMPARE_CHUNK(start) \
	VMOVDQU   start(input)(offset*1), Y0; \
	VMOVDQU   (start+32)(input)(offset*1), Y1; \
	VPCMPEQB  start(input)(reference*1), Y0, Y0; \
	VPCMPEQB  (start+32)(input)(reference*1), Y1, Y1; \
	VPMOVMSKB Y0, matchSize; \
	VPMOVMSKB Y1, size; \
	SHLQ      $32, size; \
	LEAQ      1(matchSize)(size*1), matchSize; \
	TZCNTQ    matchSize, matchSize

// func encodeTokensAVX2(e *Encoder, end int)
TEXT ·encodeTokensAVX2(SB), NOSPLIT, $0-16
	MOVQ e+0(FP), encoder
	MOVQ end+8(FP), inputEnd
	MOVQ Encoder_input(encoder), input
	MOVQ Encoder_inputOffset(encoder), offset
	MOVQ Encoder_output(encoder), output
	MOVQ (Encoder_output+8)(encoder), outputEnd
	LEAQ -(const_tokenSize+const_chunkSize)(output)(outputEnd*1), outputEnd
	ADDQ Encoder_outputSize(encoder), output
	LEAQ (Encoder_Boundaries+Boundaries_offsets)(encoder), boundary
	MOVQ $const_firstHashFactor, firstFactor
	MOVQ $const_secondHashFactor, secondFactor
	JMP  check

	PCALIGN $64

token:
	MOVQ  (input)(offset*1), slot
	MOVQ  8(input)(offset*1), scratch
	IMULQ firstFactor, slot
	IMULQ secondFactor, scratch
	ADDQ  scratch, slot
	SHRQ  $(64-const_slotBits), slot
	MOVL  Encoder_slots(encoder)(slot*4), reference
	MOVL  offset, Encoder_slots(encoder)(slot*4)
	COMPARE_CHUNK(0)
	JCC   measured
	COMPARE_CHUNK(64)
	ADDL  $64, matchSize
	MOVL  $const_maxMatchSize, scratch
	CMPL  matchSize, scratch
	CMOVLGT scratch, matchSize

measured:
	ADDQ matchSize, reference
	SUBQ offset, reference
	JGT  overlap

find:
	LEAL -const_hashedSize(offset)(matchSize*1), scratch

skip:
	MOVLQSX (boundary), size
	ADDQ    $4, boundary
	CMPL    size, scratch
	JLE     skip
	SUBQ    offset, size
	JLE     skip

	CMPL    matchSize, size
	CMOVLGT size, matchSize
	LEAQ    (offset)(matchSize*1), scratch
	ADDQ    size, offset
	SUBQ    matchSize, size // From here on, size is that of the literal.
	CMPQ    size, $const_maxLiteralSize
	JGT     split
	CMPL    matchSize, $const_maxMatchSize
	JEQ     split

emit:
	VMOVDQU (input)(scratch*1), Y0
	VMOVDQU 32(input)(scratch*1), Y1
	SHLL    $const_slotBits, matchSize
	RORXL   $(32-const_slotBits-const_matchBits), size, scratch
	ADDL    matchSize, slot
	ADDL    scratch, slot
	MOVL    slot, (output)
	VMOVDQU Y0, const_tokenSize(output)
	VMOVDQU Y1, (const_tokenSize+32)(output)
	LEAQ    const_tokenSize(output)(size*1), output

check:
	CMPQ output, outputEnd
	JHI  done
	CMPQ offset, inputEnd
	JLT  token

done:
	MOVQ offset, Encoder_inputOffset(encoder)
	SUBQ Encoder_output(encoder), output
	MOVQ output, Encoder_outputSize(encoder)
	VZEROUPPER
	RET

// The match would include the token's own output.
overlap:
	SUBQ reference, matchSize
	JMP  find

// The token ends before the boundary, which the next token then uses.
split:
	SUBQ $4, boundary
	XORL size, size
	CMPL matchSize, $const_maxMatchSize
	JEQ  2(PC)
	MOVL $const_maxLiteralSize, size
	LEAQ (scratch)(size*1), offset
	JMP  emit
