// The first position of a watch.
import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import { struct, u64, type Decoded } from '../protocol/codec.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import { AccountCheckpoint, getCheckpoint } from '../protocol/statement.ts';
import { isEmptyAccount } from '../protocol/trie.ts';
import { readAccount } from './answers.ts';
import type { ChainReader } from './chain-reader.ts';
import { isEndpointFault } from './endpoint.ts';
import { createEmptyCheckpoint, requestGenesisCheckpoint } from './genesis-account.ts';
import { isSuccessor, requestStatement } from './statements.ts';
import { StoredValue } from './storage.ts';
import { DEFAULT_UPDATE_SIZE, undoTransfers } from './watch-backlog.ts';
import { requestBlockBody } from './watch-blocks.ts';

/** How long after the first call of `watchPayments` a first attempt may derive the position from the latest state. It bounds the blocks that `rewindToCall` downloads. */
const MAX_START_DELAY_MS = 2000;

/** The first call of `watchPayments` on a storage that has no position yet. A later `attemptTimeMs` shows that an attempt has failed. */
const PendingStart = struct({ callTimeMs: u64, attemptTimeMs: u64 });

export const openPosition = (client: ChainReader, address: Address, storage = client.storage): StoredValue<AccountCheckpoint> =>
  new StoredValue(storage, `${client.storagePrefix}watch/${convertAddressToHex(address)}`, AccountCheckpoint);

const openPendingStart = (client: ChainReader, address: Address) => new StoredValue(client.storage, `${client.storagePrefix}watch-start/${convertAddressToHex(address)}`, PendingStart);

/** Stores `position` unless another watch has stored one, and returns the stored one. */
function storeFirstPosition(client: ChainReader, position: AccountCheckpoint): Promise<AccountCheckpoint> {
  const stored = openPosition(client, position.address);
  return stored.runExclusive(async () => {
    const earlier = await stored.read();
    if (!earlier) await stored.write(position);
    await openPendingStart(client, position.address).remove();
    return earlier ?? position;
  });
}

/** An account, and when it arrived: a phone may verify it for seconds. */
interface AccountAnswer {
  account: VerifiedAccount;
  answerTimeMs: number;
}

/** Returns the newest state that an endpoint proves. */
async function requestLatestAccount(client: ChainReader, address: Address, signal?: AbortSignal): Promise<AccountAnswer> {
  await client.verifier.synchronize();
  const minNumber = client.latestHeader.number;
  let newest: AccountAnswer | undefined;
  return client.requestUntilFresh([client.producers], async (endpoint, options) => {
    let answerTimeMs: number | undefined;
    const onAnswer = (durationMs: number) => {
      answerTimeMs = Date.now();
      options.onAnswer?.(durationMs);
    };
    const account = await readAccount(client.verifier, endpoint, address, minNumber, { ...options, onAnswer });
    return (newest = newest && newest.account.number >= account.number ? newest : { account, answerTimeMs: answerTimeMs ?? Date.now() });
  }, { isSufficient: ({ account }) => client.liveness.hasRecentTimestamp(account.block.header), signal });
}

/** Implements `LightClient.startWatch`. */
export async function startWatch(client: ChainReader, address: Address, signal?: AbortSignal): Promise<AccountCheckpoint> {
  return (await openPosition(client, address).read()) ?? storeFirstPosition(client, getCheckpoint((await requestLatestAccount(client, address, signal)).account));
}

/**
 * Returns the state after the last block that was built before `callTimeMs`, or undefined if it cannot be derived. `account` arrived
 * `delayMs` after that time. It undoes the later blocks, which it reads whole, so that no endpoint can omit a transfer.
 */
async function rewindToCall(client: ChainReader, account: VerifiedAccount, callTimeMs: bigint, delayMs: number, signal?: AbortSignal): Promise<AccountCheckpoint | undefined> {
  const latest = getCheckpoint(account);
  const isClockAhead = account.isStale !== true && client.liveness.isOldAt(latest, Number(callTimeMs));
  // Without the device's clock, the later blocks must span `delayMs`: by their timestamps, and by their count at half of the interval.
  const maxBlockCount = BigInt(Math.floor((2 * delayMs) / client.chain.parameters.blockIntervalMs) + 1);
  const precedesCall = ({ number, timestampMs }: AccountCheckpoint) =>
    number === 0n || (!isClockAhead && timestampMs < callTimeMs) || (number + maxBlockCount <= latest.number && timestampMs + BigInt(delayMs) < latest.timestampMs);
  let [state, block] = [latest, account.block];
  while (!precedesCall(state)) {
    const { transactions } = await requestBlockBody(client, state.number, block.hash, signal);
    const earlier = undoTransfers(state, transactions.map((transaction) => ({ ...transaction, sender: deriveAddress(transaction.transfer.senderKey) })).reverse());
    if (!earlier) return undefined;
    if (state.number === 1n) return { ...earlier, number: 0n, timestampMs: client.chain.spec.timestampMs };
    block = await client.getBlock(state.number - 1n, signal);
    state = { ...earlier, number: block.header.number, timestampMs: block.header.timestampMs };
  }
  return state;
}

/**
 * Returns the state at `callTimeMs` if the first attempt gets the latest one in time. Otherwise only the genesis state is known to
 * precede `callTimeMs`. It is refused if a transfer lies between the two, which the app may have processed already.
 */
async function requestFirstPosition(client: ChainReader, address: Address, { callTimeMs, attemptTimeMs }: Decoded<typeof PendingStart>, signal?: AbortSignal): Promise<AccountCheckpoint> {
  const { account, answerTimeMs } = await requestLatestAccount(client, address, signal);
  const [latest, delayMs] = [getCheckpoint(account), Math.ceil(Math.abs(answerTimeMs - Number(callTimeMs)))];
  if (isEmptyAccount(latest)) return latest;
  if (attemptTimeMs === callTimeMs && delayMs <= MAX_START_DELAY_MS) {
    const position = await rewindToCall(client, account, callTimeMs, delayMs, signal).catch((error: unknown) => {
      if (!isEndpointFault(error)) throw error;
      return undefined;
    });
    if (position) return position;
  }
  const message = 'the watch got no position in time, and no endpoint proves the account\'s state at its first call. Call startWatch to start at the latest block, and read the earlier payments with getStatement. Cause:';
  const genesis = (await requestGenesisCheckpoint(client, address, signal)) ?? createEmptyCheckpoint(client, address);
  const { statement: { entries: [first] } } = await requestStatement(client, genesis, { minNumber: latest.number, partSize: DEFAULT_UPDATE_SIZE, signal }, () => true).catch((error: unknown) => {
    throw hasErrorCode(error, 'unexplained_balance') && !signal?.aborted ? new BucketchainError('late_start', `${message} ${error.message}`) : error;
  });
  const chainCallTimeMs = latest.timestampMs - BigInt(delayMs);
  requireCondition(!first || first.block.header.timestampMs >= chainCallTimeMs, 'late_start', `${message} the account has transfers from before that call, which was ${delayMs} ms ago`);
  requireCondition(!isSuccessor(client) || isEmptyAccount(genesis) || genesis.timestampMs < chainCallTimeMs, 'late_start', `${message} that call preceded this chain's genesis`);
  return genesis;
}

/**
 * Starts a watch whose app may have handed out the address at `callTimeMs`. It stores the time of the storage's first such call
 * before any request, so that neither a restart nor another tab moves it.
 */
export async function saveFirstPosition(client: ChainReader, address: Address, callTimeMs: number, signal?: AbortSignal): Promise<void> {
  const [stored, pendingStart, timeMs] = [openPosition(client, address), openPendingStart(client, address), BigInt(Math.floor(callTimeMs))];
  const pending = await stored.runExclusive(async () => {
    if (await stored.read()) return undefined;
    if (!(await pendingStart.read())) await pendingStart.write({ callTimeMs: timeMs, attemptTimeMs: timeMs });
    return pendingStart.read();
  });
  if (!pending) return;
  try {
    await storeFirstPosition(client, await requestFirstPosition(client, address, pending, signal));
  } catch (error) {
    const hasPosition = await stored.runExclusive(async () => {
      if (await stored.read()) return true; // another tab has started
      if (pending.attemptTimeMs === pending.callTimeMs) await pendingStart.write({ ...pending, attemptTimeMs: pending.callTimeMs + 1n });
      return false;
    });
    if (!hasPosition || !hasErrorCode(error, 'late_start')) throw error;
  }
}
