// What a delivery does when its receipts are late: it watches the chain, and goes through checkers if blocks pass it by.
import { readAccount, readLatestBlock } from '../client/answers.ts';
import { EndpointError, isEndpointFault } from '../client/endpoint.ts';
import { listEndpoints, penalizeEndpoint, requestWithFailover, shuffleEndpoints, type EndpointPool } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { Backoff, MAX_BACKOFF_STEP_MS, sleep } from '../client/timers.ts';
import { getElement } from '../errors.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { Delivery } from './delivery.ts';
import { searchHistory } from './history-search.ts';
import { checkDeadline, requestInclusionList, waitForListedReceipt } from './inclusion.ts';
import type { PaymentRecord } from './records.ts';

/** Any checker may be faulty, and under censorship only one that was asked serves the receipt. */
const INCLUSION_CHECKER_COUNT = 3;
/** The most transfers of one delivery that are listed at a time. */
const MAX_LISTED_COUNT = 8;
/** Lists can slow short blocks by more than their interval, and would then cause more lists. */
const MIN_INCLUSION_DELAY_MS = 1500;
/** The blocks in flight at a submission may lack the transfer. One whose timestamp is this much later may not. */
const SUBMISSION_ALLOWANCE_MS = 150;
/** The time that a healthy chain may need beyond its block intervals. */
const FINALITY_ALLOWANCE_MS = 500;
/** Bounds how long producers can postpone a list by delaying blocks. */
const MAX_RECOVERY_DELAY_MS = 20_000;

/** Reports whether no later block can execute the transfer of `record`. */
const isOverdue = ({ chain, latestHeader }: LightClient, { chainId, transfer }: PaymentRecord): boolean => chainId !== chain.id || transfer.expiry <= latestHeader.number;

/** Returns the Retry-After of an overloaded checker, or 0. */
async function listTransfer(delivery: Delivery, checkers: EndpointPool, record: PaymentRecord): Promise<number> {
  const { context: { client, store, signer }, signal } = delivery;
  const checker = getElement(listEndpoints(checkers), 0);
  let firstNumber = 0n;
  let fault = await delivery.attemptStep(async () => {
    const list = await requestInclusionList(client, checker, record.transfer, signer.lastAccount, signal);
    firstNumber = list.slot + 4n;
    delivery.uncheckedList ??= list;
    if (record.deadline === undefined) await store.updatePayments([record], { deadline: list.deadline, isReceived: true });
  });
  fault ??= await delivery.attemptStep(async () => {
    const receipt = await waitForListedReceipt(client, checker, computeTransferId(record.chainId, record.transfer), signal);
    await store.saveReceipts(receipt ? [receipt] : []);
    if (receipt?.result !== 'skipped') return;
    delivery.isNonceSuspect = true;
    if (receipt.block.header.number >= firstNumber) await store.updatePayments([record], { deadline: undefined });
  });
  if (fault && delivery.isRunning()) penalizeEndpoint(checker);
  return fault instanceof EndpointError && fault.serverCode === 'overloaded' ? fault.retryAfterMs : 0;
}

/** Allows requests to further producers after `recoveryDelayMs`. After `delayMs`, runs workers that each have their own share of the checkers. */
async function submitToCheckers(delivery: Delivery, recoveryDelayMs: number, delayMs: number): Promise<void> {
  const { client, store } = delivery.context;
  await Promise.all([sleep(delayMs, delivery.signal), sleep(recoveryDelayMs, delivery.signal).then(() => delivery.requests.markPassedBy())]);
  const checkers = shuffleEndpoints(client.checkers);
  await Promise.all(checkers.slice(0, INCLUSION_CHECKER_COUNT).map(async (_, worker) => {
    const share = checkers.filter((_, index) => index % INCLUSION_CHECKER_COUNT === worker);
    for (const backoff = new Backoff(); delivery.isRunning(); ) {
      const { accountNonce = 0n } = await store.readState();
      delivery.isNonceSuspect ||= delivery.records.some(({ transfer }) => transfer.nonce < accountNonce);
      const executable = delivery.listCurrentRecords().filter(({ transfer }) => transfer.nonce >= accountNonce && transfer.expiry > client.latestHeader.number);
      const retryDelaysMs = await Promise.all(executable.slice(0, MAX_LISTED_COUNT).map((record) => listTransfer(delivery, share, record)));
      await backoff.waitForRetry(delivery.signal, Math.max(0, ...retryDelaysMs));
    }
  }));
}

/** Submits a transfer whose nonce is used to a random checker. After a restart, a checker searches its buckets only for a submitted transfer. */
async function recoverListedReceipt({ context: { client, store, signer }, signal }: Delivery, { chainId, transfer }: PaymentRecord): Promise<void> {
  const [checker] = shuffleEndpoints(client.checkers);
  if (!checker) return;
  await requestInclusionList(client, checker, transfer, signer.lastAccount, signal);
  const receipt = await waitForListedReceipt(client, checker, computeTransferId(chainId, transfer), signal);
  await store.saveReceipts(receipt ? [receipt] : []);
}

/** Closes the payments that the account proves expired, searches for the transfers that used the nonces of others, and returns the account's nonce. */
async function checkAccount(delivery: Delivery): Promise<bigint> {
  const { context: { client, store, signer }, signal } = delivery;
  const { address } = signer;
  const latestNumber = client.latestHeader.number;
  const passedExpiry = delivery.listCurrentRecords().find(({ transfer }) => transfer.expiry <= latestNumber)?.transfer.expiry;
  const findUsedRecord = (accountNonce: bigint) => delivery.listCurrentRecords().find(({ transfer }) => transfer.nonce < accountNonce && transfer.nonce >= delivery.tracker.progress.unresolvedNonce);
  // A checker has only an old state. Nonces only rise, so that can prove a nonce used, but not that it is still unused.
  const account = await requestWithFailover([client.producers, client.checkers], (endpoint, options) => readAccount(client.verifier, endpoint, address, passedExpiry ?? 0n, options), {
    isSufficient: ({ number, nonce }) => number >= (passedExpiry ?? latestNumber) || findUsedRecord(nonce) !== undefined, hedgeTimer: client.answerTimer, signal,
  }).catch((error: unknown) => {
    // No list takes a transfer that cannot execute, so only a probe makes a checker prove its sender. It would only add load to a halted chain.
    if (!isEndpointFault(error) || !delivery.records.some((record) => isOverdue(client, record)) || client.checkers.length === 0 || delivery.tracker.progress.isHalted) throw error;
    return signer.readAccountFromCheckers(signal);
  });
  await store.saveAccount(account);
  const isPending = delivery.tracker.createPendingFilter();
  // Another device may have used the nonce of a predecessor's payment on this chain.
  const earlier = delivery.records.find((other) => other.chainId !== client.chain.id && isPending(other) && other.transfer.nonce < account.nonce && other.transfer.nonce >= delivery.tracker.progress.unresolvedNonce);
  if (earlier) await delivery.attemptStep(() => searchHistory(client, store, address, [], earlier.transfer.nonce, account.nonce, signal));
  const record = findUsedRecord(account.nonce);
  if (record) {
    await delivery.attemptStep(() => searchHistory(client, store, address, [], record.transfer.nonce, account.nonce, signal));
    await delivery.attemptStep(async () => {
      // Under censorship only the checkers that listed the transfer have its receipt.
      const receipt = await client.getReceipt(computeTransferId(record.chainId, record.transfer), signal, true);
      await store.saveReceipts(receipt ? [receipt] : []);
    });
    const isOpen = delivery.isRunning() && delivery.records.some(({ idempotencyKey, transfer }) => idempotencyKey === record.idempotencyKey && transfer.nonce === record.transfer.nonce);
    if (isOpen && isPending(record) && !delivery.tracker.progress.isHalted) await delivery.attemptStep(() => recoverListedReceipt(delivery, record));
  }
  return account.nonce;
}

/** Asks one endpoint, and another at each call, because a lagging one gives a valid answer. A halt is reported only once the others have no newer block either. */
async function pollLatestBlock({ context: { client }, tracker: { progress }, signal }: Delivery, pools: EndpointPool[]): Promise<void> {
  const { verifier, liveness, answerTimer } = client;
  const observeHead = async (minNumber: bigint) => {
    await requestWithFailover(pools, (endpoint, options) => readLatestBlock(verifier, endpoint, 0n, options), { isSufficient: ({ header }) => header.number >= minNumber, hedgeTimer: answerTimer, signal });
    liveness.observeHead(client.latestHeader.number);
  };
  try {
    await observeHead(0n);
    if (!progress.isHalted && liveness.getState() === 'halted') await observeHead(client.latestHeader.number + 1n);
    progress.isHalted = liveness.getState() === 'halted';
  } finally {
    const [pool = []] = pools;
    pool.push(...pool.splice(0, 1));
    pools.reverse();
  }
}

/** Polls one endpoint per backoff step. Blocks that pass late have a backlog behind them, so a list first waits as long again. */
export async function watchChain(delivery: Delivery): Promise<void> {
  const { context: { client, signer, censorshipTimeoutMs }, tracker: { progress }, requests, signal } = delivery;
  const { producers, checkers, liveness, chain: { parameters: { blockIntervalMs, pipelineDepth } } } = client;
  const firstPollMs = Math.max(MIN_INCLUSION_DELAY_MS, blockIntervalMs + FINALITY_ALLOWANCE_MS, Math.min(client.receiptTimer.delayMs, MAX_BACKOFF_STEP_MS));
  const startMs = performance.now();
  const passingTimestampMs = Date.now() + SUBMISSION_ALLOWANCE_MS;
  const knownNumber = client.latestHeader.number;
  let startNumber = signer.estimateNumber();
  let searchStartMs: number | undefined;
  let listing = signer.isReadDenied ? delivery.attemptStep(() => submitToCheckers(delivery, 0, 0)) : undefined;
  await sleep(Math.min(firstPollMs, censorshipTimeoutMs ?? Infinity), signal);
  const producerPool = [...producers];
  const pools = requests.wasOverloaded ? [[...checkers], producerPool] : [producerPool, [...checkers]];
  const backoff = new Backoff();
  let listMs: number | undefined;
  for (let pollIndex = 0; delivery.isRunning(); pollIndex++, await backoff.waitForRetry(signal)) {
    // Polls alternate between producers and checkers. A producer that holds the request answers it when it has news,
    // so it is not polled during a stall or the wait after one. An overloaded one is polled only if a checker was not enough.
    const isStalled = listMs === undefined ? startNumber !== undefined && client.latestHeader.number <= startNumber : listMs > performance.now();
    if (pollIndex > 0 && pools[0] === producerPool && checkers.length > 0 && (isStalled ? requests.hasHeldRequest() : requests.wasOverloaded && listMs !== undefined)) {
      pools.reverse();
      continue;
    }
    const list = delivery.uncheckedList;
    if (list && list.deadline <= client.latestHeader.number && !(await delivery.attemptStep(() => checkDeadline(client, list, signal)))) delivery.uncheckedList = undefined;
    await delivery.attemptStep(async () => {
      await pollLatestBlock(delivery, pools);
      const { number, timestampMs } = client.latestHeader;
      if (startNumber === undefined || startNumber > number) startNumber = number;
      if (number - startNumber <= Math.max(pipelineDepth, 1) && (number === knownNumber || timestampMs <= passingTimestampMs)) return;
      const elapsedMs = performance.now() - startMs;
      const latenessMs = elapsedMs - Number(number - startNumber + 1n) * blockIntervalMs - FINALITY_ALLOWANCE_MS;
      const recoveryDelayMs = Math.min(latenessMs, MAX_RECOVERY_DELAY_MS);
      const delayMs = Math.max(recoveryDelayMs, (censorshipTimeoutMs ?? 0) - elapsedMs);
      listMs ??= performance.now() + delayMs;
      listing ??= delivery.attemptStep(() => submitToCheckers(delivery, recoveryDelayMs, delayMs));
    });
    if (!delivery.isNonceSuspect && !delivery.records.some((record) => isOverdue(client, record))) continue;
    await delivery.attemptStep(async () => {
      const accountNonce = await checkAccount(delivery);
      const isUsed = ({ transfer }: PaymentRecord) => transfer.nonce < accountNonce && transfer.nonce >= progress.unresolvedNonce;
      delivery.isNonceSuspect = delivery.listCurrentRecords().some(isUsed);
      searchStartMs = delivery.isNonceSuspect ? (searchStartMs ?? performance.now()) : undefined;
      if (searchStartMs === undefined || performance.now() - searchStartMs >= liveness.haltTimeoutMs) progress.unresolvedNonce = accountNonce;
    });
  }
  await listing;
}
