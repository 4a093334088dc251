//go:build !amd64 || purego

package protocol

func selectVerifier() *batchVerifier { return portableVerifier }
