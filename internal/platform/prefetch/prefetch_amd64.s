#include "textflag.h"

// func loadLines(address unsafe.Pointer, offset uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	MOVQ       offset+8(FP), BX
	PREFETCHT0 (AX)

loop:
	PREFETCHT0 (AX)(BX*1)
	SUBQ       $64, BX
	JGT        loop
	RET
