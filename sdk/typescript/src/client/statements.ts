import { requireCondition, requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import { list } from '../protocol/codec.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { AccountCheckpoint, getCheckpoint, haveEqualState, isBeforeRange, isOpenAfter, replayAfterGap, replayReceipts, type Statement, type StatementRange } from '../protocol/statement.ts';
import { decodeTransactionList, verifyAccountAnswer, verifyReceipt } from './answers.ts';
import { getArrayField, getField, type Endpoint, type RequestOptions } from './endpoint.ts';
import { getPosition, MAX_HISTORY_PAGE_LENGTH, PAGE_REQUEST_OPTIONS, readNextCursor, retryLaterPage } from './history.ts';
import type { LightClient } from './light-client.ts';
import { StoredValue } from './storage.ts';
import { sleep, startStopwatch } from './timers.ts';

/** Bounds the stored checkpoints of one account. */
const MAX_CHECKPOINT_COUNT = 256;

/** The options of `LightClient.getStatement`. */
export interface StatementOptions extends StatementRange {
  /** Adds a checkpoint to the stored ones, such as the state of an account that the genesis funded. */
  start?: AccountCheckpoint;
  signal?: AbortSignal;
}

interface StatementRequest extends RequestOptions, StatementRange {
  minNumber?: bigint;
  /** Leaves out the transfers of later blocks. Of those, only the last of each page is verified, which bounds the pages. */
  maxNumber?: bigint;
  waitMs?: number;
  allowGap?: boolean;
}

/** One endpoint's transfers up to `end`, oldest first. It claims to cover every block from `firstNumber` on. */
export interface History {
  receipts: VerifiedReceipt[];
  end: AccountCheckpoint;
  firstNumber: bigint;
  /** The timestamp of `end` plus the time since the first page arrived, so that a long verification does not look like a lag. */
  head: BlockTime;
}

type BlockTime = Pick<AccountCheckpoint, 'timestampMs'>;

/** A statement with the endpoint that served it. */
export interface ServedStatement extends Pick<History, 'head'> {
  statement: Statement;
  endpoint: Endpoint;
}

/** Reads every transfer after `start`. Each page but the last must be full, and positions must fall, so the account's true history bounds the work. */
export async function readHistory({ verifier }: LightClient, endpoint: Endpoint, start: AccountCheckpoint, { minNumber = start.number, maxNumber, waitMs, ...options }: StatementRequest): Promise<History> {
  const path = `/v1/accounts/${convertAddressToHex(start.address)}/transactions?after=${start.number}&allow_stale=true&limit=${MAX_HISTORY_PAGE_LENGTH}`;
  let json = await endpoint.requestJson(waitMs ? `${path}&wait=final&timeout=${waitMs}ms` : path, { ...options, ...PAGE_REQUEST_OPTIONS, extraTimeoutMs: waitMs });
  const getElapsedMs = startStopwatch();
  const last = getArrayField(json, 'certificates', MAX_HISTORY_PAGE_LENGTH + 1).find((element) => getField(element, 'number') === (getField(json, 'last_number') ?? 0));
  const end = getCheckpoint(await verifyAccountAnswer(verifier, { certificate: getField(last, 'certificate'), proof: getField(json, 'account_proof') }, start.address, minNumber));
  const receipts: VerifiedReceipt[] = [];
  for (let lastPosition = 1n << 128n; ; ) {
    const page = decodeTransactionList(json, MAX_HISTORY_PAGE_LENGTH + 1);
    for (const unverified of page) {
      const position = getPosition(unverified);
      const isSelected = position >> 64n <= (maxNumber ?? Infinity);
      if (!isSelected && unverified !== page[page.length - 1]) continue;
      const receipt = await verifyReceipt(verifier, unverified);
      requireValid(position < lastPosition && [receipt.sender, receipt.transfer.recipient].includes(start.address), `transfer ${receipt.id} is repeated, out of order or of another account`);
      if (position >> 64n !== lastPosition >> 64n) await sleep(0);
      lastPosition = position;
      if (isSelected) receipts.push(receipt);
    }
    const cursor = page.length < MAX_HISTORY_PAGE_LENGTH ? undefined : readNextCursor(json);
    const [firstNumber, head] = [getField(json, 'first_number'), { timestampMs: end.timestampMs + BigInt(Math.round(getElapsedMs())) }];
    if (cursor === undefined) return { receipts: receipts.reverse(), end, head, firstNumber: BigInt(Number.isSafeInteger(firstNumber) ? (firstNumber as number) : 1) };
    json = await retryLaterPage(() => endpoint.requestJson(`${path}&cursor=${encodeURIComponent(cursor)}`, { ...options, ...PAGE_REQUEST_OPTIONS }), options.signal);
  }
}

/** Replays the history of one endpoint. `allowGap` applies only if it covers the whole chain. */
export async function readStatement(client: LightClient, endpoint: Endpoint, start: AccountCheckpoint, request: StatementRequest): Promise<ServedStatement> {
  const { receipts, end, firstNumber, head } = await readHistory(client, endpoint, start, request);
  return { statement: (request.allowGap && firstNumber <= 1n ? replayAfterGap : replayReceipts)(start, end, receipts, request), endpoint, head };
}

/** Returns the first complete statement whose head satisfies `isSufficient`, or else the best one. */
export function requestStatement(client: LightClient, start: AccountCheckpoint, request: StatementRequest, isSufficient: (head: BlockTime) => boolean): Promise<ServedStatement> {
  let best: ServedStatement | undefined;
  const getScore = ({ isComplete, entries, end }: Statement) => (BigInt(entries.length) << 65n) | (BigInt(isComplete) << 64n) | end.number;
  return client.requestUntilFresh([client.producers], async (endpoint, options) => {
    const served = await readStatement(client, endpoint, start, { ...request, ...options });
    return (best = best && getScore(best.statement) >= getScore(served.statement) ? best : served);
  }, { isSufficient: ({ statement, head }) => (statement.isComplete || statement.isRangeOpen) && isSufficient(head), hedgeTimer: client.historyTimer, needsEveryEndpoint: true, signal: request.signal });
}

export const isSuccessor = ({ chain }: LightClient): boolean => /[^0]/.test(chain.spec.predecessorChainId);

/** Moves a predecessor's checkpoint to the genesis. Any transfer in between then fails the replay. */
export async function rebaseCheckpoint({ chain, lineage }: LightClient, address: Address, checkpoint: AccountCheckpoint): Promise<AccountCheckpoint> {
  const hasNumbers = [checkpoint.number, checkpoint.balance, checkpoint.nonce].every((value) => typeof value === 'bigint');
  requireCondition(checkpoint.address === address && hasNumbers, 'invalid_argument', `start must be a checkpoint of ${address}, with bigint fields`);
  await lineage.requireAncestor(chain, checkpoint.chainId);
  return checkpoint.chainId === chain.id ? checkpoint : { ...checkpoint, chainId: chain.id, number: 0n };
}

/** Returns the account's stored checkpoints, oldest first. A full list loses the one of its older half that is nearest to its predecessor, but not the last before `range`. */
function saveCheckpoint({ storage, storagePrefix }: LightClient, latest: AccountCheckpoint, range: StatementRange): Promise<AccountCheckpoint[]> {
  const stored = new StoredValue(storage, `${storagePrefix}checkpoints/${convertAddressToHex(latest.address)}`, list(AccountCheckpoint, MAX_CHECKPOINT_COUNT));
  return stored.runExclusive(async () => {
    const older = (await stored.read()) ?? [];
    if (older.some((checkpoint) => haveEqualState(checkpoint, latest))) return older;
    const startIndex = older.map((checkpoint) => checkpoint.chainId !== latest.chainId || isBeforeRange(checkpoint, range)).lastIndexOf(true);
    const gaps = older.slice(0, MAX_CHECKPOINT_COUNT / 2).map(({ timestampMs }, index) => (index === startIndex ? Infinity : Number(timestampMs) - Number(older[index - 1]?.timestampMs ?? -Infinity)));
    const droppedIndex = older.length < MAX_CHECKPOINT_COUNT ? -1 : gaps.indexOf(Math.min(...gaps));
    const checkpoints = [...older.filter((_, index) => index !== droppedIndex), latest];
    await stored.write(checkpoints);
    return checkpoints;
  });
}

/** Implements `LightClient.getStatement`. */
export async function getStatement(client: LightClient, address: Address, { start: supplied, ...options }: StatementOptions): Promise<Statement> {
  for (const name of ['fromTimeMs', 'toTimeMs', 'fromNumber', 'toNumber'] as const) {
    const value = options[name] ?? 0;
    requireCondition(typeof value === 'bigint' || Number.isFinite(value), 'invalid_argument', `${name} must be a finite number, got ${value}`);
  }
  const { chain } = client;
  let account = await client.readLatestAccount(address, options.signal);
  const deadlineMs = performance.now() + client.liveness.haltTimeoutMs;
  while (isOpenAfter(getCheckpoint(account), options) && (options.toTimeMs ?? Infinity) <= Date.now() && performance.now() < deadlineMs) {
    await sleep(chain.spec.parameters.blockIntervalMs / 2, options.signal);
    account = await client.readLatestAccount(address, options.signal);
  }
  let start: AccountCheckpoint = { chainId: chain.id, address, number: 0n, timestampMs: chain.spec.timestampMs, balance: 0n, nonce: 0n };
  for (const known of (await saveCheckpoint(client, getCheckpoint(account), options)).concat(supplied ?? [])) {
    const checkpoint = await rebaseCheckpoint(client, address, known);
    if (checkpoint.number === 0n && start.number === 0n && haveEqualState(checkpoint, start)) {
      if (checkpoint.timestampMs < start.timestampMs) start = checkpoint; // the account has had no transfer since then
    } else if (checkpoint.number >= start.number && (checkpoint.number === 0n || isBeforeRange(checkpoint, options))) start = checkpoint;
  }
  // An empty account has never had a transfer.
  requireCondition(!isSuccessor(client) || haveEqualState(start, { balance: 0n, nonce: 0n }) || isBeforeRange(start, options), 'incomplete_history',
    `the range starts on a predecessor chain: this chain proves the transfers with fromNumber 1, or with a fromTimeMs above ${start.timestampMs}`);
  return (await requestStatement(client, start, { ...options, minNumber: account.number > start.number ? account.number : start.number }, () => true)).statement;
}
