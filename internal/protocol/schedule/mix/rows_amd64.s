#include "textflag.h"

// NEXT_ROW takes the lowest row of R12. It leaves that row's address in AX, and its factor's matrix in Z0.
#define NEXT_ROW \
	TZCNTQ       R12, AX;        \
	BLSRQ        R12, R12;       \
	MOVBQZX      (R8)(AX*1), CX; \
	VPBROADCASTQ (R9)(CX*8), Z0; \
	IMULQ        R13, AX;        \
	ADDQ         SI, AX

#define ADD_COLUMN(offset, sum) \
	VMOVDQU64      offset(AX), Z1; \
	VGF2P8AFFINEQB $0, Z0, Z1, Z1; \
	VPXORQ         Z1, sum, sum

#define PASS(bytes) \
	ADDQ $bytes, SI; \
	ADDQ $bytes, DI; \
	SUBQ $bytes, R11

// func addRowsGFNI(work, rows *byte, width int, lengths *[Size]uint16, which, plain uint64, factors *[Size]byte, matrices *[256]uint64) (length int)
TEXT ·addRowsGFNI(SB), NOSPLIT, $0-72
	MOVQ work+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ width+16(FP), R13
	MOVQ lengths+24(FP), R10
	MOVQ which+32(FP), BX
	MOVQ plain+40(FP), R12
	MOVQ factors+48(FP), R8
	MOVQ matrices+56(FP), R9

	// The coefficients go first and alone, since each row may change the next one's factor. A plain row's are all 0.
	VMOVDQU64 (DI), Z2
	ANDNQ     BX, R12, R12

coefficients:
	LZCNTQ       R12, AX
	JCS          measure
	XORQ         $63, AX
	BTRQ         AX, R12
	MOVBQZX      (R8)(AX*1), CX
	VPBROADCASTQ (R9)(CX*8), Z0
	IMULQ        R13, AX
	ADDQ         SI, AX
	PREFETCHT0   64(AX)
	ADD_COLUMN(0, Z2)
	VMOVDQU64    Z2, (DI)
	JMP          coefficients

measure:
	XORQ R11, R11
	MOVQ BX, R12

longest:
	TZCNTQ  R12, AX
	JCS     payload
	BLSRQ   R12, R12
	MOVWQZX (R10)(AX*2), DX
	MOVBQZX (R8)(AX*1), CX
	TESTQ   CX, CX
	CMOVQEQ CX, DX
	CMPQ    DX, R11
	CMOVQGT DX, R11
	JMP     longest

	// The payload's sums stay in registers, a few columns at a time. R11 counts the bytes that are left.
payload:
	MOVQ R11, length+64(FP)
	PASS(64)

columns:
	MOVQ BX, R12
	CMPQ R11, $0
	JLE  done
	VMOVDQU64 (DI), Z2
	CMPQ R11, $64
	JLE  one
	VMOVDQU64 64(DI), Z3
	CMPQ R11, $192
	JLE  two
	VMOVDQU64 128(DI), Z4
	VMOVDQU64 192(DI), Z5

four:
	NEXT_ROW
	ADD_COLUMN(0, Z2)
	ADD_COLUMN(64, Z3)
	ADD_COLUMN(128, Z4)
	ADD_COLUMN(192, Z5)
	TESTQ     R12, R12
	JNZ       four
	VMOVDQU64 Z2, (DI)
	VMOVDQU64 Z3, 64(DI)
	VMOVDQU64 Z4, 128(DI)
	VMOVDQU64 Z5, 192(DI)
	PASS(256)
	JMP       columns

two:
	NEXT_ROW
	ADD_COLUMN(0, Z2)
	ADD_COLUMN(64, Z3)
	TESTQ     R12, R12
	JNZ       two
	VMOVDQU64 Z2, (DI)
	VMOVDQU64 Z3, 64(DI)
	PASS(128)
	JMP       columns

one:
	NEXT_ROW
	ADD_COLUMN(0, Z2)
	TESTQ     R12, R12
	JNZ       one
	VMOVDQU64 Z2, (DI)

done:
	VZEROUPPER
	RET
