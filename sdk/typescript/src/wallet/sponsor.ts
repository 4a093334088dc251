// A sponsor signs before the sender does, so it never holds a transfer that can execute, and its refusal leaves no trace.
import { decodeBase64, encodeBase64, parseHash, type Hex } from '../bytes.ts';
import { Endpoint, EndpointError, getArrayField, getField } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError, describeError, getElement, hasErrorCode, requireCondition } from '../errors.ts';
import { encode } from '../protocol/codec.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import { Transfer, type UnsignedTransfer } from '../protocol/structures.ts';
import { buildSignedMessage, requestSignature, verifyEd25519, type Signer } from '../protocol/transfer.ts';

/** The most requests in one call of a Sponsor. */
export const MAX_SPONSORSHIP_COUNT = 1000;

/** Bounds how long a key sponsor misses a debit that it did not sign. */
const MAX_BALANCE_AGE_MS = 1000;

/** An unsigned transfer that names the sponsor, with the sender's signature of the purpose `sponsorship request`. */
export interface SponsorshipRequest {
  readonly transfer: UnsignedTransfer;
  readonly signature: Uint8Array;
}

/**
 * Pays the fees of a wallet, from protocol version 3 on. It need not be trusted. Its calls hold the storage's lock, so they need a timeout.
 * After a BucketchainError with the code `unavailable` the payments wait in the queue. Any other error is a refusal.
 */
export interface Sponsor {
  getPublicKey(chainId: Hex): Hex | Promise<Hex>;
  /** Returns the sponsor's signature for each of 1 to 1,000 requests, or throws for all. */
  signSponsorships(chainId: Hex, requests: SponsorshipRequest[]): Promise<Uint8Array[]>;
}

/** Returns the client of the `bucketchain sponsor` service at `url`. `timeoutMs` bounds each request. */
export function createHttpSponsor(url: string, { timeoutMs = 5000, fetch: fetchUrl }: { timeoutMs?: number; fetch?: typeof fetch } = {}): Sponsor {
  const endpoint = new Endpoint(url, 'url', timeoutMs, fetchUrl);
  let publicKey: Hex | undefined;
  return {
    async getPublicKey(chainId) {
      if (publicKey !== undefined) return publicKey;
      const answer = await endpoint.requestJson('/v1/sponsor');
      requireCondition(getField(answer, 'chain_id') === chainId, 'sponsor_refused', `${endpoint.url} does not serve chain ${chainId}`);
      return (publicKey = parseHash(getField(answer, 'public_key') as string, 'public_key'));
    },
    async signSponsorships(_, requests) {
      const body = { requests: requests.map(({ transfer, signature }) => ({ transfer: encodeBase64(encode(Transfer, { ...transfer, signature: new Uint8Array(64) })), signature: encodeBase64(signature) })) };
      try {
        return getArrayField(await endpoint.requestJson('/v1/sponsorships', { body }), 'signatures', requests.length).map(decodeBase64);
      } catch (error) {
        // The service may have a new key.
        publicKey = undefined;
        throw error;
      }
    },
  };
}

/** Returns a sponsor that pays from the account of `signer`, without any limit but its balance. */
export function createKeySponsor(client: LightClient, signer: Signer): Sponsor {
  const address = deriveAddress(signer.publicKey);
  /** `balance` is that of the last successful read, and `signedFees` the sum of the fees that were signed since the last attempt. */
  let [balance, signedFees, readTime]: [bigint | undefined, bigint, number] = [undefined, 0n, -Infinity];
  return {
    getPublicKey: () => signer.publicKey,
    async signSponsorships(chainId, requests) {
      const feeSum = requests.reduce((sum, { transfer }) => sum + transfer.fee, 0n);
      if (Math.abs(Date.now() - readTime) > MAX_BALANCE_AGE_MS || (balance !== undefined && signedFees + feeSum > balance)) {
        // A failed read keeps the last balance, so that a censor cannot stop the payment.
        balance = (await client.readLatestAccount(address).catch(() => undefined))?.balance ?? balance;
        [signedFees, readTime] = [0n, Date.now()];
      }
      requireCondition(balance === undefined || balance >= feeSum, 'sponsor_refused', `its account ${address} has ${String(balance)}, and the fees are ${feeSum}`);
      signedFees += feeSum;
      const signatures: Uint8Array[] = [];
      for (const { transfer } of requests) signatures.push(await requestSignature(signer, { purpose: 'sponsorship', chainId, transfer }));
      return signatures;
    },
  };
}

/** Runs a call of a sponsor, and throws only `unavailable` or `sponsor_refused`. */
async function callSponsor<T>(operation: () => Promise<T>): Promise<T> {
  try {
    return await operation();
  } catch (error) {
    // Only 403 is a refusal. A proxy without a backend may answer 404, and a service with a new key answers 422.
    const isDown = hasErrorCode(error, 'unavailable') && !(error instanceof EndpointError && error.status === 403);
    throw new BucketchainError(isDown ? 'unavailable' : 'sponsor_refused', `the sponsor ${isDown ? 'is unavailable' : 'does not pay the fee'}, so nothing was signed: ${describeError(error)}`);
  }
}

export function requestSponsorKey(sponsor: Sponsor, chainId: Hex, senderKey: Hex): Promise<Hex> {
  return callSponsor(async () => {
    const sponsorKey = parseHash(await sponsor.getPublicKey(chainId), 'its key');
    requireCondition(sponsorKey !== senderKey, 'sponsor_refused', 'it is the sender');
    return sponsorKey;
  });
}

/** Returns a verified signature for each of `requests`. */
export function requestSponsorships(sponsor: Sponsor, chainId: Hex, requests: SponsorshipRequest[]): Promise<Uint8Array[]> {
  return callSponsor(async () => {
    const signatures = await sponsor.signSponsorships(chainId, requests);
    for (const [index, { transfer }] of requests.entries()) {
      if (transfer.kind === 'sponsored') verifyEd25519(transfer.sponsorKey, buildSignedMessage({ purpose: 'sponsorship', chainId, transfer }), getElement(signatures, index));
    }
    return signatures;
  });
}
