import { requireCondition, requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import { list } from '../protocol/codec.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { AccountCheckpoint, getCheckpoint, haveEqualState, isBeforeRange, isOpenAfter, replayReceipts, type Statement, type StatementRange } from '../protocol/statement.ts';
import { involvesAccount } from '../protocol/transfer.ts';
import { isEmptyAccount } from '../protocol/trie.ts';
import { decodeTransactionList, verifyAccountAnswer, verifyReceipt } from './answers.ts';
import type { ChainReader } from './chain-reader.ts';
import { getArrayField, getField, type Endpoint, type RequestOptions } from './endpoint.ts';
import { requestWithFailover } from './failover.ts';
import { createEmptyCheckpoint, requestGenesisCheckpoint } from './genesis-account.ts';
import { getPosition, MAX_HISTORY_PAGE_LENGTH, PAGE_REQUEST_OPTIONS, readFirstNumber, readNextCursor, retryLaterPage } from './history.ts';
import { StoredValue } from './storage.ts';
import { createDeadline, sleep, startStopwatch } from './timers.ts';
import { undoReceipts, type BacklogPart } from './watch-backlog.ts';

/** Bounds the stored checkpoints of one account. */
const MAX_CHECKPOINT_COUNT = 256;
/** Bounds the wait for an endpoint with earlier blocks than those of a complete statement. */
const EARLIER_BLOCKS_TIMEOUT_MS = 3000;

/** The options of `LightClient.getStatement`. */
export interface StatementOptions extends StatementRange {
  /** Adds a checkpoint to the stored ones. */
  start?: AccountCheckpoint;
  signal?: AbortSignal;
}

interface StatementRequest extends RequestOptions, StatementRange {
  minNumber?: bigint;
  waitMs?: number;
  /** Returns only the oldest part of a history with more transfers than this. */
  partSize?: number;
  /** Is returned after the first page, unless the endpoint has blocks that it lacks. */
  fallback?: ServedStatement;
  /** Replaces `signal` for the first page. */
  firstPageSignal?: AbortSignal;
  /** Lets the other producers serve the later pages, for a read that is no attempt of `requestWithFailover`. */
  allowsOtherSources?: boolean;
}

type BlockTime = Pick<AccountCheckpoint, 'timestampMs'>;

/** A statement with the endpoint that served it. */
export interface ServedStatement {
  statement: Statement;
  endpoint: Endpoint;
  /** The timestamp of the endpoint's latest block plus the time since it built the first page, so that a long download or verification does not look like a lag. */
  head: BlockTime;
  /** The parts after `statement`, oldest first. The newest is left out, since it is read together with any later transfers. */
  backlog: BacklogPart[];
}

/** An unverified page, with the length that was requested. */
interface ServedPage {
  source: Endpoint;
  json: unknown;
  length: number;
}

async function requestPage(endpoint: Endpoint, { address, number }: AccountCheckpoint, length: number, query: string, options: RequestOptions): Promise<ServedPage> {
  const path = `/v1/accounts/${convertAddressToHex(address)}/transactions?after=${number}&allow_stale=true&limit=${length}${query}`;
  return { source: endpoint, json: await endpoint.requestJson(path, { ...options, ...PAGE_REQUEST_OPTIONS }), length };
}

const requestLaterPageFrom = ({ historySizer }: ChainReader, endpoint: Endpoint, start: AccountCheckpoint, cursor: string, options: RequestOptions) =>
  retryLaterPage(() => historySizer.requestPage((length) => requestPage(endpoint, start, length, `&cursor=${encodeURIComponent(cursor)}`, options)), options.signal);

/** Returns `Statement.firstServedNumber` as the page `json` states it, or 0 if the page covers every block of `range` after `start`. */
function readFirstServedNumber(json: unknown, start: AccountCheckpoint, { fromNumber = 0n }: StatementRange = {}): bigint {
  const firstNumber = readFirstNumber(json) ?? 0n;
  return firstNumber > start.number + 1n && firstNumber > fromNumber ? firstNumber : 0n;
}

/** Returns the page at `cursor` from `source`. With `allowsOtherSources`, a producer that has all blocks after `start` may replace a slow `source`. */
function requestLaterPage(client: ChainReader, source: Endpoint, start: AccountCheckpoint, cursor: string, options: StatementRequest): Promise<ServedPage> {
  if (!options.allowsOtherSources) return requestLaterPageFrom(client, source, start, cursor, options);
  return requestWithFailover([[source], client.producers.filter((other) => other !== source)], async (endpoint, attemptOptions) => {
    const page = await requestLaterPageFrom(client, endpoint, start, cursor, attemptOptions);
    requireCondition(endpoint === source || readFirstServedNumber(page.json, start) === 0n, 'unavailable', `its history lacks blocks after number ${start.number}`);
    return page;
  }, { hedgeTimer: client.historyTimer, signal: options.signal });
}

const setFirstServedNumber = (statement: Statement, firstServedNumber: bigint): Statement => (firstServedNumber > 0n ? { ...statement, firstServedNumber } : statement);

/**
 * Verifies the page `served` and the later ones, and passes each receipt to `onReceipt` with the cursor of its page, unless that is the first.
 * Each page but the last must be full, and positions must fall, so the account's true history bounds the work. Returns the last page.
 */
async function readPages(client: ChainReader, start: AccountCheckpoint, served: ServedPage, options: StatementRequest, onReceipt: (receipt: VerifiedReceipt, cursor?: string) => void): Promise<unknown> {
  for (let lastPosition = 1n << 128n, cursor: string | undefined; ; ) {
    const { json, length } = served;
    const page = decodeTransactionList(json, MAX_HISTORY_PAGE_LENGTH + 1);
    for (const unverified of page) {
      const [position, receipt] = [getPosition(unverified), await verifyReceipt(client.verifier, unverified, options)];
      requireValid(position < lastPosition && involvesAccount(receipt.transfer, start.address), `transfer ${receipt.id} is repeated, out of order or of another account`);
      if (position >> 64n !== lastPosition >> 64n) await sleep(0);
      lastPosition = position;
      onReceipt(receipt, cursor);
    }
    if ((cursor = page.length < length ? undefined : readNextCursor(json)) === undefined) return json;
    served = await requestLaterPage(client, served.source, start, cursor, options);
  }
}

/** Replays the transfers that one endpoint serves after `start`. */
export async function readStatement(client: ChainReader, endpoint: Endpoint, start: AccountCheckpoint, { minNumber = start.number, waitMs, partSize = Infinity, fallback, firstPageSignal, ...options }: StatementRequest): Promise<ServedStatement> {
  // A long poll's page was built when its first bytes arrive.
  let getElapsedMs = waitMs ? undefined : startStopwatch();
  const onDownload = (size: number, isShared?: boolean) => {
    getElapsedMs ??= startStopwatch();
    options.onDownload?.(size, isShared);
  };
  const requestFirstPage = (length: number) => requestPage(endpoint, start, length, waitMs ? `&wait=final&timeout=${waitMs}ms` : '', { ...options, onDownload, extraTimeoutMs: waitMs, signal: firstPageSignal ?? options.signal });
  const firstPage = await (waitMs ? requestFirstPage(client.historySizer.length) : client.historySizer.requestPage(requestFirstPage));
  const { json } = firstPage;
  if (fallback && readFirstServedNumber(json, start, options) >= (fallback.statement.firstServedNumber ?? 0n)) return fallback;
  const last = getArrayField(json, 'certificates', MAX_HISTORY_PAGE_LENGTH + 1).find((element) => getField(element, 'number') === (getField(json, 'last_number') ?? 0));
  const latest = getCheckpoint(await verifyAccountAnswer(client.verifier, { certificate: getField(last, 'certificate'), proof: getField(json, 'account_proof') }, start.address, minNumber, options));
  const backlog: BacklogPart[] = [];
  let [end, receipts] = [latest, [] as VerifiedReceipt[]];
  const lastPage = await readPages(client, start, firstPage, options, (receipt, cursor) => {
    const { number, timestampMs } = receipt.block.header;
    if (cursor !== undefined && receipts.length >= partSize && number !== receipts[receipts.length - 1]?.block.header.number) {
      const state = undoReceipts(end, receipts);
      if (state) [end, receipts] = [{ ...state, number, timestampMs }, []];
      if (state) backlog.push({ endpoint, cursor, end });
      else partSize = Infinity;
    }
    receipts.push(receipt);
  });
  const head = { timestampMs: latest.timestampMs + BigInt(Math.round(getElapsedMs?.() ?? 0)) };
  const statement = setFirstServedNumber(replayReceipts(start, end, receipts.reverse(), options), readFirstServedNumber(lastPage, start, options));
  return { statement, endpoint, head, backlog: backlog.reverse().slice(1) };
}

/** Replays the transfers from `start` to the end of `part`. */
export async function readPartStatement(client: ChainReader, start: AccountCheckpoint, { endpoint, cursor, end }: BacklogPart, signal?: AbortSignal): Promise<Statement> {
  const receipts: VerifiedReceipt[] = [];
  const options = { signal, allowsOtherSources: true };
  const lastPage = await readPages(client, start, await requestLaterPage(client, endpoint, start, cursor, options), options, (receipt) => {
    if (receipt.block.header.number <= end.number) receipts.push(receipt);
  });
  return setFirstServedNumber(replayReceipts(start, end, receipts.reverse(), {}), readFirstServedNumber(lastPage, start));
}

/** Returns the first complete statement whose head satisfies `isSufficient` and whose endpoint has all blocks after `start`, or else the best one. */
export function requestStatement(client: ChainReader, start: AccountCheckpoint, request: StatementRequest, isSufficient: (head: BlockTime) => boolean): Promise<ServedStatement> {
  let best: ServedStatement | undefined;
  const isAcceptable = ({ statement, head }: ServedStatement) => (statement.isComplete || statement.isRangeOpen) && isSufficient(head);
  // An acceptable statement outranks all others, and among those the one with the earliest blocks.
  const getScore = (served: ServedStatement) => {
    const { isComplete, entries, end, firstServedNumber = 0n } = served.statement;
    return isAcceptable(served) ? (1n << 128n) - firstServedNumber : (BigInt(entries.length) << 65n) | (BigInt(isComplete) << 64n) | end.number;
  };
  const firstPages = createDeadline(Infinity);
  return client.requestUntilFresh([client.producers], async (endpoint, options) => {
    const firstPage = createDeadline(Infinity, options.signal);
    void sleep(Infinity, firstPages.signal).then(firstPage.cancel);
    const served = await readStatement(client, endpoint, start, { ...request, ...options, fallback: best && isAcceptable(best) ? best : undefined, firstPageSignal: firstPage.signal });
    if (isAcceptable(served)) void sleep(EARLIER_BLOCKS_TIMEOUT_MS, firstPages.signal).then(firstPages.cancel);
    return (best = best && getScore(best) >= getScore(served) ? best : served);
  }, { isSufficient: (served) => isAcceptable(served) && served.statement.firstServedNumber === undefined, hedgeTimer: client.historyTimer, needsEveryEndpoint: true, signal: request.signal }).finally(firstPages.cancel);
}

export const isSuccessor = ({ chain }: ChainReader): boolean => /[^0]/.test(chain.spec.predecessorChainId);

/** Moves a predecessor's checkpoint to the genesis. Any transfer in between then fails the replay. */
export async function rebaseCheckpoint({ chain, lineage }: ChainReader, address: Address, checkpoint: AccountCheckpoint): Promise<AccountCheckpoint> {
  const hasNumbers = [checkpoint.number, checkpoint.balance, checkpoint.nonce, checkpoint.sponsoredCount ?? 0n].every((value) => typeof value === 'bigint');
  requireCondition(checkpoint.address === address && hasNumbers, 'invalid_argument', `start must be a checkpoint of ${address}, with bigint fields`);
  await lineage.requireAncestor(chain, checkpoint.chainId);
  return checkpoint.chainId === chain.id ? checkpoint : { ...checkpoint, chainId: chain.id, number: 0n };
}

/** Returns the account's stored checkpoints, oldest first. A full list loses the one of its older half that is nearest to its predecessor, but not the last before `range`. */
function saveCheckpoint({ storage, storagePrefix }: ChainReader, latest: AccountCheckpoint, range: StatementRange): Promise<AccountCheckpoint[]> {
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

/** Returns the last of `checkpoints` that precedes the range, or else the account's state at the genesis. */
async function selectStart(client: ChainReader, address: Address, checkpoints: AccountCheckpoint[], options: StatementOptions): Promise<AccountCheckpoint> {
  const atGenesis: AccountCheckpoint[] = [];
  let start: AccountCheckpoint | undefined;
  for (const known of checkpoints) {
    const checkpoint = await rebaseCheckpoint(client, address, known);
    if (checkpoint.number === 0n) atGenesis.push(checkpoint);
    else if (checkpoint.number >= (start?.number ?? 0n) && isBeforeRange(checkpoint, options)) start = checkpoint;
  }
  if (start) return start;
  start = (await requestGenesisCheckpoint(client, address, options.signal)) ?? atGenesis[atGenesis.length - 1] ?? createEmptyCheckpoint(client, address);
  // With an equal state, the account has had no transfer since then.
  for (const checkpoint of atGenesis) if (haveEqualState(checkpoint, start) && checkpoint.timestampMs < start.timestampMs) start = checkpoint;
  requireCondition(!isSuccessor(client) || isEmptyAccount(start) || isBeforeRange(start, options), 'incomplete_history',
    `the range starts on a predecessor chain: this chain proves the transfers with fromNumber 1, or with a fromTimeMs above ${start.timestampMs}`);
  return start;
}

/** Implements `LightClient.getStatement`. */
export async function getStatement(client: ChainReader, address: Address, { start: supplied, ...options }: StatementOptions): Promise<Statement> {
  for (const name of ['fromTimeMs', 'toTimeMs', 'fromNumber', 'toNumber'] as const) {
    const value = options[name] ?? 0;
    requireCondition(typeof value === 'bigint' || Number.isFinite(value), 'invalid_argument', `${name} must be a finite number, got ${value}`);
  }
  let account = await client.readLatestAccount(address, options.signal);
  const deadlineMs = performance.now() + client.liveness.haltTimeoutMs;
  while (isOpenAfter(getCheckpoint(account), options) && (options.toTimeMs ?? Infinity) <= Date.now() && performance.now() < deadlineMs) {
    await sleep(client.chain.parameters.blockIntervalMs / 2, options.signal);
    account = await client.readLatestAccount(address, options.signal);
  }
  const start = await selectStart(client, address, (await saveCheckpoint(client, getCheckpoint(account), options)).concat(supplied ?? []), options);
  return (await requestStatement(client, start, { ...options, minNumber: account.number > start.number ? account.number : start.number }, () => true)).statement;
}
