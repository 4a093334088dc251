import { setTimeout as sleep } from 'node:timers/promises';
import { getElement } from '../../src/errors.ts';
import type { ClientOptions, PaymentRequest, Transfer, Wallet } from '../../src/index.ts';
import { deriveTrieKey } from '../../src/protocol/trie.ts';
import { buildRefusal, MockNetwork, type MockRequest } from './mock-network.ts';
import { getTestAddress, TestChain } from './test-chain.ts';
import { openWallet, REQUEST } from './wallets.ts';

export const HISTORY_PATH = /^\/v1\/accounts\/.*\/transactions/;
export const ACCOUNT_PATH = /^\/v1\/accounts\//;
/** The lifetime of a reservation at the block interval of a ManualNetwork. */
const RESERVATION_BLOCKS = 40;
export const SHORT_WAIT = { timeoutMs: 500 };

export const createOrders = (count: number): PaymentRequest[] => Array.from({ length: count }, (_, index) => ({ ...REQUEST, idempotencyKey: `order-${index}`, amount: 1n }));

/** Its producers hold every submitted transfer, so that the test selects the one for each nonce. */
export class ManualNetwork extends MockNetwork {
  /** The paths that each producer refuses. */
  withheldPaths: (RegExp | undefined)[] = [];

  constructor() {
    super(new TestChain({ blockIntervalMs: 3000 }));
    this.isHalted = true;
    for (const index of [0, 1]) this.behaviors[`producer${index}`] = (request) => (this.withheldPaths[index]?.test(request.path) ? buildRefusal(429, 'overloaded') : this.holdSubmission(request));
  }

  get nonce(): bigint {
    return this.latestBlock.accounts.get(deriveTrieKey(getTestAddress(0)))?.nonce ?? 0n;
  }

  get receivedAmount(): bigint {
    return (this.getBalance(1) ?? 0n) - 1000n;
  }

  readonly canExecute = ({ nonce, expiry }: Transfer): boolean => nonce >= this.nonce && expiry >= this.blocks.length;

  openDevice(options: Partial<ClientOptions> = {}): Promise<Wallet> {
    return openWallet(this, { checkerUrls: [], ...options }, { censorshipTimeoutMs: 20, expiryBlocks: RESERVATION_BLOCKS });
  }

  executeTransfers(...transfers: Transfer[]): void {
    this.blocks.push(this.testChain.buildBlock(this.latestBlock, transfers));
  }

  /** Returns the distinct held transfers with `nonce`, in the order of their arrival. */
  listExecutable(nonce = this.nonce): Transfer[] {
    return [...new Map(this.receivedTransfers.filter((transfer) => transfer.nonce === nonce && this.canExecute(transfer)).map((transfer) => [transfer.signature.join(), transfer])).values()];
  }

  /** Waits for at most 30 s. */
  async waitUntil(isMet: () => boolean): Promise<void> {
    for (const startMs = performance.now(); performance.now() - startMs < 30_000 && !isMet(); ) await sleep(2);
  }

  async waitForTransfer(nonce: bigint, index = 0): Promise<Transfer> {
    await this.waitUntil(() => this.listExecutable(nonce).length > index);
    return getElement(this.listExecutable(nonce), index);
  }

  /** Adds a block for each executable transfer, the oldest first, until `calls` have returned and none is left. */
  async executeDuring<T>(...calls: Promise<T>[]): Promise<T[]> {
    const results = Promise.all(calls);
    for (let hasEnded = false; !hasEnded; ) {
      hasEnded = await Promise.race([results.then(() => true), sleep(2, false)]);
      while (this.listExecutable().length > 0) this.executeTransfers(getElement(this.listExecutable(), 0));
    }
    return results;
  }

  private async holdSubmission(request: MockRequest): Promise<Response> {
    while (request.transfers.some(this.canExecute)) await sleep(2, undefined, { signal: request.signal ?? undefined });
    return this.answerHonestly(request);
  }
}
