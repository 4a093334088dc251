/*
 * The bucketchain verifier as a C library. Build it in the repository root with
 *   go build -tags=nohashtree -buildmode=c-shared -o libbucketchain.so ./sdk/native/libbucketchain
 * or with -buildmode=c-archive. docs/protocol.md has the encodings.
 *
 * Every function is synchronous and thread-safe, and keeps no pointer to its arguments. `key` has 32 bytes: the genesis
 * hash of an open chain, or the hash of one of its epochs, which also stands for the earlier ones. Integers are big-endian.
 *
 * A function returns 0 and puts its result in `output`. Or it returns 1, and `output` holds an error message without a
 * terminating zero. The message starts with a code and a colon: invalid_encoding, invalid_proof, unknown_epoch,
 * wrong_chain, invalid_argument or internal. In both cases the caller passes `output` to bucketchain_free_buffer.
 * `output` may be NULL.
 */
#ifndef BUCKETCHAIN_H
#define BUCKETCHAIN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct {
  uint8_t *data;
  size_t size;
} bucketchain_buffer;

/* A byte that the library only reads. */
typedef const uint8_t bucketchain_input;

/* Verifies the base64 of a LightGenesis against the pinned hash `key`. The result is the LightGenesis without its checker keys. */
int bucketchain_open_chain(bucketchain_input *key, bucketchain_input *genesis_base64, size_t size, bucketchain_buffer *output);

/* Frees the chain with all of its epochs. */
int bucketchain_close_chain(bucketchain_input *key, bucketchain_buffer *output);

/*
 * Verifies the EpochProof of the epoch after `key`. The result is that epoch's hash, its u32 checker count, and its
 * EpochRecord without the removed and added checkers.
 */
int bucketchain_apply_epoch_proof(bucketchain_input *key, bucketchain_input *proof, size_t size, bucketchain_buffer *output);

/*
 * The same for the base64 of a stored EpochRecord. It verifies no signature, so compare the hash of the last restored
 * epoch with one that bucketchain_apply_epoch_proof has returned.
 */
int bucketchain_restore_epoch(bucketchain_input *key, bucketchain_input *record_base64, size_t size, bucketchain_buffer *output);

/* Verifies a Certificate. The result is the u32 count of draw 0 signers in the pool, then in each bucket's draw 0 committee. */
int bucketchain_verify_certificate(bucketchain_input *key, bucketchain_input *certificate, size_t size, bucketchain_buffer *output);

/* Verifies a Receipt. The result is its transfer's ID, then 1 for executed, 2 for failed or 3 for skipped. Money moved only with 1. */
int bucketchain_verify_receipt(bucketchain_input *key, bucketchain_input *receipt, size_t size, bucketchain_buffer *output);

/*
 * Verifies that exactly the named checkers of the epoch `key` signed a message, and checks no quorum. `claim` is the
 * 96-byte signature, a bitmap of the whole pool, and the message.
 */
int bucketchain_verify_checker_signature(bucketchain_input *key, bucketchain_input *claim, size_t size, bucketchain_buffer *output);

/* Frees the bytes of `buffer`, and empties it. */
void bucketchain_free_buffer(bucketchain_buffer *buffer);

#ifdef __cplusplus
}
#endif

#endif
