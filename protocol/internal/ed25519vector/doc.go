// Package ed25519vector checks the ZIP-215 batch equation of Ed25519 signatures in 8 lanes, with AVX-512 IFMA or AVX2.
// It handles only public data, so it is not constant-time. journal/vector-signature-verification.md has the argument
// that it accepts what the portable verifier accepts. On other architectures and with the purego tag, it is empty.
package ed25519vector

//go:generate go run -C ../kernelgen . -out ../ed25519vector/ifma_amd64.s ifma
//go:generate go run -C ../kernelgen . -out ../ed25519vector/avx2_amd64.s avx2
