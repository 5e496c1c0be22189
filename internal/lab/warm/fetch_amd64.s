#include "textflag.h"

// func fetch(lines *[freeLines]uintptr)
TEXT ·fetch(SB), NOSPLIT, $0-8
	MOVQ lines+0(FP), SI

#define ONE(place) MOVQ (8*(place))(SI), AX; PREFETCHT1 (AX)
#define FOUR(place) ONE(place); ONE(place+1); ONE(place+2); ONE(place+3)
#define SIXTEEN(place) FOUR(place); FOUR(place+4); FOUR(place+8); FOUR(place+12)

	SIXTEEN(0)
	SIXTEEN(16)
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
