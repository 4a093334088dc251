import type { Hex } from '../bytes.ts';
import type { Address } from './address.ts';
import type { FinalBlock } from './certificate.ts';
import { getEpoch, type Chain, type Epoch } from './chain.ts';
import { encode } from './codec.ts';
import { computeTransferId, deriveAddress, hashDescriptor, hashResult } from './hashes.ts';
import { verifyMerklePath } from './merkle.ts';
import { splitMemo, type MemoParts } from './reference.ts';
import { Receipt, type AccountProof, type Descriptor, type DescriptorProof, type Header, type Result, type TransactionProof, type UnsignedTransfer } from './structures.ts';
import { checkTransactionFormat } from './transfer.ts';
import { deriveTrieKey, verifyMultiproof, type Account } from './trie.ts';

/** A transaction of a final block. Money moved only if `result` is `executed`. */
export interface VerifiedReceipt extends MemoParts {
  readonly id: Hex;
  readonly sender: Address;
  readonly transfer: UnsignedTransfer;
  readonly result: Result;
  /** What the sender or its sponsor paid. Only a `failed` result of version 3 has it. */
  readonly paidFee?: bigint;
  readonly bucket: number;
  /** Its index in the bucket. */
  readonly index: number;
  readonly block: FinalBlock;
  /** The encoded receipt, which anybody with the genesis can verify. */
  readonly bytes: Uint8Array;
}

/** An account in a final block. One that does not exist has balance and nonce 0. */
export interface VerifiedAccount extends Account {
  readonly address: Address;
  readonly exists: boolean;
  readonly block: FinalBlock;
  /** The last block whose transactions are all reflected. It is below `block`'s number if the proof is of a bucket's state. */
  readonly number: bigint;
  readonly proof: AccountProof;
  /** The endpoint states that the block is too old, as in a halt. */
  readonly isStale?: boolean;
}

/** Verifies that a descriptor is at index `bucket` in the block of `header`, and returns it. */
export function verifyDescriptor({ parameters }: Epoch, header: Header, bucket: number, { descriptor, path }: DescriptorProof): Descriptor {
  verifyMerklePath(header.descriptorRoot, hashDescriptor(descriptor), bucket, parameters.bucketCount, path);
  return descriptor;
}

/** Verifies that a transaction is in `block`, or throws `invalid_proof`. */
export function verifyTransactionProof(chain: Chain, block: FinalBlock, proof: TransactionProof): VerifiedReceipt {
  const { transfer, result, paidFee, bucket } = proof;
  const epoch = getEpoch(chain, block.header.number);
  checkTransactionFormat(epoch, proof);
  const descriptor = verifyDescriptor(epoch, block.header, bucket, proof.descriptorProof);
  const id = computeTransferId(chain.id, transfer);
  verifyMerklePath(descriptor.resultRoot, hashResult(id, proof), proof.index, descriptor.transactionCount, proof.path);
  return { id, sender: deriveAddress(transfer.senderKey), transfer, ...splitMemo(transfer.memo), result, ...(paidFee !== undefined && { paidFee }), bucket, index: proof.index, block, bytes: encode(Receipt, { certificate: block.certificate, proof }) };
}

/** Verifies an account, or its absence, in `block`. The caller compares the result's address with the one that it asked for. */
export function verifyAccountProof(chain: Chain, block: FinalBlock, proof: AccountProof): VerifiedAccount {
  const { address, afterBucket, trieProof } = proof;
  const { header } = block;
  const { stateRoot } = afterBucket ? verifyDescriptor(getEpoch(chain, header.number), header, afterBucket.bucket, afterBucket.descriptorProof) : header;
  const key = deriveTrieKey(address);
  const account = verifyMultiproof(stateRoot, [key], trieProof).accounts.get(key);
  return { address, exists: account !== undefined, balance: 0n, nonce: 0n, ...account, block, proof, number: afterBucket ? header.number - 1n : header.number };
}

/** Reports whether the account of a transfer's sender proves that the transfer never executed and never can. */
export function isProvablyExpired(transfer: UnsignedTransfer, sender: VerifiedAccount): boolean {
  return sender.address === deriveAddress(transfer.senderKey) && sender.number >= transfer.expiry && sender.nonce <= transfer.nonce;
}
