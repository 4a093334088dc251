import { hasErrorCode, requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import type { Chain } from '../protocol/chain.ts';
import { decode } from '../protocol/codec.ts';
import { hashHeader } from '../protocol/hashes.ts';
import { getCheckpoint, type AccountCheckpoint } from '../protocol/statement.ts';
import { Certificate } from '../protocol/structures.ts';
import { verifyAccountAnswer } from './answers.ts';
import type { ChainReader } from './chain-reader.ts';
import { isEndpointFault } from './endpoint.ts';
import { retryRequest } from './history.ts';

/** Returns a time that no transfer of a predecessor follows. The genesis's own timestamp may precede the predecessor's last one, if the clocks of that chain were ahead. */
function getGenesisTimestampMs({ spec, predecessorCertificate }: Chain): bigint {
  try {
    const { header } = decode(Certificate, predecessorCertificate);
    return hashHeader(header) === spec.predecessorHeaderHash && header.timestampMs > spec.timestampMs ? header.timestampMs : spec.timestampMs;
  } catch (error) {
    if (!hasErrorCode(error, 'invalid_encoding')) throw error;
    return spec.timestampMs;
  }
}

/** Returns an empty account at number 0. That is a safe guess for the genesis state, since a replay from a wrong state fails. */
export const createEmptyCheckpoint = ({ chain }: ChainReader, address: Address): AccountCheckpoint => ({ chainId: chain.id, address, number: 0n, timestampMs: chain.spec.timestampMs, balance: 0n, nonce: 0n });

/** Returns the state of `address` at number 0, which a successor has from its predecessor, or undefined if no endpoint proves it. */
export async function requestGenesisCheckpoint(client: ChainReader, address: Address, signal?: AbortSignal): Promise<AccountCheckpoint | undefined> {
  try {
    return await client.requestAny([client.producers], async (endpoint, options) => {
      // A gateway forwards only a few of these requests at a time.
      const json = await retryRequest(() => endpoint.requestJson(`/v1/genesis/accounts/${convertAddressToHex(address)}`, options), ({ status }) => status === 429, options.signal);
      const account = await verifyAccountAnswer(client.verifier, json, address, 0n, options);
      requireValid(account.number === 0n, `the account is of number ${account.number}, expected 0`);
      return { ...getCheckpoint(account), timestampMs: getGenesisTimestampMs(client.chain) };
    }, { hedgeTimer: client.historyTimer, needsEveryEndpoint: true, signal });
  } catch (error) {
    if (!isEndpointFault(error)) throw error;
    return undefined;
  }
}
