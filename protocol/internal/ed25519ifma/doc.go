// Package ed25519ifma checks the ZIP-215 batch equation of Ed25519 signatures with 8-lane AVX-512 IFMA arithmetic.
// It handles only public data, so it is not constant-time. journal/vector-signature-verification.md has the argument
// that it accepts what the portable verifier accepts. On other architectures and with the purego tag, it is empty.
package ed25519ifma

//go:generate go run -C ../kernelgen . -out ../ed25519ifma/kernels_amd64.s ed25519ifma
