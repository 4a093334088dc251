import { BucketchainError } from '../errors.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import type { Header, Parameters } from '../protocol/structures.ts';

/** How long a measured difference between the chain's clock and the device's is used. */
const CLOCK_OFFSET_LIFETIME_MS = 60_000;

/** The newest state that any endpoint proves is old on the device's clock, or on that endpoint's. */
export class OldTimestampError extends BucketchainError {
  /** Verified, but possibly outdated. */
  readonly account: VerifiedAccount;
  /** The age of the account's block on the device's clock. */
  readonly ageMs: number;

  constructor(account: VerifiedAccount, ageMs: number) {
    super('stale', `block ${account.number}, the newest that any endpoint proves, is ${ageMs} ms old on the device's clock: the chain has halted, every endpoint lags, or a clock is wrong`);
    this.account = account;
    this.ageMs = ageMs;
  }
}

/** Judges the chain's progress by monotonic time, because a block's timestamp and the device's clock may both be wrong. */
export class Liveness {
  /** An epoch can change the block interval. */
  private readonly getParameters: () => Parameters;
  private readonly configuredTimeoutMs: number | undefined;
  /** The head was lower at `risenAfterMs`, and was `number` from `firstSeenMs` to `lastSeenMs`. */
  private head: { number: bigint; risenAfterMs: number; firstSeenMs: number; lastSeenMs: number } | undefined;
  private clockOffset = { offsetMs: 0, expiryMs: 0 };

  constructor(getParameters: () => Parameters, haltTimeoutMs?: number) {
    this.getParameters = getParameters;
    this.configuredTimeoutMs = haltTimeoutMs;
  }

  get haltTimeoutMs(): number {
    return this.configuredTimeoutMs ?? this.getDefaultTimeoutMs();
  }

  /** Records that `number` is the latest final number now. */
  observeHead(number: bigint): void {
    const nowMs = performance.now();
    if (this.head && number <= this.head.number) this.head.lastSeenMs = nowMs;
    else this.head = { number, risenAfterMs: this.head?.lastSeenMs ?? -Infinity, firstSeenMs: nowMs, lastSeenMs: nowMs };
  }

  /** Returns undefined until the observations show that the head rose within `haltTimeoutMs`, or that it did not. */
  getState(): 'live' | 'halted' | undefined {
    if (!this.head) return undefined;
    if (performance.now() - this.head.risenAfterMs < this.haltTimeoutMs) return 'live';
    return this.head.lastSeenMs - this.head.firstSeenMs >= this.haltTimeoutMs ? 'halted' : undefined;
  }

  /** Reports whether `header` can be the head by its timestamp. That only decides whether more endpoints are asked. */
  hasRecentTimestamp(header: Pick<Header, 'timestampMs'>): boolean {
    return this.agreesWithClock(header) || (performance.now() < this.clockOffset.expiryMs && this.agreesWithClock(header, this.clockOffset.offsetMs));
  }

  /** Reports whether `header` is recent on the device's clock. If not, that clock is wrong, the chain has stalled, or the endpoint lags. */
  agreesWithClock(header: Pick<Header, 'timestampMs'>, offsetMs = 0): boolean {
    return Math.abs(Number(header.timestampMs) - Date.now() - offsetMs) <= 2 * this.getParameters().blockIntervalMs + 2000;
  }

  /** Reports whether `header` is too old for a current account at `timeMs` of the device's clock. */
  isOldAt(header: Pick<Header, 'timestampMs'>, timeMs: number): boolean {
    return timeMs - Number(header.timestampMs) > Math.max(this.haltTimeoutMs, this.getDefaultTimeoutMs()) / 2;
  }

  /** Returns the account of `read`, unless its block was already old at the call: a phone may verify it for seconds. Progress is no proof that endpoints are current. */
  async requireCurrentAccount(read: () => Promise<VerifiedAccount>): Promise<VerifiedAccount> {
    const [callTimeMs, account] = [Date.now(), await read()];
    const { header } = account.block;
    if (account.isStale === true || this.isOldAt(header, callTimeMs)) throw new OldTimestampError(account, callTimeMs - Number(header.timestampMs));
    return account;
  }

  /** Records that no endpoint has a block after `header`, so that a wrong clock does not multiply every read. */
  calibrateClock(header: Header): void {
    this.clockOffset = { offsetMs: Number(header.timestampMs) - Date.now(), expiryMs: performance.now() + CLOCK_OFFSET_LIFETIME_MS };
  }

  private getDefaultTimeoutMs(): number {
    return Math.max(10 * this.getParameters().blockIntervalMs, 10_000);
  }
}
