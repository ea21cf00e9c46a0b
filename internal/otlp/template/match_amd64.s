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

	// R13 is the number of slots, R14 the index of this one, and R15 the unchecked ones.
	MOVBLZX Matcher_slotCount(matcher), R13
	XORL    R14, R14
	XORL    R15, R15
	TESTL   R13, R13
	JEQ     chunks

	// DX is the slot's offset, R10 its first bytes, and CX its size minus one.
slot:
	MOVWLZX (cursor), DX
	ADDQ    shift, DX
	CMPQ    DX, textSize
	JGE     fail
	MOVL    (text)(DX*1), R10
	MOVBLZX R10, CX
	TESTL   $0x80, CX
	JNE     longPrefix
	CMPB    const_kindIndex(cursor), $const_FieldSlot
	JEQ     unchecked
	LEAL    -2(CX), AX
	SHLL    $8, AX
	ORL     $const_stringTag, AX
	MOVWLZX 1(text)(DX*1), R10
	CMPL    AX, R10
	JEQ     measured

unchecked:
	BTSL R14, R15

measured:
	LEAQ    (DX)(CX*1), AX
	CMPQ    AX, textSize
	JGE     fail
	ADDQ    text, DX
	MOVBLZX const_distanceIndex(cursor), R10
	NEGQ    R10
	MOVBLZX const_emptySizeIndex(cursor), AX
	ADDL    CX, AX
	CMPB    const_kindIndex(cursor), $const_ValueSlot
	JNE     otherKind
	MOVBLSX (DX)(R10*1), R10
	CMPL    AX, R10
	JNE     fail

consistent:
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
	MOVL    shift, Match_shifts(result)(R14*4)
	ADDQ    $const_wordSize, cursor
	CMPL    R14, R13
	JNE     slot

chunks:
	MOVL    R15, Match_uncheckedSlots(result)
	ADDQ    shift, R13
	MOVQ    R13, Match_LiteralSize(result)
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

	// AX marks the bytes that end a varint.
longPrefix:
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
	JMP     unchecked

	// AX is the size of the enclosing field, whose length is at R10 from the slot.
otherKind:
	CMPB    const_kindIndex(cursor), $const_FieldSlot
	JEQ     consistent
	CMPL    AX, $(1<<14)
	JGE     fail
	MOVWLZX (DX)(R10*1), R10
	SUBL    AX, R10
	ANDL    $~0x7f, AX
	SUBL    AX, R10
	CMPL    R10, $0x80
	JEQ     consistent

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
