import { createHash } from 'node:crypto';
import { getElement } from '../src/errors.ts';
import { Block, decode, encode, encodeBase64, Receipt } from '../src/index.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';
import { getTestAddress, getTestSigner, TestChain } from '../test/support/test-chain.ts';
import type { BenchmarkInput } from './measure.ts';

/** Returns a generated network of 20,000 checkers and 100 buckets, with blocks of 5,000 transactions. */
export function generateInput(receiptCount: number): BenchmarkInput {
  const testChain = new TestChain({ checkerCount: 20_000, bucketCount: 100, hasProducer: true });
  const fields = { senderKey: getTestSigner(0).publicKey, recipient: getTestAddress(1), amount: 1n, fee: 0n, expiry: 1000n, memo: new Uint8Array(16), signature: new Uint8Array(64) };
  const transfers = Array.from({ length: 5000 }, (_, nonce) => ({ ...fields, nonce: BigInt(nonce) }));
  const block = testChain.buildBlock(testChain.genesisBlock, transfers);
  const { certificate, proof } = getElement(testChain.buildReceipts(block, ({ nonce }) => nonce === 0n), 0);
  const generateReceipts = (silentShare: number) => Array.from({ length: receiptCount }, (_, index) => {
    const isSigner = Array.from({ length: 20_000 }, (_, checker) => createHash('sha256').update(`${index} ${checker}`).digest().readUInt32BE() >= silentShare * 2 ** 32);
    // Numbers that are 2 apart need no parent hash to be consistent.
    const header = { ...certificate.header, timestampMs: 2n, number: BigInt(2 * index + 2), height: BigInt(2 * index + 2) };
    return encodeBase64(encode(Receipt, { certificate: testChain.certifyHeader(header, (checker) => getElement(isSigner, checker)), proof }));
  });
  return { genesisHash: testChain.chain.id, genesis: encodeBase64(testChain.genesisBytes), receipts: { 'no stake silent': generateReceipts(0), '30% of stake silent': generateReceipts(0.3) } };
}

/** Returns the first receipt of each of a producer's latest blocks that have transactions. */
export async function downloadInput(producerUrl: string, receiptCount: number): Promise<BenchmarkInput> {
  const downloadBytes = async (path: string) => {
    const response = await fetch(producerUrl + path);
    if (!response.ok) throw new Error(`GET ${producerUrl}${path}: HTTP ${response.status}`);
    return Buffer.from(await response.arrayBuffer());
  };
  const status = JSON.parse(String(await downloadBytes('/v1/status'))) as { chain_id: string; final_number: number };
  const receipts: string[] = [];
  for (let number = status.final_number; number > 0 && receipts.length < receiptCount; number--) {
    const [transaction] = decode(Block, await downloadBytes(`/v1/blocks/${number}?format=binary`)).transactions;
    if (transaction) receipts.push((JSON.parse(String(await downloadBytes(`/v1/transactions/${computeTransferId(status.chain_id, transaction.transfer)}`))) as { receipt: string }).receipt);
  }
  return { genesisHash: status.chain_id, genesis: encodeBase64(await downloadBytes('/v1/genesis')), receipts: { [producerUrl]: receipts } };
}
