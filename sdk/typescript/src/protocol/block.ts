import { requireValid } from '../errors.ts';
import { computeResultRoot } from './bucket.ts';
import type { FinalBlock } from './certificate.ts';
import { getEpoch, type Chain } from './chain.ts';
import { hashDescriptor, hashHeader } from './hashes.ts';
import { computeMerkleRoot } from './merkle.ts';
import type { Block, Descriptor, Transaction } from './structures.ts';
import { checkTransactionFormat } from './transfer.ts';

/** Verifies that `body` holds the descriptors, transfers and results of `block`, and groups them by bucket. Signatures are not covered. */
export function verifyBlockBody(chain: Chain, block: Pick<FinalBlock, 'hash' | 'header'>, body: Block): { descriptor: Descriptor; transactions: Transaction[] }[] {
  const { number, descriptorRoot, transactionCount } = block.header;
  const epoch = getEpoch(chain, number);
  requireValid(hashHeader(body.header) === block.hash, `the body is not that of block ${block.hash}`);
  const hasDescriptors = body.descriptors.length === epoch.parameters.bucketCount && computeMerkleRoot(body.descriptors.map(hashDescriptor)) === descriptorRoot;
  requireValid(hasDescriptors, `the descriptors do not have the descriptor_root of number ${number}`);
  requireValid(body.transactions.length === transactionCount, `${body.transactions.length} transactions, expected ${transactionCount}`);
  for (const transaction of body.transactions) checkTransactionFormat(epoch, transaction);
  return body.descriptors.map((descriptor, bucket) => {
    const transactions = body.transactions.slice(descriptor.endIndex - descriptor.transactionCount, descriptor.endIndex);
    requireValid(computeResultRoot(chain, transactions) === descriptor.resultRoot, `the transactions of bucket ${bucket} do not have its result_root`);
    return { descriptor, transactions };
  });
}
