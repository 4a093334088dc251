// Turns the JSON answers of endpoints into verified values. Only the encoded proofs are read: other fields are claims.
import { decodeBase64, type Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import { decode, type Codec } from '../protocol/codec.ts';
import { verifyAccountProof, verifyTransactionProof, type VerifiedAccount, type VerifiedReceipt } from '../protocol/receipt.ts';
import { AccountProof, Certificate, Receipt, TransactionProof } from '../protocol/structures.ts';
import { getArrayField, getField } from './endpoint.ts';
import { sleep } from './timers.ts';
import type { Verifier } from './verifier.ts';

/** Decodes a base64 property of untrusted JSON. */
export function decodeField<T>(codec: Codec<T>, json: unknown, name: string): T {
  return decode(codec, decodeBase64(getField(json, name)));
}

/** Verifies a decoded receipt. */
export async function verifyReceipt(verifier: Verifier, { certificate, proof }: Receipt): Promise<VerifiedReceipt> {
  return verifyTransactionProof(verifier.chain, await verifier.verifyCertificate(certificate), proof);
}

/** Verifies the `certificate` property of an answer. */
export function verifyCertificateAnswer(verifier: Verifier, json: unknown): Promise<FinalBlock> {
  return verifier.verifyCertificate(decodeField(Certificate, json, 'certificate'));
}

/** Verifies an answer of GET /v1/transactions/{id}. It returns undefined if the answer has no receipt. */
export async function verifyTransactionAnswer(verifier: Verifier, json: unknown, id: Hex): Promise<VerifiedReceipt | undefined> {
  if (getField(json, 'receipt') === undefined) return undefined;
  const receipt = await verifyReceipt(verifier, decodeField(Receipt, json, 'receipt'));
  requireValid(receipt.id === id, `the receipt is of transfer ${receipt.id}, expected ${id}`);
  return receipt;
}

/** Verifies an answer of GET /v1/accounts/{address}. */
export async function verifyAccountAnswer(verifier: Verifier, json: unknown, address: Hex): Promise<VerifiedAccount> {
  const proof = decodeField(AccountProof, json, 'proof');
  requireValid(proof.address === address, `the proof is of account ${proof.address}, expected ${address}`);
  return verifyAccountProof(verifier.chain, await verifier.verifyCertificate(decodeField(Certificate, json, 'certificate')), proof);
}

/** Pairs each proof in a transaction list of at most `maxLength` results with its certificate. The receipts are unverified. */
export function decodeTransactionList(json: unknown, maxLength: number): Receipt[] {
  const certificates = getArrayField(json, 'certificates', maxLength).map((element) => decodeField(Certificate, element, 'certificate'));
  return getArrayField(json, 'results', maxLength).filter((result) => getField(result, 'proof') !== undefined).map((result) => {
    const certificate = certificates.find(({ header }) => Number(header.number) === getField(result, 'number'));
    requireValid(certificate, 'a result has no certificate');
    return { certificate, proof: decodeField(TransactionProof, result, 'proof') };
  });
}

/** Verifies a page of the transactions of `address`. It yields to the event loop between receipts. */
export async function verifyHistoryAnswer(verifier: Verifier, json: unknown, address: Hex, maxLength: number): Promise<VerifiedReceipt[]> {
  const receipts: VerifiedReceipt[] = [];
  for (const unverified of decodeTransactionList(json, maxLength)) {
    const receipt = await verifyReceipt(verifier, unverified);
    const { id, sender, transfer, result, block } = receipt;
    requireValid(sender === address || transfer.recipient === address, `transfer ${id} is neither from nor to ${address}`);
    requireValid(block.header.number <= (receipts[receipts.length - 1] ?? receipt).block.header.number, 'the transactions are not newest first');
    // A listed transfer may be skipped in several blocks, but has one last word.
    if (result === 'skipped') continue;
    requireValid(!receipts.some((other) => other.id === id), `transfer ${id} is repeated`);
    receipts.push(receipt);
    await sleep(0);
  }
  return receipts;
}
