// Turns the JSON answers of endpoints into verified values. Only the encoded proofs are read: other fields are claims.
import type { Hex } from '../bytes.ts';
import { requireCondition, requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import { verifyAccountProof, verifyTransactionProof, type VerifiedAccount, type VerifiedReceipt } from '../protocol/receipt.ts';
import { AccountProof, Certificate, Receipt, TransactionProof } from '../protocol/structures.ts';
import { decodeField, getArrayField, getField, type Endpoint, type RequestOptions } from './endpoint.ts';
import type { Verifier } from './verifier.ts';

/** Verifies a decoded receipt. */
export async function verifyReceipt(verifier: Verifier, { certificate, proof }: Receipt, options?: RequestOptions): Promise<VerifiedReceipt> {
  const block = await verifier.verifyCertificate(certificate, options);
  return verifyTransactionProof(verifier.chain, block, proof);
}

/** Verifies the `certificate` property of an answer. */
export function verifyCertificateAnswer(verifier: Verifier, json: unknown, options?: RequestOptions): Promise<FinalBlock> {
  return verifier.verifyCertificate(decodeField(Certificate, json, 'certificate'), options);
}

/** Verifies an answer of GET /v1/transactions/{id}. It returns undefined if the answer has no receipt. */
export async function verifyTransactionAnswer(verifier: Verifier, json: unknown, id: Hex, options?: RequestOptions): Promise<VerifiedReceipt | undefined> {
  if (getField(json, 'receipt') === undefined) return undefined;
  const receipt = await verifyReceipt(verifier, decodeField(Receipt, json, 'receipt'), options);
  requireValid(receipt.id === id, `the receipt is of transfer ${receipt.id}, expected ${id}`);
  return receipt;
}

/** Returns the account that `endpoint` proves, or throws `stale` if that is of a block before `minNumber`. */
export async function readAccount(verifier: Verifier, endpoint: Endpoint, address: Address, minNumber: bigint, options?: RequestOptions): Promise<VerifiedAccount> {
  const json = await endpoint.requestJson(`/v1/accounts/${convertAddressToHex(address)}?allow_stale=true`, options);
  const account = await verifyAccountAnswer(verifier, json, address, minNumber, options);
  return getField(json, 'stale') === true ? { ...account, isStale: true } : account;
}

/** Verifies the `proof` and `certificate` properties of an answer, as `readAccount` does. */
export async function verifyAccountAnswer(verifier: Verifier, json: unknown, address: Address, minNumber: bigint, options?: RequestOptions): Promise<VerifiedAccount> {
  const proof = decodeField(AccountProof, json, 'proof');
  requireValid(proof.address === address, `the proof is of account ${proof.address}, expected ${address}`);
  const block = await verifyCertificateAnswer(verifier, json, options);
  const account = verifyAccountProof(verifier.chain, block, proof);
  requireMinNumber(account.number, minNumber);
  return account;
}

/** Returns the latest block of `endpoint`, or throws `stale` if that is before `minNumber`. */
export async function readLatestBlock(verifier: Verifier, endpoint: Endpoint, minNumber: bigint, options?: RequestOptions): Promise<FinalBlock> {
  const block = await verifyCertificateAnswer(verifier, await endpoint.requestJson('/v1/certificates/latest', options), options);
  requireMinNumber(block.header.number, minNumber);
  return block;
}

function requireMinNumber(number: bigint, minNumber: bigint): void {
  requireCondition(number >= minNumber, 'stale', `the answer is of number ${number}, expected at least ${minNumber}`);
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
