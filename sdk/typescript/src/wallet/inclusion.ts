// The requests that a wallet makes to checkers when producers do not serve it.
import { encodeBase64, type Hex } from '../bytes.ts';
import { readAccount, verifyTransactionAnswer } from '../client/answers.ts';
import { decodeField, type Endpoint } from '../client/endpoint.ts';
import { requestWithFailover } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError, requireValid } from '../errors.ts';
import { encode, MAX_U64 } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress, hashListSet } from '../protocol/hashes.ts';
import type { VerifiedInclusionList } from '../protocol/lists.ts';
import type { VerifiedAccount, VerifiedReceipt } from '../protocol/receipt.ts';
import { AccountProof, Certificate, InclusionList, Transfer } from '../protocol/structures.ts';
import { signTransfer, type Signer } from '../protocol/transfer.ts';

/** The longest wait that a server accepts. */
export const MAX_SERVER_WAIT_MS = 30_000;

/** Returns the `timeout` of a long poll of 6 blocks, and at least 3 s. A list forms within 2 s and resolves within 4 blocks. */
function computeWaitMs({ chain }: LightClient): number {
  return Math.min(6 * Math.max(chain.parameters.blockIntervalMs, 500), MAX_SERVER_WAIT_MS);
}

/** Returns a verified inclusion list that holds `transfer`. `funds`, the sender's account, gives it priority when lists are full. */
export async function requestInclusionList(client: LightClient, checker: Endpoint, transfer: Transfer, funds?: VerifiedAccount, signal?: AbortSignal): Promise<VerifiedInclusionList> {
  const waitMs = computeWaitMs(client);
  const body = {
    transaction: encodeBase64(encode(Transfer, transfer)),
    ...(funds && { funds_certificate: encodeBase64(encode(Certificate, funds.block.certificate)), funds_proof: encodeBase64(encode(AccountProof, funds.proof)) }),
  };
  const answer = await checker.requestJson(`/v1/inclusion-lists?timeout=${waitMs}ms`, { body, signal, extraTimeoutMs: waitMs });
  const list = await client.verifier.verifyInclusionList(decodeField(InclusionList, answer, 'list'), checker, signal);
  const id = computeTransferId(client.chain.id, transfer);
  requireValid(list.transactionIds.includes(id), `the inclusion list lacks transfer ${id}`);
  return list;
}

/** Throws `deadline_missed` if the final headers up to the deadline prove that none resolved `list`. */
export async function checkDeadline(client: LightClient, { hash, slot, deadline }: VerifiedInclusionList, signal: AbortSignal): Promise<void> {
  const depth = BigInt(Math.max(client.chain.parameters.pipelineDepth, 1));
  for (let number = deadline; number >= slot + 4n; number--) {
    const { resolvedListsHash } = (await client.getBlock(number, signal)).header;
    const listSet = resolvedListsHash === hashListSet([]) ? [] : (await client.getBlock(number - depth, signal)).certificate.listSet;
    // The endpoint may serve another certificate than the named one.
    if (hashListSet(listSet) !== resolvedListsHash || listSet.includes(hash)) return;
  }
  throw new BucketchainError('deadline_missed', `the checkers broke the promise of inclusion list ${hash}: number ${deadline} is final and no block resolved it`);
}

/** Waits for the receipt of a transfer that `checker` listed. */
export async function waitForListedReceipt(client: LightClient, checker: Endpoint, id: Hex, signal?: AbortSignal): Promise<VerifiedReceipt | undefined> {
  const waitMs = computeWaitMs(client);
  return verifyTransactionAnswer(client.verifier, await checker.requestJson(`/v1/transactions/${id}?wait=final&timeout=${waitMs}ms`, { signal, extraTimeoutMs: waitMs }), id, { signal });
}

/**
 * Reads the signer's account without a producer, in about 5 blocks. A checker proves the sender of a transfer that it
 * listed, so this lists one with nonce 2^64 - 1, which is `skipped` in every state.
 */
export async function readAccountThroughCheckers(client: LightClient, signer: Signer, signal?: AbortSignal): Promise<VerifiedAccount> {
  const { chain, latestHeader } = client;
  const address = deriveAddress(signer.publicKey);
  const probe = await signTransfer(chain.id, signer, { recipient: address, amount: 1n, fee: chain.parameters.minFee, nonce: MAX_U64, expiry: latestHeader.number + 1000n, memo: new Uint8Array() });
  return requestWithFailover([client.checkers], async (checker, options) => {
    await requestInclusionList(client, checker, probe, undefined, options.signal);
    await waitForListedReceipt(client, checker, computeTransferId(chain.id, probe), options.signal);
    return readAccount(client.verifier, checker, address, latestHeader.number, options);
  }, { signal });
}
