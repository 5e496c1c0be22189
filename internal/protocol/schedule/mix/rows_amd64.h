// The body of both functions in rows_amd64.s. A column's sum is in one Z register, or else in two Y registers.
	MOVQ work+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ width+16(FP), R13
	MOVQ lengths+24(FP), R10
	MOVQ which+32(FP), BX
	MOVQ plain+40(FP), R12
	MOVQ factors+48(FP), R8
	MOVQ products+56(FP), R9

	// The coefficients go first and alone, since each row may change the next one's factor. A plain row's are all 0.
	LOAD(0, Z2, Y2, Y3)
	ANDNQ     BX, R12, R12

coefficients:
	LZCNTQ       R12, AX
	JCS          measure
	XORQ         $63, AX
	BTRQ         AX, R12
	MOVBQZX      (R8)(AX*1), CX
	LOAD_FACTOR
	IMULQ        R13, AX
	ADDQ         SI, AX
	PREFETCHT0   64(AX)
	PREFETCHT0   128(AX)
	ADD_COLUMN(0, Z2, Y2, Y3)
	STORE(0, Z2, Y2, Y3)
	JMP          coefficients

measure:
	XORQ R11, R11
	MOVQ BX, R12

lengths:
	LZCNTQ  R12, AX
	JCS     payload
	XORQ    $63, AX
	BTRQ    AX, R12
	MOVWQZX (R10)(AX*2), DX
	MOVBQZX (R8)(AX*1), CX
	TESTQ   CX, CX
	CMOVQEQ CX, DX
	CMPQ    DX, R11
	CMOVQGT DX, R11
	CMPQ    R11, longest+64(FP)
	JLT     lengths

	// The payload's sums stay in registers, a few columns at a time. R11 counts the bytes that are left.
payload:
	MOVQ R11, length+72(FP)
	PASS(64)

columns:
	MOVQ BX, R12
	CMPQ R11, $0
	JLE  done
	LOAD(0, Z2, Y2, Y3)
	CMPQ R11, $64
	JLE  one
	LOAD(64, Z3, Y4, Y5)
	CMPQ R11, $192
	JLE  two
	LOAD(128, Z4, Y6, Y7)
	LOAD(192, Z5, Y8, Y9)

four:
	NEXT_ROW
	ADD_COLUMN(0, Z2, Y2, Y3)
	ADD_COLUMN(64, Z3, Y4, Y5)
	ADD_COLUMN(128, Z4, Y6, Y7)
	ADD_COLUMN(192, Z5, Y8, Y9)
	TESTQ     R12, R12
	JNZ       four
	STORE(0, Z2, Y2, Y3)
	STORE(64, Z3, Y4, Y5)
	STORE(128, Z4, Y6, Y7)
	STORE(192, Z5, Y8, Y9)
	PASS(256)
	JMP       columns

two:
	NEXT_ROW
	ADD_COLUMN(0, Z2, Y2, Y3)
	ADD_COLUMN(64, Z3, Y4, Y5)
	TESTQ     R12, R12
	JNZ       two
	STORE(0, Z2, Y2, Y3)
	STORE(64, Z3, Y4, Y5)
	PASS(128)
	JMP       columns

one:
	NEXT_ROW
	ADD_COLUMN(0, Z2, Y2, Y3)
	TESTQ     R12, R12
	JNZ       one
	STORE(0, Z2, Y2, Y3)

done:
	VZEROUPPER
	RET
