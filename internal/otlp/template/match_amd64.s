#include "go_asm.h"
#include "textflag.h"

// The 32 bytes from valueMasks<>+32-n start with n bytes of 15.
DATA valueMasks<>+0(SB)/8, $0x0f0f0f0f0f0f0f0f
DATA valueMasks<>+8(SB)/8, $0x0f0f0f0f0f0f0f0f
DATA valueMasks<>+16(SB)/8, $0x0f0f0f0f0f0f0f0f
DATA valueMasks<>+24(SB)/8, $0x0f0f0f0f0f0f0f0f
GLOBL valueMasks<>(SB), RODATA|NOPTR, $64

// The digits, and constants of four bytes: '9', 9, and the weights of a byte's two digits.
DATA constants<>+0(SB)/16, $"0123456789abcdef"
DATA constants<>+16(SB)/4, $0x39393939
DATA constants<>+20(SB)/4, $0x09090909
DATA constants<>+24(SB)/4, $0x01100110
GLOBL constants<>(SB), RODATA|NOPTR, $28

#define cursor BX
#define remaining CX
#define text SI
#define output DI
#define result R8
#define matcher R9
#define mismatches R10
#define shift R11
#define textSize R12

// LOCATE sets DX to the offset in the span of the location at field(base).
#define LOCATE(field, base) \
	MOVBLZX (field+const_segmentIndex)(base), AX; \
	MOVWLZX (field)(base), DX; \
	ADDL    Match_shifts(result)(AX*4), DX

#define LOCATE_PART(kind) LOCATE(Matcher_locations+kind*(const_segmentIndex+1), matcher)

// READ_LENGTH sets length to the varint at address, and AX to its size minus one, without a branch on that size. It
// jumps to longer if that exceeds two bytes. It overwrites R10.
#define READ_LENGTH(address, length, longer) \
	MOVWLZX address, length; \
	MOVBLSX length, AX; \
	SARL    $7, AX; \
	MOVL    length, R10; \
	ANDL    AX, R10; \
	BTL     $15, R10; \
	JCS     longer; \
	SHRL    $8, R10; \
	SHLL    $7, R10; \
	ANDL    $0x7f, length; \
	ORL     R10, length; \
	NEGL    AX

// This is matchSpanPortably.
TEXT ·matchSpan(SB), NOSPLIT, $0-73
	CMPB ·hasAVX2(SB), $0
	JEQ  portable
	MOVQ m+0(FP), matcher
	MOVQ span_base+8(FP), text
	MOVQ span_len+16(FP), textSize
	MOVQ match+64(FP), result
	LEAQ const_Padding(textSize), AX
	CMPQ AX, span_cap+24(FP)
	JGT  fail
	CMPQ AX, literals_cap+48(FP)
	JGT  fail
	MOVQ Matcher_program(matcher), cursor
	MOVQ literals_base+32(FP), output
	XORL shift, shift

	// R14 is the index of the slot, and R15 has the unchecked ones.
	XORL R14, R14
	XORL R15, R15
	CMPB Matcher_slotCount(matcher), $0
	JEQ  chunks

	// DX is the offset of the field's length, and R13 that length.
slot:
	MOVWLZX (cursor), DX
	ADDQ    shift, DX
	CMPQ    DX, textSize
	JGE     fail
	CMPB    const_distanceIndex(cursor), $0
	JEQ     fieldSlot
	READ_LENGTH((text)(DX*1), R13, fail)
	ADDQ    AX, shift
	ADDQ    AX, DX
	MOVL    shift, (Match_shifts+4)(result)(R14*8)
	CMPW    R13, Matcher_maxFieldSize(matcher)
	JHI     fail
	SHLL    $7, AX
	CMPL    R13, AX
	JLT     fail

	// DX becomes the slot's offset, and CX its size minus one.
	MOVBLZX const_distanceIndex(cursor), AX
	ADDQ    AX, DX
	MOVBLZX const_emptySizeIndex(cursor), AX
	MOVQ    R13, CX
	SUBQ    AX, CX
	JLT     fail
	LEAQ    (DX)(CX*1), AX
	CMPQ    AX, textSize
	JGE     fail
	READ_LENGTH((text)(DX*1), R13, fail)
	LEAL    (R13)(AX*1), R10
	CMPL    R10, CX
	JNE     fail

	// A string has its tag, and a length of the rest.
	ADDQ AX, DX
	CMPB 1(text)(DX*1), $const_stringTag
	JNE  otherValue
	MOVWLZX 2(text)(DX*1), R10
	SUBQ AX, DX
	SUBL $2, R13
	MOVL R10, AX
	SHRL $7, AX
	ANDL $1, AX
	SUBL AX, R13
	JLT  unchecked

	// R13 is the expected length, which is compared as a varint of the size that the first byte declares.
	NEGL  AX
	ORL   $0xff, AX
	ANDL  AX, R10
	ANDL  $~0x80, R10
	BTL   $15, R10
	JCS   unchecked
	MOVL  R13, AX
	ANDL  $~0x7f, AX
	ADDL  AX, R13
	CMPL  R10, R13
	JNE   unchecked

measured:
	ADDQ text, DX
	XORL AX, AX

copy:
	VMOVDQU (DX)(AX*1), Y0
	VMOVDQU Y0, (output)(AX*1)
	ADDL    $const_Padding, AX
	CMPL    AX, CX
	JLE     copy
	LEAQ    1(output)(CX*1), output
	ADDQ    CX, shift
	INCL    R14
	MOVL    shift, Match_shifts(result)(R14*8)
	ADDQ    $const_wordSize, cursor
	CMPB    R14, Matcher_slotCount(matcher)
	JNE     slot

chunks:
	MOVL    R15, Match_uncheckedSlots(result)
	SUBQ    literals_base+32(FP), output
	MOVQ    output, Match_LiteralSize(result)
	MOVWLZX Matcher_size(matcher), AX
	ADDQ    shift, AX
	CMPQ    AX, textSize
	JNE     fail

	LOCATE_PART(const_TraceID)
	VMOVDQU (text)(DX*1), X0
	VMOVDQU X0, Match_TraceID(result)
	LOCATE_PART(const_SpanID)
	MOVQ    (text)(DX*1), AX
	BSWAPQ  AX
	MOVQ    AX, Match_SpanID(result)
	LOCATE_PART(const_ParentID)
	MOVBQSX Matcher_parentMask(matcher), AX
	ANDQ    (text)(DX*1), AX
	BSWAPQ  AX
	MOVQ    AX, Match_ParentID(result)
	LOCATE_PART(const_StartTime)
	MOVQ    (text)(DX*1), AX
	MOVQ    AX, Match_StartTime(result)
	LOCATE_PART(const_EndTime)
	MOVQ    (text)(DX*1), AX
	MOVQ    AX, Match_EndTime(result)

	MOVWLZX Matcher_chunkCount(matcher), remaining
	XORL    mismatches, mismatches

compare:
	LOCATE(0, cursor)
	VMOVDQU   (text)(DX*1), Y0
	VPCMPEQB  const_wordSize(cursor), Y0, Y0
	VPMOVMSKB Y0, AX
	ANDNL     const_maskIndex(cursor), AX, AX
	ORL       AX, mismatches
	ADDQ      $(const_chunkWords*const_wordSize), cursor
	DECL      remaining
	JNZ       compare

	MOVQ           packed+56(FP), output
	MOVBLZX        Matcher_runCount(matcher), remaining
	TESTL          remaining, remaining
	JZ             events
	LEAQ           valueMasks<>+32(SB), R13
	VBROADCASTI128 constants<>+0(SB), Y8
	VPBROADCASTD   constants<>+16(SB), Y9
	VPBROADCASTD   constants<>+20(SB), Y10
	VPBROADCASTD   constants<>+24(SB), Y11

	// Y1 has the values. A byte is a digit if it is the digit of its value.
pack:
	LOCATE(0, cursor)
	VMOVDQU      (text)(DX*1), Y0
	MOVBLZX      const_countIndex(cursor), DX
	NEGQ         DX
	VPCMPGTB     Y9, Y0, Y1
	VPAND        Y10, Y1, Y1
	VPADDB       Y0, Y1, Y1
	VPAND        (R13)(DX*1), Y1, Y1
	VPSHUFB      Y1, Y8, Y2
	VPCMPEQB     Y0, Y2, Y2
	VPMOVMSKB    Y2, AX
	ANDNL        const_maskIndex(cursor), AX, AX
	ORL          AX, mismatches
	VPMADDUBSW   Y11, Y1, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (output)
	SARQ         $1, DX
	SUBQ         DX, output
	ADDQ         $const_wordSize, cursor
	DECL         remaining
	JNZ          pack

events:
	MOVBLZX Matcher_timeCount(matcher), remaining
	TESTL   remaining, remaining
	JNZ     event

done:
	SUBQ  packed+56(FP), output
	MOVQ  output, Match_PackedSize(result)
	VZEROUPPER
	TESTL mismatches, mismatches
	SETEQ ret+72(FP)
	RET

	// This is binary.PutVarint.
event:
	LOCATE(0, cursor)
	MOVQ (text)(DX*1), AX
	SUBQ Match_StartTime(result), AX
	CQO
	ADDQ AX, AX
	XORQ DX, AX

varint:
	MOVL AX, DX
	ORL  $0x80, DX
	MOVB DX, (output)
	INCQ output
	SHRQ $7, AX
	JNZ  varint
	ANDL $0x7f, DX
	MOVB DX, -1(output)
	ADDQ $const_wordSize, cursor
	DECL remaining
	JNZ  event
	JMP  done

otherValue:
	SUBQ AX, DX

unchecked:
	BTSL R14, R15
	JMP  measured

	// AX marks the bytes that end a varint.
fieldSlot:
	MOVL    shift, (Match_shifts+4)(result)(R14*8)
	MOVL    (text)(DX*1), R10
	MOVL    R10, AX
	NOTL    AX
	ANDL    $0x80808080, AX
	JZ      fail
	BLSMSKL AX, CX
	ANDL    $0x7f7f7f7f, CX
	PEXTL   CX, R10, CX
	TZCNTL  AX, AX
	SHRL    $3, AX
	ADDL    AX, CX
	LEAQ    (DX)(CX*1), AX
	CMPQ    AX, textSize
	JLT     unchecked

fail:
	VZEROUPPER
	MOVB $0, ret+72(FP)
	RET

portable:
	JMP ·matchSpanPortably(SB)

// The nine cache lines hold most programs. A loop's exit would be mispredicted.
TEXT ·Prefetch(SB), NOSPLIT, $0-16
	MOVQ       later+8(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	MOVQ       sooner+0(FP), AX
	MOVQ       Matcher_program(AX), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	PREFETCHT0 128(AX)
	PREFETCHT0 192(AX)
	PREFETCHT0 256(AX)
	PREFETCHT0 320(AX)
	PREFETCHT0 384(AX)
	PREFETCHT0 448(AX)
	PREFETCHT0 512(AX)
	RET
