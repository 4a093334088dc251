// Command libbucketchain is package verifier as a C library. bucketchain.h documents it, and the C compiler checks each
// exported function against that header.
package main

// #include <stdlib.h>
// #include "bucketchain.h"
import "C"

import (
	"fmt"
	"unsafe"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/sdk/native/verifier"
)

// maxInputSize exceeds the base64 of the largest light genesis.
const maxInputSize = 256 << 20

var sharedVerifier = verifier.NewVerifier()

func main() {}

// callMethod passes views of the caller's memory to method, and copies its result or error to output.
func callMethod(method func(key, input []byte) ([]byte, error), key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) (status C.int) {
	var result []byte
	var err error
	if key == nil || input == nil && size > 0 || size > maxInputSize {
		err = fmt.Errorf("invalid_argument: the key or the input is NULL, or the size %d exceeds %d", size, maxInputSize)
	} else {
		result, err = method(unsafe.Slice((*byte)(key), len(protocol.Hash{})), unsafe.Slice((*byte)(input), size))
	}
	if err != nil {
		result, status = []byte(err.Error()), 1
	}
	if output != nil {
		*output = C.bucketchain_buffer{data: (*C.uint8_t)(C.CBytes(result)), size: C.size_t(len(result))}
	}
	return status
}

// acceptText adapts a method that takes base64, without a copy.
func acceptText(method func(key []byte, text string) ([]byte, error)) func(key, input []byte) ([]byte, error) {
	return func(key, input []byte) ([]byte, error) {
		return method(key, unsafe.String(unsafe.SliceData(input), len(input)))
	}
}

//export bucketchain_open_chain
func bucketchain_open_chain(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(acceptText(sharedVerifier.OpenChain), key, input, size, output)
}

//export bucketchain_close_chain
func bucketchain_close_chain(key *C.bucketchain_input, output *C.bucketchain_buffer) C.int {
	return callMethod(func(key, _ []byte) ([]byte, error) { return nil, sharedVerifier.CloseChain(key) }, key, nil, 0, output)
}

//export bucketchain_apply_epoch_proof
func bucketchain_apply_epoch_proof(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(sharedVerifier.ApplyEpochProof, key, input, size, output)
}

//export bucketchain_restore_epoch
func bucketchain_restore_epoch(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(acceptText(sharedVerifier.RestoreEpoch), key, input, size, output)
}

//export bucketchain_verify_certificate
func bucketchain_verify_certificate(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(sharedVerifier.VerifyCertificate, key, input, size, output)
}

//export bucketchain_verify_receipt
func bucketchain_verify_receipt(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(sharedVerifier.VerifyReceipt, key, input, size, output)
}

//export bucketchain_verify_checker_signature
func bucketchain_verify_checker_signature(key, input *C.bucketchain_input, size C.size_t, output *C.bucketchain_buffer) C.int {
	return callMethod(func(key, claim []byte) ([]byte, error) { return nil, sharedVerifier.VerifyCheckerSignature(key, claim) }, key, input, size, output)
}

//export bucketchain_free_buffer
func bucketchain_free_buffer(buffer *C.bucketchain_buffer) {
	if buffer != nil {
		C.free(unsafe.Pointer(buffer.data))
		*buffer = C.bucketchain_buffer{}
	}
}
