#include "textflag.h"

// NEXT_ROW takes the lowest row of R12. It leaves that row's address in AX, and loads its factor.
#define NEXT_ROW \
	TZCNTQ  R12, AX;        \
	BLSRQ   R12, R12;       \
	MOVBQZX (R8)(AX*1), CX; \
	LOAD_FACTOR;            \
	IMULQ   R13, AX;        \
	ADDQ    SI, AX

#define PASS(bytes) \
	ADDQ $bytes, SI; \
	ADDQ $bytes, DI; \
	SUBQ $bytes, R11

#define LOAD_FACTOR VPBROADCASTQ (R9)(CX*8), Z0
#define LOAD(offset, sum, left, right) VMOVDQU64 offset(DI), sum
#define STORE(offset, sum, left, right) VMOVDQU64 sum, offset(DI)
#define ADD_COLUMN(offset, sum, left, right) \
	VMOVDQU64      offset(AX), Z1; \
	VGF2P8AFFINEQB $0, Z0, Z1, Z1; \
	VPXORQ         Z1, sum, sum

TEXT ·addRowsGFNI(SB), NOSPLIT, $0-80
#include "rows_amd64.h"

#undef LOAD_FACTOR
#undef LOAD
#undef STORE
#undef ADD_COLUMN

#define LOAD_FACTOR \
	SHLQ           $5, CX;         \
	VBROADCASTI128 (R9)(CX*1), Y0; \
	VBROADCASTI128 16(R9)(CX*1), Y1

#define LOAD(offset, sum, left, right) VMOVDQU offset(DI), left; VMOVDQU (offset+32)(DI), right
#define STORE(offset, sum, left, right) VMOVDQU left, offset(DI); VMOVDQU right, (offset+32)(DI)
#define ADD_HALF(offset, sum) \
	VMOVDQU (offset)(AX), Y10; \
	VPSRLQ  $4, Y10, Y11;      \
	VPAND   Y12, Y10, Y10;     \
	VPAND   Y12, Y11, Y11;     \
	VPSHUFB Y10, Y0, Y10;      \
	VPSHUFB Y11, Y1, Y11;      \
	VPXOR   Y10, sum, sum;     \
	VPXOR   Y11, sum, sum

#define ADD_COLUMN(offset, sum, left, right) ADD_HALF(offset, left); ADD_HALF(offset+32, right)

TEXT ·addRowsAVX2(SB), NOSPLIT, $0-80
	MOVQ         products+56(FP), R9
	VPBROADCASTB 47(R9), Y12 // 1 times 15, which masks a nibble

#include "rows_amd64.h"

TEXT ·scaleAVX2(SB), NOSPLIT, $0-41
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), AX
	MOVQ         length+16(FP), R11
	MOVQ         products+24(FP), R9
	MOVQ         mask+32(FP), CX
	VPBROADCASTB (CX), Y12
	XORQ         CX, CX
	LOAD_FACTOR

column:
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	CMPB  add+40(FP), $0
	JEQ   multiply
	LOAD(0, Z2, Y2, Y3)

multiply:
	ADD_COLUMN(0, Z2, Y2, Y3)
	STORE(0, Z2, Y2, Y3)
	ADDQ $64, AX
	ADDQ $64, DI
	SUBQ $64, R11
	JGT  column
	VZEROUPPER
	RET
