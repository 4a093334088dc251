import type { Hex } from '../bytes.ts';
import { createDeadline, waitForAbort } from '../client/timers.ts';
import { BucketchainError, getElement } from '../errors.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import type { Transfer, TransferFields, UnsignedTransfer } from '../protocol/structures.ts';
import { requestSignature, type Signer, type SigningContext } from '../protocol/transfer.ts';
import { MAX_SPONSORSHIP_COUNT, requestSponsorKey, requestSponsorships, type Sponsor } from './sponsor.ts';

/** How long one operation signs. With a slow signer the other payments stay queued, so that no transfer expires before it is sent. */
const MAX_SIGNING_DURATION_MS = 5000;

/** Stands for a key on another machine, which signs a transfer that was built earlier. */
export interface OfflineSigner extends Signer {
  /** Names the only payment that the key signs. */
  readonly idempotencyKey: string;
  /** Is present once the key has signed. */
  readonly signedTransfer?: Transfer;
  /** The least nonce of a transfer that is being built. */
  readonly minNonce?: bigint;
  /** Replaces the wallet's default lifetime of a transfer. */
  readonly defaultLifetimeMs?: number;
  /** Returns the transfer to send in place of `draft`, or throws. `account` is the sender's last proven state. */
  replaceDraft(draft: UnsignedTransfer, account: VerifiedAccount | undefined): UnsignedTransfer;
}

export const isOfflineSigner = (signer: Signer): signer is OfflineSigner => 'replaceDraft' in signer;

/** Returns the results of `operation` for the first of `values`, as many as fit in `durationMs` and at least one. */
async function mapWithinDuration<T, R>(values: T[], durationMs: number, operation: (value: T, index: number) => Promise<R>): Promise<R[]> {
  const [results, startMs]: [R[], number] = [[], performance.now()];
  for (const [index, value] of values.entries()) {
    results.push(await operation(value, index));
    if (performance.now() - startMs > durationMs) break;
  }
  return results;
}

/** The wallet holds its storage's lock meanwhile, so it abandons a signer that has not answered when `signal` aborts. */
async function requestSignatureUntilAbort(signer: Signer, context: SigningContext, signal: AbortSignal): Promise<Uint8Array> {
  const scope = createDeadline(Infinity, signal);
  const abandonSigner = () => Promise.reject(new BucketchainError('unavailable', 'the wait ended before the signer answered, and nothing was sent'));
  const signMessage = (message: Uint8Array) => Promise.race([signer.signMessage(message, context, scope.signal), waitForAbort(scope.signal).then(abandonSigner)])
    // A signer that closes its prompt at the abort has not declined.
    .catch((error: unknown) => {
      if (signal.aborted) return abandonSigner();
      throw error;
    });
  return requestSignature(signer, context, signMessage).finally(scope.cancel);
}

/** Signs the first of `drafts`, which is not empty. A sponsored transfer needs two signatures of `signer`, and the one that can execute it comes last. */
export async function signDrafts(chainId: Hex, drafts: TransferFields[], signer: Signer, sponsor: Sponsor | undefined, account: VerifiedAccount | undefined, signal: AbortSignal): Promise<Transfer[]> {
  const sponsorKey = sponsor && (await requestSponsorKey(sponsor, chainId, signer.publicKey));
  const transfers = drafts
    .map((draft): UnsignedTransfer => (sponsorKey === undefined ? draft : { ...draft, kind: 'sponsored', sponsorKey }))
    .map((draft) => (isOfflineSigner(signer) ? signer.replaceDraft(draft, account) : draft));
  const addSignature = async (transfer: UnsignedTransfer): Promise<Transfer> => ({ ...transfer, signature: await requestSignatureUntilAbort(signer, { purpose: 'transfer', chainId, transfer }, signal) });
  if (!sponsor) return mapWithinDuration(transfers, MAX_SIGNING_DURATION_MS, addSignature);
  const requests = await mapWithinDuration(transfers.slice(0, MAX_SPONSORSHIP_COUNT), MAX_SIGNING_DURATION_MS / 2, async (transfer) => (
    { transfer, signature: await requestSignatureUntilAbort(signer, { purpose: 'sponsorship request', chainId, transfer }, signal) }));
  const signatures = await requestSponsorships(sponsor, chainId, requests);
  return mapWithinDuration(requests, Infinity, async ({ transfer }, index) => ({ ...(await addSignature(transfer)), sponsorSignature: getElement(signatures, index) }));
}
