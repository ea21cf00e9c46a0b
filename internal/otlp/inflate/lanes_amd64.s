#include "go_asm.h"
#include "textflag.h"

#define decoder SI
#define cursor DI
#define byteField R14
#define notBitField R15
#define notMatchFlag DX

// The assembler saves BP in a function that has a frame.
#define window BP

#define TOKENS(lane) (lane*4*(const_maxStepCount+2*const_stepGroupSize))

// PEEK loads into AX at least 25 input bits from the position of token.
#define PEEK(token) \
	BEXTRL byteField, token, AX; \
	ANDNL  token, notBitField, CX; \
	SHRXL  CX, (window)(AX*1), AX

// STEP adds the next entry to token. BX is its table.
#define STEP(token, offset, exception, resume) \
	PEEK(token); \
	ANDNL token, notMatchFlag, BX; \
	ADDQ  decoder, BX; \
	ANDL  $((1<<const_primaryBits)-1), AX; \
	ADDL  Decoder_literals(BX)(AX*4), token; \
	TESTL $const_exceptionFlag, token; \
	JNE   exception; \
resume: \
	MOVL token, (offset)(cursor)

// HANDLE_EXCEPTION undoes the addition, and adds the entry in the subtable unless there is none or it is an exception.
#define HANDLE_EXCEPTION(token, exception, resume) \
exception: \
	MOVL  Decoder_literals(BX)(AX*4), CX; \
	SUBL  CX, token; \
	TESTL $const_subtableFlag, CX; \
	JEQ   resume; \
	SHRL  $const_valueShift, CX; \
	SHLL  $(const_subtableBits+2), CX; \
	ADDQ  CX, BX; \
	PEEK(token); \
	SHRL  $const_primaryBits, AX; \
	ANDL  $((1<<const_subtableBits)-1), AX; \
	MOVL  (Decoder_literals+(4<<const_primaryBits))(BX)(AX*4), CX; \
	TESTL $const_exceptionFlag, CX; \
	JNE   resume; \
	ADDL  CX, token; \
	JMP   resume

// func advanceLanes(d *Decoder, index int)
TEXT ·advanceLanes(SB), NOSPLIT, $8-16
	MOVQ d+0(FP), decoder
	MOVQ index+8(FP), AX
	LEAQ (Decoder_lanes+laneState_tokens)(decoder)(AX*4), cursor
	LEAQ (4*const_stepGroupSize)(cursor), AX
	MOVQ AX, end-8(SP)
	MOVQ (Decoder_lanes+laneState_window)(decoder), window
	MOVL $(12<<8|3), byteField
	MOVL $~7, notBitField
	MOVL $~const_matchFlag, notMatchFlag
	MOVL TOKENS(0)(cursor), R8
	MOVL TOKENS(1)(cursor), R9
	MOVL TOKENS(2)(cursor), R10
	MOVL TOKENS(3)(cursor), R11
	MOVL TOKENS(4)(cursor), R12
	MOVL TOKENS(5)(cursor), R13
	PCALIGN $64

loop:
	ADDQ $4, cursor
	STEP(R8, TOKENS(0), exception0, resume0)
	STEP(R9, TOKENS(1), exception1, resume1)
	STEP(R10, TOKENS(2), exception2, resume2)
	STEP(R11, TOKENS(3), exception3, resume3)
	STEP(R12, TOKENS(4), exception4, resume4)
	STEP(R13, TOKENS(5), exception5, resume5)
	CMPQ cursor, end-8(SP)
	JNE  loop
	RET

	HANDLE_EXCEPTION(R8, exception0, resume0)
	HANDLE_EXCEPTION(R9, exception1, resume1)
	HANDLE_EXCEPTION(R10, exception2, resume2)
	HANDLE_EXCEPTION(R11, exception3, resume3)
	HANDLE_EXCEPTION(R12, exception4, resume4)
	HANDLE_EXCEPTION(R13, exception5, resume5)

#define state SI
#define target DI
#define tokens R8
#define step R9
#define stepEnd R10
#define targetStart R11
#define targetLimit R12
#define length R13
#define distance R14
#define middle R15

// Packing works within 128-bit halves. This permutation restores the order of the 4-byte groups.
DATA groupOrder<>+0(SB)/8, $0x0703060205010400
GLOBL groupOrder<>(SB), RODATA|NOPTR, $8

// SPLIT_TOKENS yields the literals of eight steps, and their match flags as sign bits.
#define SPLIT_TOKENS(offset, literals, flags) \
	VMOVDQU (offset+4)(tokens)(step*4), flags; \
	VPSUBD  offset(tokens)(step*4), flags, literals; \
	VPSRLD  $const_valueShift, literals, literals; \
	VPSLLD  $15, flags, flags

// DECODE_VALUE is entry.decodeValue for the entry in value, whose step has led to token. It overwrites token.
#define DECODE_VALUE(value, token) \
	RORXL $const_extraBitsShift, value, CX; \
	ANDL  $15, CX; \
	SUBL  CX, token; \
	SHRL  $const_valueShift, value; \
	SHLXL CX, value, value; \
	MOVWLZX token, AX; \
	SHRL  $3, AX; \
	ANDL  $7, token; \
	SHRXL token, (window)(AX*1), AX; \
	BZHIL CX, AX, AX; \
	ORL   AX, value

#define COPY_VECTOR(offset) \
	VMOVDQU offset(AX), Y0; \
	VMOVDQU Y0, offset(target)

#define COPY_LITERALS \
	VMOVDQU laneState_literals(state)(step*1), Y0; \
	VMOVDQU (laneState_literals+32)(state)(step*1), Y1; \
	VMOVDQU Y0, (target); \
	VMOVDQU Y1, 32(target)

// func writeSymbols(l *laneState, s *stream, first *token, stepCount int) int
TEXT ·writeSymbols(SB), NOSPLIT, $8-40
	MOVQ      l+0(FP), state
	MOVQ      laneState_window(state), window
	MOVQ      s+8(FP), AX
	MOVQ      first+16(FP), tokens
	MOVQ      stepCount+24(FP), stepEnd
	MOVQ      stream_output(AX), targetStart
	MOVQ      (stream_output+8)(AX), targetLimit
	LEAQ      -const_outputMargin(targetStart)(targetLimit*1), targetLimit
	MOVQ      stream_outputSize(AX), target
	ADDQ      targetStart, target
	VPMOVZXBD groupOrder<>(SB), Y8
	XORL      step, step

split:
	SPLIT_TOKENS(0, Y0, Y4)
	SPLIT_TOKENS(32, Y1, Y5)
	SPLIT_TOKENS(64, Y2, Y6)
	SPLIT_TOKENS(96, Y3, Y7)
	VPACKUSDW Y1, Y0, Y0
	VPACKUSDW Y3, Y2, Y2
	VPACKUSWB Y2, Y0, Y0
	VPERMD    Y0, Y8, Y0
	VMOVDQU   Y0, laneState_literals(state)(step*1)
	VPACKSSDW Y5, Y4, Y4
	VPACKSSDW Y7, Y6, Y6
	VPACKSSWB Y6, Y4, Y4
	VPERMD    Y4, Y8, Y4
	VPMOVMSKB Y4, AX
	RORXL     $3, step, BX
	MOVL      AX, laneState_matchFlags(state)(BX*1)
	ADDL      $32, step
	CMPL      step, stepEnd
	JLT       split
	XORL      step, step
	PCALIGN   $64

	// Each iteration writes BX literals and the match at step DX.
sequence:
	CMPQ   target, targetLimit
	JGE    done
	MOVL   step, AX
	SHRL   $3, AX
	MOVL   step, CX
	ANDL   $7, CX
	SHRXQ  CX, laneState_matchFlags(state)(AX*1), BX
	TZCNTQ BX, BX
	COPY_LITERALS
	LEAL   (step)(BX*1), DX
	CMPL   BX, $const_maxLiteralRun
	JHI    literalsOnly
	CMPL   DX, stepEnd
	JCC    literalsOnly
	ADDQ   BX, target
	LEAL   2(DX), step

	MOVL 4(tokens)(DX*4), middle
	MOVL 8(tokens)(DX*4), BX
	MOVL middle, length
	SUBL (tokens)(DX*4), length
	MOVL BX, distance
	SUBL middle, distance
	DECODE_VALUE(length, middle)
	DECODE_VALUE(distance, BX)

	// distance becomes negative, and length the end of the match. BX is the size of the match.
	NOTQ distance
	LEAQ const_minMatchLength(length), BX
	LEAQ (target)(BX*1), length
	LEAQ (target)(distance*1), AX
	CMPQ AX, targetStart
	JLT  invalidDistance

	// A vector copy needs a distance of at least 32 or the size of the match.
	MOVL    $32, CX
	CMPL    BX, CX
	CMOVLLT BX, CX
	ADDQ    distance, CX
	JGT     copyByte
	COPY_VECTOR(0)
	COPY_VECTOR(32)
	CMPL    BX, $64
	JHI     longMatch
	MOVQ    length, target
	JMP     sequence

	// A loop's exit would be mispredicted.
longMatch:
	COPY_VECTOR(64)
	COPY_VECTOR(96)
	COPY_VECTOR(128)
	COPY_VECTOR(160)
	COPY_VECTOR(192)
	COPY_VECTOR(224)
	COPY_VECTOR(256)
	MOVQ length, target
	JMP  sequence

copyByte:
	MOVBLZX (target)(distance*1), AX
	MOVB    AX, (target)
	INCQ    target
	CMPQ    target, length
	JLT     copyByte
	JMP     sequence

literalsOnly:
	LEAL    const_maxLiteralRun(step), DX
	CMPL    DX, stepEnd
	CMOVLHI stepEnd, DX
	SUBQ    step, target
	ADDQ    DX, target
	MOVL    DX, step
	CMPL    step, stepEnd
	JNE     sequence
	JMP     done

invalidDistance:
	MOVL DX, step

done:
	MOVQ s+8(FP), AX
	SUBQ targetStart, target
	MOVQ target, stream_outputSize(AX)
	MOVQ step, ret+32(FP)
	VZEROUPPER
	RET
