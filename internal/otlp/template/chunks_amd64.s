#include "go_asm.h"
#include "textflag.h"

// The 32 bytes from lengthMasks<>+32-n have n bytes of ones.
DATA lengthMasks<>+0(SB)/8, $-1
DATA lengthMasks<>+8(SB)/8, $-1
DATA lengthMasks<>+16(SB)/8, $-1
DATA lengthMasks<>+24(SB)/8, $-1
GLOBL lengthMasks<>(SB), RODATA|NOPTR, $64

// Constants of four bytes: '0', 'a', 9, 5, 15, and the weights of a byte's two digits.
DATA constants<>+0(SB)/4, $0x30303030
DATA constants<>+4(SB)/4, $0x61616161
DATA constants<>+8(SB)/4, $0x09090909
DATA constants<>+12(SB)/4, $0x05050505
DATA constants<>+16(SB)/4, $0x0f0f0f0f
DATA constants<>+20(SB)/4, $0x01100110
GLOBL constants<>(SB), RODATA|NOPTR, $24

// LOAD_TEXT loads into Y0 the bytes of the span at the location whose offset from BX is base.
#define LOAD_TEXT(base) \
	MOVBLZX (base+location_segment)(BX), AX; \
	MOVWLZX (base+location_offset)(BX), DX; \
	ADDL    (R8)(AX*4), DX; \
	VMOVDQU (SI)(DX*1), Y0

// This is matchChunksPortably. R10 collects the mismatches.
TEXT ·matchChunksAVX2(SB), NOSPLIT, $0-33
	MOVQ m+0(FP), R9
	MOVQ span+8(FP), SI
	MOVQ shifts+16(FP), R8
	MOVQ digits+24(FP), DI
	MOVQ Matcher_chunks(R9), BX
	MOVQ Matcher_chunks+8(R9), CX
	XORL R10, R10

compare:
	LOAD_TEXT(chunk_location)
	VPCMPEQB  chunk_image(BX), Y0, Y0
	VPMOVMSKB Y0, AX
	ANDNL     chunk_mask(BX), AX, AX
	ORL       AX, R10
	ADDQ      $chunk__size, BX
	DECQ      CX
	JNZ       compare

	MOVBLZX Matcher_runCount(R9), CX
	TESTL   CX, CX
	JZ      done
	LEAQ    Matcher_runs(R9), BX
	LEAQ    lengthMasks<>+32(SB), R11
	VPBROADCASTD constants<>+0(SB), Y8
	VPBROADCASTD constants<>+4(SB), Y9
	VPBROADCASTD constants<>+8(SB), Y10
	VPBROADCASTD constants<>+12(SB), Y11
	VPBROADCASTD constants<>+16(SB), Y12
	VPBROADCASTD constants<>+20(SB), Y13

pack:
	LOAD_TEXT(0)
	MOVBLZX location_count(BX), DX

	// Y1 marks the decimal digits and Y2 the letters.
	VPSUBB    Y8, Y0, Y3
	VPMINUB   Y10, Y3, Y1
	VPCMPEQB  Y3, Y1, Y1
	VPSUBB    Y9, Y0, Y3
	VPMINUB   Y11, Y3, Y2
	VPCMPEQB  Y3, Y2, Y2
	VPOR      Y1, Y2, Y1
	VPMOVMSKB Y1, AX
	NOTL      AX
	BZHIL     DX, AX, AX
	ORL       AX, R10

	MOVQ         R11, AX
	SUBQ         DX, AX
	VPAND        Y10, Y2, Y2
	VPAND        Y12, Y0, Y0
	VPADDB       Y2, Y0, Y0
	VPAND        (AX), Y0, Y0
	VPMADDUBSW   Y13, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (DI)
	INCL         DX
	SHRL         $1, DX
	ADDQ         DX, DI
	ADDQ         $location__size, BX
	DECL         CX
	JNZ          pack

done:
	VZEROUPPER
	TESTL R10, R10
	SETEQ ret+32(FP)
	RET
