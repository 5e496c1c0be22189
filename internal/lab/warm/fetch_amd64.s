#include "textflag.h"

// func fetch(origin uintptr, lines *batch)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ origin+0(FP), DI
	MOVQ lines+8(FP), SI

#define ONE(place) MOVLQSX (4*(place))(SI), AX; SHLQ $6, AX; PREFETCHT1 (DI)(AX*1)
#define FOUR(place) ONE(place); ONE(place+1); ONE(place+2); ONE(place+3)

	FOUR(0)
	FOUR(4)
	FOUR(8)
	FOUR(12)
	RET

// func fetchRange(from, to uintptr)
TEXT ·fetchRange(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ to+8(FP), BX
	ANDQ $-64, AX

line:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        line
	RET
