//go:build !amd64 || purego

package protocol

func selectVerifier() (_ *batchVerifier, minCount int) { return portableVerifier, 0 }
