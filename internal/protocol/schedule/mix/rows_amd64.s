#include "textflag.h"

// func addRowsGFNI(work, rows *byte, width int, lengths *[Size]uint16, which uint64, factors *[Size]byte, matrices *[256]uint64) (length int)
TEXT ·addRowsGFNI(SB), NOSPLIT, $0-64
	MOVQ work+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ lengths+24(FP), R10
	MOVQ which+32(FP), BX
	MOVQ factors+40(FP), R8
	MOVQ matrices+48(FP), R9
	XORQ R11, R11

row:
	LZCNTQ       BX, AX
	JCS          done
	XORQ         $63, AX
	BTRQ         AX, BX
	MOVBQZX      (R8)(AX*1), CX
	TESTQ        CX, CX
	JZ           row
	VPBROADCASTQ (R9)(CX*8), Z2
	MOVWQZX      (R10)(AX*2), DX
	CMPQ         DX, R11
	CMOVQGT      DX, R11
	IMULQ        width+16(FP), AX
	ADDQ         SI, AX
	XORQ         CX, CX

column:
	VMOVDQU64      (AX)(CX*1), Z1
	VGF2P8AFFINEQB $0, Z2, Z1, Z1
	VPXORQ         (DI)(CX*1), Z1, Z1
	VMOVDQU64      Z1, (DI)(CX*1)
	ADDQ           $64, CX
	CMPQ           CX, DX
	JLT            column
	JMP            row

done:
	MOVQ R11, length+56(FP)
	VZEROUPPER
	RET
