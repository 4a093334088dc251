#include "textflag.h"

// func loadLines(address unsafe.Pointer, offset uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD offset+8(FP), R1
	PRFM (R0), PLDL1KEEP

loop:
	ADD  R0, R1, R2
	PRFM (R2), PLDL1KEEP
	SUBS $64, R1
	BGT  loop
	RET
