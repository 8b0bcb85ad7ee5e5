#include "textflag.h"

#define COMPARE(offset, result) \
	MOVOU    offset(SI), X0; \
	MOVOU    offset(DI), X1; \
	PCMPEQB  X1, X0;         \
	PMOVMSKB X0, result

// func compareWindows(a, b *[windowSize]byte) uint64
TEXT ·compareWindows(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	COMPARE(0, AX)
	COMPARE(16, BX)
	COMPARE(32, CX)
	COMPARE(48, DX)
	SHLQ $16, BX
	SHLQ $32, CX
	SHLQ $48, DX
	ORQ  BX, AX
	ORQ  DX, CX
	ORQ  CX, AX
	MOVQ AX, ret+16(FP)
	RET
