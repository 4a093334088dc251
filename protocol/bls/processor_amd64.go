package bls

// Unless it is built with __BLST_PORTABLE__, blst runs ADX instructions in a C constructor, before any Go code.
// Only CGO_CFLAGS can define that macro for another module, so this earlier constructor names the cause and the fix.

/*
#ifndef __BLST_PORTABLE__
#include <cpuid.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((constructor(101))) static void require_adx(void) {
	unsigned eax, ebx, ecx, edx;
	if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) || !(ebx & bit_ADX)) {
		fputs("bucketchain: this processor lacks the ADX instructions that this build needs; "
			"use a release archive, or build with CGO_CFLAGS='-O2 -D__BLST_PORTABLE__'\n", stderr);
		exit(1);
	}
}
#endif
*/
import "C"
